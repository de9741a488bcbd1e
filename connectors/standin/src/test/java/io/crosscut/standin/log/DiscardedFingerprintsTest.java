package io.crosscut.standin.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.client.HybridTimestamp;
import io.crosscut.client.WriteProof;
import io.crosscut.platform.Disk;
import io.crosscut.platform.storage.LogReader;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.simulation.SimulatedClusters;
import io.crosscut.simulation.SimulatedHost;
import io.crosscut.simulation.Simulation;
import io.crosscut.standin.StandinConfig;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code --discard-log-from} removes blocks whose fingerprints are already archived. */
final class DiscardedFingerprintsTest {
  private static final String NAME = "source-0";

  @TempDir Path controlDirectory;
  private final SimulatedHost host = new Simulation(1).getHost(NAME);
  private final Disk disk = host.startProcess(NAME, _ -> {}).getPlatform().disk();
  private final Path dataDirectory = SimulatedClusters.getDataDirectory(NAME);

  /** The archive's second file starts at block 4,096, and has the first discarded block. */
  @ParameterizedTest
  @ValueSource(ints = {3000, 4500})
  void archiveConfirmsTheWritesBeforeAndAfterADiscard(int trimmedBlockCount) throws IOException {
    List<WriteProof> proofs = new ArrayList<>();
    long trimPosition;
    try (CommitLog log = openLog(0)) {
      proofs.addAll(commitBlocks(log, 8500, 1).subList(0, 5000));
      trimPosition = proofs.get(trimmedBlockCount).position();
      log.raiseTrimPosition(trimPosition);
    }
    CommitLog.discardLog(disk, dataDirectory, proofs.getLast().position());

    try (CommitLog log = openLog(trimPosition);
        LogReader reader = new LogReader(disk, CommitLog.getLogDirectory(dataDirectory))) {
      proofs.addAll(commitBlocks(log, 2000, 100));
      log.raiseTrimPosition(proofs.getLast().position());
      log.deleteTrimmedSegments();

      for (int index = 0; index < proofs.size(); index += 100) {
        assertThat(log.findProof(proofs.get(index), reader))
            .as("presence of block %d", index)
            .contains(true);
      }
    }
  }

  private CommitLog openLog(long checkpointPosition) throws IOException {
    ClusterConfig config = SimulatedClusters.createConfig(1, 2, 100);
    StandinConfig standin =
        new StandinConfig(
            NAME,
            "database",
            SimulatedClusters.getAddress(NAME),
            dataDirectory,
            config.getSource(NAME).streams(),
            null,
            128L << 10,
            null);
    return new CommitLog(
        config.withSources(List.of(standin)),
        NAME,
        host.getClock(),
        disk,
        new MappedControlBlockDirectory(controlDirectory),
        new Checkpoint(checkpointPosition, HybridTimestamp.ZERO),
        _ -> {});
  }

  private static List<WriteProof> commitBlocks(CommitLog log, int blockCount, int recordBytes)
      throws IOException {
    List<WriteProof> proofs = new ArrayList<>();
    for (int index = 0; index < blockCount; index++) {
      log.appendRecord(
          0, HybridTimestamp.ZERO, RequestIdentity.NONE, 0, ByteBuffer.allocate(recordBytes));
      log.commitRecords(_ -> {});
      proofs.add(log.readProof());
    }
    return proofs;
  }
}
