package io.crosscut.connector.source;

import java.io.IOException;

/**
 * What a source has attached to no longer belongs to the live service (rule 17). Nothing is known
 * to be lost. The agent ends, and its next process waits for {@link Source#isReady}.
 */
public final class SourceReplacedException extends IOException {
  public SourceReplacedException(String message) {
    super(message);
  }
}
