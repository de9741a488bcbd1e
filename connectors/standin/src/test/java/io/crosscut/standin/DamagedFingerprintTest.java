package io.crosscut.standin;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.client.CausalContext;
import io.crosscut.client.CausalToken;
import io.crosscut.client.WriteProof;
import io.crosscut.connector.source.EpochKey;
import io.crosscut.connector.source.LogPosition;
import io.crosscut.connector.source.LostWrites;
import io.crosscut.connector.source.Marker;
import io.crosscut.platform.storage.LogReader;
import io.crosscut.standin.log.CommitLog;
import io.crosscut.standinclient.StandinClient;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A client presents a proof whose fingerprint is damaged on the database's disk. */
@Timeout(120)
final class DamagedFingerprintTest {
  private static final String NAME = "db-0";

  @TempDir Path directory;
  private TestCluster cluster;
  private Path dataDirectory;

  @BeforeEach
  void startDatabase() throws Exception {
    cluster = new TestCluster(directory).startServers(NAME);
    dataDirectory = cluster.getDirectory(NAME);
    StandinSource source = cluster.openSource(NAME);
    TestCluster.waitUntil(() -> source.installEpochKey(new EpochKey(11, 12, 10)));
    cluster.admitStreams(NAME, 2, 50);
    writeRow(1);
  }

  @AfterEach
  void closeCluster() throws IOException {
    cluster.close();
  }

  @Test
  void damagedFingerprintInTheLogReportsNoLoss() throws Exception {
    cluster.updateConfig(TestCluster.limitBacklog(cluster.config, 1 << 30));
    String token = writeRow(1);
    // The service rewrites the log's last sector with each commit.
    writeRow(64 << 10);
    assertThat(presentToken(token)).as("losses before the damage").isEmpty();

    damageFingerprint(token);

    assertThat(presentToken(token)).as("losses of a service that has every row").isEmpty();
  }

  @Test
  void damagedFingerprintAtTheEndOfTheLogChangesNoMarker() throws Exception {
    String token = writeRow(1);
    Marker marker = cluster.openSource(NAME).placeMarker(60, null);
    damageFingerprint(token);

    StandinSource source = cluster.openSource(NAME);
    assertThat(source.placeMarker(61, marker).positions()).isEqualTo(marker.positions());
    assertThat(source.readTail().positions()).containsExactly(marker.positions().getFirst());
  }

  @Test
  void restartedServiceProvesNoDamagedFingerprint() throws Exception {
    String token = writeRow(1);
    Marker marker = cluster.openSource(NAME).placeMarker(60, null);
    cluster.stopServer(NAME);
    damageFingerprint(token);
    cluster.startServers(NAME);

    LogPosition position = LogPosition.fromMarker(cluster.openSource(NAME).placeMarker(61, marker));
    assertThat(position.offset()).isGreaterThan(getProof(token).position());
    try (StandinClient client = cluster.createClient()) {
      client.getDatabase().get(0, "row").join();
      WriteProof proof = getProof(client.getCausalContext().exportToken());
      assertThat(new LogPosition(proof.position(), proof.fingerprint())).isEqualTo(position);
    }
  }

  @Test
  void archivedFingerprintRevealsALoss() throws Exception {
    assertThat(presentToken(loseRowAndTrimLog())).hasSize(1);
  }

  @Test
  void proofWithoutAnArchivedFingerprintReportsNoLoss() throws Exception {
    String token = loseRowAndTrimLog();
    cluster.stopServer(NAME);
    Path archive = dataDirectory.resolve("fingerprints");
    for (String name : cluster.disk.listNames(archive)) {
      byte[] content = Files.readAllBytes(archive.resolve(name));
      Arrays.fill(content, content.length / 2, content.length, (byte) 0);
      Files.write(archive.resolve(name), content);
    }
    cluster.startServers(NAME);

    assertThat(presentToken(token))
        .as("losses of a service that lacks the row")
        .filteredOn(loss -> loss.position() == getProof(token).position())
        .isEmpty();
  }

  private void damageFingerprint(String token) throws IOException {
    Path logDirectory = CommitLog.getLogDirectory(dataDirectory);
    Path segment = logDirectory.resolve(cluster.disk.listNames(logDirectory).getFirst());
    byte[] checksum =
        ByteBuffer.allocate(Integer.BYTES).putInt((int) getProof(token).fingerprint()).array();
    int offset =
        Files.readString(segment, StandardCharsets.ISO_8859_1)
            .indexOf(new String(checksum, StandardCharsets.ISO_8859_1));
    assertThat(offset).as("offset of the fingerprint").isPositive();
    try (FileChannel channel = FileChannel.open(segment, StandardOpenOption.WRITE)) {
      channel.write(ByteBuffer.wrap(new byte[] {(byte) (checksum[0] ^ 1)}), offset);
    }
  }

  /** Returns the token of a row that a rollback lost without a change of the run id. */
  private String loseRowAndTrimLog() throws Exception {
    cluster.updateConfig(TestCluster.limitBacklog(cluster.config, 64 << 10));
    cluster.stopServer(NAME);
    Path image = directory.resolve("image");
    try (Stream<Path> paths = Files.walk(dataDirectory)) {
      for (Path path : paths.toList()) {
        Files.copy(path, image.resolve(dataDirectory.relativize(path)));
      }
    }
    bootDatabase();
    String token = writeRow(1);
    cluster.stopServer(NAME);
    byte[] history = Files.readAllBytes(dataDirectory.resolve("history"));
    cluster.disk.deleteRecursively(dataDirectory);
    Files.move(image, dataDirectory);
    bootDatabase();
    writeRow(100);
    cluster.stopServer(NAME);
    // As after a snapshot with memory, the run of the lost row now covers the other row.
    Files.write(dataDirectory.resolve("history"), history);
    bootDatabase();
    TestCluster.waitUntil(
        () -> {
          writeRow(16 << 10);
          try (LogReader reader =
              new LogReader(cluster.disk, CommitLog.getLogDirectory(dataDirectory))) {
            return reader.findNextSegment(-1).orElseThrow() > getProof(token).position();
          }
        });
    return token;
  }

  /** Returns the token of a client that has written one row, and is closed. */
  private String writeRow(int valueBytes) {
    try (StandinClient client = cluster.createClient()) {
      client.getDatabase().put(0, "row", new byte[valueBytes]).join();
      return client.getCausalContext().exportToken();
    }
  }

  /** Returns the losses that the service has recorded once it has checked {@code token}. */
  private List<LostWrites> presentToken(String token) throws Exception {
    String laterToken = writeRow(1);
    try (StandinClient client = cluster.createClient()) {
      CausalContext context = client.getCausalContext();
      context.importToken(token);
      context.importToken(laterToken);
      // One request checks both proofs, and its reply replaces the later one.
      TestCluster.waitUntil(() -> !context.listProofs().contains(getProof(laterToken)));
    }
    return cluster.openSource(NAME).listLostWrites();
  }

  private static WriteProof getProof(String token) {
    return CausalToken.parse(token).proofs().getLast();
  }

  private void bootDatabase() throws IOException {
    cluster.disk.deleteRecursively(cluster.config.getControlDirectory());
    cluster.startServers(NAME);
  }
}
