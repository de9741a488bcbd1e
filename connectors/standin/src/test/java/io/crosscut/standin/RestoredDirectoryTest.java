package io.crosscut.standin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.client.CausalToken;
import io.crosscut.client.HybridTimestamp;
import io.crosscut.connector.restore.SourceWriter;
import io.crosscut.connector.source.MutationWriter;
import io.crosscut.platform.codec.ByteWriter;
import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.standinclient.StandinClient;
import io.crosscut.standinclient.StandinException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A restored directory has data that its log cannot replay. */
final class RestoredDirectoryTest {
  private static final String NAME = "db-0";

  @TempDir Path directory;

  @Test
  void serverRefusesAStoreWhoseManifestHasLostTheRestoredFiles() throws IOException {
    try (TestCluster cluster = new TestCluster(directory)) {
      long emptyManifestBytes = restoreRow(cluster);
      try (FileChannel manifest = FileChannel.open(findManifest(), StandardOpenOption.WRITE)) {
        manifest.truncate(emptyManifestBytes + 1);
      }

      for (int attempt = 0; attempt < 2; attempt++) {
        assertThatThrownBy(() -> cluster.startServers(NAME))
            .isInstanceOf(CorruptDataException.class)
            .hasMessageContaining("has lost restored data");
      }
    }
  }

  @Test
  void serverKeepsRestoredRowsAcrossRestarts() throws IOException {
    try (TestCluster cluster = new TestCluster(directory)) {
      restoreRow(cluster);

      cluster.startServers(NAME).restartServer(NAME);

      assertThat(cluster.createClient().getDatabase().scan(0, "", 10).join().entries()).hasSize(1);
    }
  }

  @Test
  void restoredServicesShareAKeyAndRefuseAForgedEpoch() throws IOException {
    try (TestCluster cluster = new TestCluster(directory)) {
      restoreRow(cluster);
      cluster.startServers(NAME, "queue");
      StandinClient client = cluster.createClient();
      StandinClient forged = client.createScope();
      forged
          .getCausalContext()
          .importOrdering(
              new CausalToken(cluster.config.clusterId(), 1, new HybridTimestamp(1_000_000, 0, 0))
                  .encode());

      TestCluster.assertFailsWith(
          forged.getDatabase().put(0, "key", new byte[1]), StandinException.Code.INVALID_REQUEST);

      cluster.admitStreams(NAME, 2, 50);
      client.getDatabase().put(0, "key", new byte[1]).join();
      client.getQueue().publish(TestCluster.TOPIC, "key", new byte[1]).join();
      assertThat(cluster.openSource("queue").getHighestEpoch()).isEqualTo(50);
    }
  }

  /** Returns the size that the MANIFEST had before the row. */
  private long restoreRow(TestCluster cluster) throws IOException {
    try (StandinRestoreTarget target =
        new StandinRestoreTarget(new SystemDisk(), directory, false)) {
      SourceWriter writer = target.openSource(cluster.config.getSource(NAME).toSourceTopology());
      long emptyManifestBytes = Files.size(findManifest());
      ByteWriter record = new ByteWriter();
      new MutationWriter(record).put(UTF_8.encode("ledger"), UTF_8.encode("paid"));
      try (SourceWriter.Batch batch = writer.createBatch()) {
        batch.acceptRecord(0, record.getArray(), 0, record.getSize());
        batch.commitRecords(new byte[1]);
      }
      writer.syncRecords();
      target.completeRestore(cluster.config);
      return emptyManifestBytes;
    }
  }

  private Path findManifest() throws IOException {
    Path currentFile = directory.resolve(NAME, "state", "CURRENT");
    return currentFile.resolveSibling(Files.readString(currentFile).strip());
  }
}
