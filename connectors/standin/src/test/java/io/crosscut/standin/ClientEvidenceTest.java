package io.crosscut.standin;

import static io.crosscut.standin.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.connector.source.EpochKey;
import io.crosscut.connector.source.LostWrites;
import io.crosscut.platform.Address;
import io.crosscut.standinclient.StandinClient;
import io.crosscut.standinclient.wire.FrameSocket;
import io.crosscut.standinclient.wire.Handshake;
import io.crosscut.standinclient.wire.SignedProof;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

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
    for (int index = 0; index < Handshake.MAX_PROOF_COUNT + 2; index++) {
      cluster.stopServer(NAME);
      bootDatabase();
      client.getDatabase().get(0, "first").join();
      if (index % 2 == 0) {
        writeRow(client, "row-" + index);
      }
    }
    Address address = cluster.config.getSource(NAME, StandinConfig.class).address();
    try (Socket socket = new Socket(address.host(), address.port())) {
      SignedProof invented = new SignedProof(1, Long.MAX_VALUE, 1, EPOCH, 0, 1);
      new Handshake(cluster.config.clusterId(), 1, 1, 0, 0, true, List.of(invented))
          .performOn(new FrameSocket(socket));
    }

    // The service stores the epoch after it has checked the pending proofs.
    saveCut(EPOCH);

    assertThat(cluster.openSource(NAME).listLostWrites()).isEmpty();
  }

  @Test
  void diskRollbackIsRecordedWithTheCutBeforeTheFirstLostWrite() throws Exception {
    saveCut(EPOCH);
    Path image = copyDisk();
    writeRow(client, "lost-early");
    cluster.admitStreams(NAME, 2, 90);
    writeRow(client, "lost-late");
    restoreDisk(image);

    writeRow(client, "after-the-rollback");

    List<LostWrites> expected = List.of(new LostWrites(EPOCH, 90, EPOCH + 1));
    assertThat(awaitLostWrites()).isEqualTo(expected);

    cluster.stopServer(NAME);
    Files.delete(dataDirectory.resolve("saved-epoch"));
    bootDatabase();
    cluster.admitStreams(NAME, 2, 200);
    writeRow(client, "with-the-same-evidence");
    saveCut(200);
    assertThat(cluster.openSource(NAME).listLostWrites()).isEqualTo(expected);
  }

  @Test
  void rollbackThatKeepsTheRunIdIsRecorded() throws Exception {
    Path image = copyDisk();
    writeRow(client, "lost");
    byte[] history = Files.readAllBytes(dataDirectory.resolve("history"));
    restoreDisk(image);
    writeRow(cluster.createClient(), "at-a-higher-position");
    cluster.stopServer(NAME);
    // As after a snapshot with memory, the lost run now covers the other write.
    Files.write(dataDirectory.resolve("history"), history);
    bootDatabase();

    client.getDatabase().get(0, "lost").join();

    assertThat(awaitLostWrites()).hasSize(1);
  }

  @Test
  void evidenceIsPresentedAgainAfterASecondRollback() throws Exception {
    Path image = copyDisk();
    writeRow(client, "lost");
    restoreDisk(image);
    client.getDatabase().get(0, "lost").join();
    restoreDisk(image);

    client.getDatabase().get(0, "lost").join();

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
