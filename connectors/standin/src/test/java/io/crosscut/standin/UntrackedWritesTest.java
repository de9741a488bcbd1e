package io.crosscut.standin;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.client.CausalToken;
import io.crosscut.client.WriteProof;
import io.crosscut.connector.source.EpochKey;
import io.crosscut.connector.source.RecordSink;
import io.crosscut.standin.log.EarlierReleaseLogs;
import io.crosscut.standinclient.StandinClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A stand-in's log counts each write that lacks the proof of a dependency (rule 22). */
@Timeout(120)
final class UntrackedWritesTest {
  private static final String DATABASE = "db-0";
  private static final String OBJECTS = "objects";

  @TempDir Path directory;
  private TestCluster cluster;

  @BeforeEach
  void startServers() throws IOException {
    cluster = new TestCluster(directory).startServers(DATABASE, OBJECTS);
  }

  @AfterEach
  void closeCluster() throws IOException {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource({"db-0 objects, 0", "db-0, 1", "objects, 1"})
  void writeIsUntrackedUnlessBothServicesHaveTheKey(String servicesWithKey, int expectedCount)
      throws Exception {
    installKey(List.of(servicesWithKey.split(" ", -1)));

    writeRowAndReceipt(cluster.createClient());

    assertThat(countUntrackedWrites(OBJECTS)).isEqualTo(expectedCount);
  }

  @Test
  void everyWriteOfAClientThatMarksNoneIsUntracked() throws Exception {
    installKey(List.of(DATABASE));
    RawClient client = cluster.connectRawClient(DATABASE, 1);

    for (int sequence = 1; sequence <= 3; sequence++) {
      client.prepareRow(sequence, UUID.randomUUID(), 1, "row-" + sequence);
    }

    assertThat(countUntrackedWrites(DATABASE)).isEqualTo(3);
  }

  @Test
  void everyWriteOfAServiceOfAnEarlierReleaseIsUntracked() throws Exception {
    installKey(List.of(DATABASE, OBJECTS));
    StandinClient client = cluster.createClient();
    writeRowAndReceipt(client);
    writeRowAndReceipt(client);
    cluster.stopServer(OBJECTS);
    EarlierReleaseLogs.downgradeHistory(cluster.disk, cluster.getDirectory(OBJECTS));
    cluster.startServers(OBJECTS);

    writeRowAndReceipt(client);

    assertThat(countUntrackedWrites(OBJECTS)).isEqualTo(2);
  }

  /**
   * An edited proof replaces an import of the connection that it names, which a snapshot with
   * memory can have lost. The service must neither log it as checked nor replace it by a valid one.
   */
  @ParameterizedTest
  @CsvSource({"0, 0", "1, 1"})
  void writeIsUntrackedAfterAnImportWithAChangedConnectionId(long idOffset, int expectedCount)
      throws Exception {
    installKey(List.of(DATABASE, OBJECTS));
    StandinClient exporter = cluster.createClient();
    exporter.getDatabase().put(0, "row", new byte[1]).get();
    CausalToken token = CausalToken.parse(exporter.getCausalContext().exportToken());
    WriteProof issued = token.proofs().getFirst();
    WriteProof imported = issued.withConnection(issued.connectionId() + idOffset, issued.mac());
    StandinClient importer = cluster.createClient();
    importer
        .getCausalContext()
        .importToken(
            new CausalToken(
                    token.clusterId(),
                    1,
                    token.timestamp(),
                    /* isComplete= */ true,
                    List.of(imported))
                .encode());
    // The client checks both proofs with one request, and replaces the confirmed ones.
    StandinClient other = cluster.createClient();
    other.getDatabase().put(0, "row", new byte[1]).get();
    WriteProof valid = other.getCausalContext().listProofs().getFirst();
    importer.getCausalContext().importToken(other.getCausalContext().exportToken());
    exporter.getDatabase().put(0, "row", new byte[1]).get();
    TestCluster.waitUntil(() -> !importer.getCausalContext().listProofs().contains(valid));

    importer.getObjectStore().put("receipt", new byte[1]).get();

    assertThat(countUntrackedWrites(OBJECTS)).isEqualTo(expectedCount);
  }

  private void installKey(List<String> names) throws Exception {
    for (String name : names) {
      StandinSource source = cluster.openSource(name);
      TestCluster.waitUntil(() -> source.installEpochKey(new EpochKey(11, 12, 10)));
    }
  }

  private static void writeRowAndReceipt(StandinClient client) throws Exception {
    client.getDatabase().put(0, "row", new byte[1]).get();
    client.getObjectStore().put("receipt", new byte[1]).get();
  }

  private int countUntrackedWrites(String name) throws IOException {
    AtomicInteger count = new AtomicInteger();
    cluster
        .openSource(name)
        .openCursor(null)
        .readOpenEpoch(
            Long.MAX_VALUE,
            1 << 20,
            new RecordSink() {
              @Override
              public void acceptRecord(int streamIndex, byte[] bytes, int offset, int length) {}

              @Override
              public void acceptUntrackedWrite() {
                count.incrementAndGet();
              }
            });
    return count.get();
  }
}
