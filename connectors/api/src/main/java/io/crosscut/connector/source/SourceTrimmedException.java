package io.crosscut.connector.source;

import java.io.IOException;

/** The source has discarded log or blobs that a call needs. Its history is otherwise intact. */
public final class SourceTrimmedException extends IOException {
  public SourceTrimmedException(String message) {
    super(message);
  }
}
