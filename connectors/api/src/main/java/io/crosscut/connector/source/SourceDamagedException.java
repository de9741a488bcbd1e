package io.crosscut.connector.source;

import java.io.IOException;

/** Stored data of a service fails the service's own checksums. Its history is otherwise intact. */
public final class SourceDamagedException extends IOException {
  public SourceDamagedException(String message) {
    super(message);
  }
}
