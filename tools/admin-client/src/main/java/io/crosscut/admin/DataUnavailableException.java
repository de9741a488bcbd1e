package io.crosscut.admin;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** No standby gave a usable answer. A later attempt, or one with a new plan, can succeed. */
public final class DataUnavailableException extends IOException {
  private static final long serialVersionUID = 1;

  public DataUnavailableException(@Nullable String message, @Nullable Throwable cause) {
    super(message, cause);
  }
}
