package io.crosscut.connector.source;

import java.io.IOException;

/** The source's history is no longer the one that was backed up. */
public final class SourceDivergedException extends IOException {
  public SourceDivergedException(String message) {
    super(message);
  }
}
