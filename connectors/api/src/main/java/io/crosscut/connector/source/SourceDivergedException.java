package io.crosscut.connector.source;

import java.io.IOException;

/** The source's history is no longer the one that was backed up. */
public final class SourceDivergedException extends IOException {
  private final long lastValidEpoch;

  public SourceDivergedException(String message) {
    this(message, Long.MAX_VALUE);
  }

  /** Reports that the saved cuts after {@code lastValidEpoch} can already have wrong data. */
  public SourceDivergedException(String message, long lastValidEpoch) {
    super(message);
    this.lastValidEpoch = lastValidEpoch;
  }

  public long getLastValidEpoch() {
    return lastValidEpoch;
  }
}
