package io.crosscut.agent.source;

import java.io.IOException;

/** A connector's ordinary failure. Unlike a failure of the agent's own disk, it is retried. */
public final class SourceFailedException extends IOException {
  SourceFailedException(String operation, Exception cause) {
    super("cannot " + operation + ": " + cause, cause);
  }

  SourceFailedException(String message) {
    super(message);
  }
}
