package io.crosscut.standin;

import static io.crosscut.standin.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.client.CausalToken;
import io.crosscut.client.HybridTimestamp;
import io.crosscut.client.WriteProof;
import io.crosscut.connector.source.EpochKey;
import io.crosscut.connector.source.LostWrites;
import io.crosscut.platform.storage.LogReader;
import io.crosscut.standin.log.CommitLog;
import io.crosscut.standinclient.StandinClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The database is in epoch 50, and has an epoch key. */
@Timeout(60)
final class ClientEvidenceTest {
  private static final String NAME = "db-0";
  private static final long EPOCH = 50;

  @TempDir Path directory;
  private TestCluster cluster;
  private StandinClient client;
  private Path dataDirectory;

  @BeforeEach
  void startDatabase() throws Exception {
    cluster = new TestCluster(directory).startServers(NAME);
    dataDirectory = cluster.getDirectory(NAME);
    StandinSource source = cluster.openSource(NAME);
    waitUntil(() -> source.installEpochKey(new EpochKey(11, 12, 10)));
    cluster.admitStreams(NAME, 2, EPOCH);
    client = cluster.createClient();
    writeRow(client, "first");
  }

  @AfterEach
  void closeCluster() throws IOException {
    cluster.close();
  }

  @Test
  void rebootsAndInventedProofsLeaveNoEvidence() throws Exception {
    for (int index = 0; index < 10; index++) {
      cluster.stopServer(NAME);
      bootDatabase();
      client.getDatabase().get(0, "first").join();
      if (index % 2 == 0) {
        writeRow(client, "row-" + index);
      }
    }
    WriteProof invented = new WriteProof(NAME, Long.MAX_VALUE, 1, EPOCH, 0, 1, 1);
    client.getCausalContext().observeReply(HybridTimestamp.ZERO, invented);
    writeRow(cluster.createClient(), "of-another-client");

    awaitCheck(client);

    assertThat(client.getCausalContext().listProofs()).hasSize(2).contains(invented);
    assertThat(cluster.openSource(NAME).listLostWrites()).isEmpty();
  }

  @Test
  void diskRollbackIsRecordedWithTheCutBeforeTheFirstLostWrite() throws Exception {
    saveCut(EPOCH);
    Path image = copyDisk();
    writeRow(client, "lost-early");
    cluster.admitStreams(NAME, 2, 90);
    writeRow(client, "lost-late");
    WriteProof lost = client.getCausalContext().listProofs().getLast();
    restoreDisk(image);

    // The application sends no further request.
    List<LostWrites> expected =
        List.of(new LostWrites(EPOCH, 90, EPOCH + 1, lost.position(), lost.fingerprint()));
    assertThat(awaitLostWrites()).isEqualTo(expected);

    cluster.stopServer(NAME);
    Files.delete(dataDirectory.resolve("saved-epoch"));
    bootDatabase();
    cluster.admitStreams(NAME, 2, 200);
    writeRow(client, "with-the-same-evidence");
    awaitCheck(client);
    assertThat(cluster.openSource(NAME).listLostWrites()).isEqualTo(expected);
  }

  /** An application of release 1.0.0 waits for the token of its process. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rollbackThatKeepsTheRunIdStaysInTheTokenAndIsRecorded(boolean deletesLog) throws Exception {
    cluster.updateConfig(TestCluster.limitBacklog(cluster.config, 64 << 10));
    Path image = copyDisk();
    writeRow(client, "lost");
    client.close();
    String lostToken = client.getCausalContext().exportToken();
    WriteProof lost = CausalToken.parse(lostToken).proofs().getLast();
    byte[] history = Files.readAllBytes(dataDirectory.resolve("history"));
    restoreDisk(image);
    // The copied history changes the run id of this write, so its client must not present it.
    try (StandinClient other = cluster.createClient()) {
      writeRow(other, "at-a-higher-position");
    }
    cluster.stopServer(NAME);
    // As after a snapshot with memory, the lost run now covers the other write.
    Files.write(dataDirectory.resolve("history"), history);
    bootDatabase();
    if (deletesLog) {
      deleteLogThrough(lost.position());
      cluster.restartServer(NAME);
    }

    StandinClient importer = cluster.createClient();
    importer.getCausalContext().importToken(lostToken);
    for (int index = 0; index < 100; index++) {
      try (StandinClient other = cluster.createClient()) {
        writeRow(other, "row-" + index);
        importer.getCausalContext().importToken(other.getCausalContext().exportToken());
      }
    }

    assertThat(awaitLostWrites()).hasSize(1);
    waitUntil(() -> importer.getCausalContext().listProofs().size() == 2);
    assertThat(CausalToken.parse(importer.getCausalContext().exportToken()).proofs())
        .contains(lost);
  }

  /** Returns after a check that started after this call. */
  private void awaitCheck(StandinClient presenter) throws Exception {
    try (StandinClient other = cluster.createClient()) {
      writeRow(other, "checked");
      List<WriteProof> proofs = other.getCausalContext().listProofs();
      other.close();
      presenter.getCausalContext().importToken(other.getCausalContext().exportToken());
      waitUntil(() -> Collections.disjoint(presenter.getCausalContext().listProofs(), proofs));
    }
  }

  private void deleteLogThrough(long position) throws Exception {
    StandinClient writer = cluster.createClient();
    waitUntil(
        () -> {
          writer.getDatabase().put(0, "filler", new byte[16 << 10]).join();
          try (LogReader reader =
              new LogReader(cluster.disk, CommitLog.getLogDirectory(dataDirectory))) {
            return reader.findNextSegment(-1).orElseThrow() > position;
          }
        });
  }

  @Test
  void evidenceIsPresentedAgainAfterASecondRollback() throws Exception {
    Path image = copyDisk();
    writeRow(client, "lost");
    restoreDisk(image);
    awaitLostWrites();
    restoreDisk(image);

    assertThat(awaitLostWrites()).hasSize(1);
  }

  private static void writeRow(StandinClient writer, String key) {
    writer.getDatabase().put(0, key, new byte[1]).join();
  }

  private void saveCut(long epoch) throws Exception {
    StandinSource source = cluster.openSource(NAME);
    source.retainUnsavedFrom(source.placeMarker(epoch, null));
    waitUntil(() -> Files.exists(dataDirectory.resolve("saved-epoch")));
  }

  private List<LostWrites> awaitLostWrites() throws Exception {
    StandinSource source = cluster.openSource(NAME);
    waitUntil(() -> !source.listLostWrites().isEmpty());
    return source.listLostWrites();
  }

  private Path copyDisk() throws IOException {
    Path image = directory.resolve("image");
    cluster.stopServer(NAME);
    copyDirectory(dataDirectory, image);
    bootDatabase();
    return image;
  }

  private void restoreDisk(Path image) throws IOException {
    cluster.stopServer(NAME);
    cluster.disk.deleteRecursively(dataDirectory);
    copyDirectory(image, dataDirectory);
    bootDatabase();
  }

  private void bootDatabase() throws IOException {
    cluster.disk.deleteRecursively(cluster.config.getControlDirectory());
    cluster.startServers(NAME);
  }

  private static void copyDirectory(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, target.resolve(source.relativize(path)));
      }
    }
  }
}
