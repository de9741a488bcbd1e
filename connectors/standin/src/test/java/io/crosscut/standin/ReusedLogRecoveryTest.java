package io.crosscut.standin;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.client.HybridTimestamp;
import io.crosscut.platform.storage.DamagedLogException;
import io.crosscut.standin.log.Checkpoint;
import io.crosscut.standin.log.CommitLog;
import java.io.IOException;
import org.junit.jupiter.api.Test;

final class ReusedLogRecoveryTest {
  /** The stale bytes of a reused segment extend the file beyond the end of the log. */
  @Test
  void refusesACheckpointAfterTheEndOfTheLog() throws IOException {
    SimulatedStandin standin = new SimulatedStandin(1);
    for (int writeCount = 0; writeCount < 30; writeCount++) {
      standin.writeAndTrim(1);
      standin.releaseHistory();
      Checkpoint later =
          new Checkpoint(standin.log.getCheckpoint().position() + 50, HybridTimestamp.ZERO);

      assertThatThrownBy(
              () ->
                  CommitLog.replayLog(
                      standin.host.getDisk().openDirectly(), standin.directory, later, _ -> {}))
          .isInstanceOf(DamagedLogException.class);
    }
  }
}
