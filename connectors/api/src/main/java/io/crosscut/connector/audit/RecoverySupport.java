package io.crosscut.connector.audit;

import io.crosscut.connector.source.SourceTopology;
import java.io.IOException;
import java.nio.file.Path;

/**
 * A connector of external servers whose restored data directory {@code crosscut drill} can recover
 * with the server's own program, which accepts no connection meanwhile.
 */
public interface RecoverySupport {
  /** The recovery of one source. */
  @FunctionalInterface
  interface Recovery {
    /**
     * Recovers the completed copy, reads its data and writes to it. Returns the finding, or throws
     * an {@link IOException} whose message is the finding. Leaves no process running.
     */
    String verifyRecovery() throws IOException, InterruptedException;
  }

  /**
   * Called when {@code directory} contains the cut of {@code source}, before {@link
   * io.crosscut.connector.restore.RestoreTarget#completeRestore}.
   */
  Recovery prepareRecovery(Path directory, SourceTopology source) throws IOException;
}
