package io.crosscut.standin;

import static io.crosscut.standin.TestCluster.TOPIC;
import static io.crosscut.standin.TestCluster.encodeText;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.connector.restore.SourceWriter;
import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.SourceCursor;
import io.crosscut.connector.source.SourceTopology;
import io.crosscut.connector.source.SourceTrimmedException;
import io.crosscut.platform.UsageException;
import io.crosscut.standinclient.Row;
import io.crosscut.standinclient.StandinClient;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
final class RestoreTest {
  private static final byte[] LARGE_CONTENT = TestCluster.createRandomBytes(3_000_000);

  @TempDir Path directory;
  private TestCluster primary;
  private TestCluster restored;
  private StandinClient client;

  @BeforeEach
  void startPrimary() throws IOException {
    primary = new TestCluster(directory.resolve("primary")).startServers();
    restored = new TestCluster(directory.resolve("restored"));
    client = primary.createClient();
  }

  @AfterEach
  void stopClusters() throws IOException {
    try (TestCluster _ = restored) {
      primary.close();
    }
  }

  @Test
  void restoredServicesEqualPrimaryAndAcceptWrites() throws IOException {
    client.getDatabase().put(2, "row", encodeText("abc")).join();
    client.getDatabase().insertAtomically(List.of(new Row(0, "x", new byte[1]))).join();
    client.getQueue().publish(TOPIC, 1, "k", encodeText("first")).join();
    client.getQueue().publish(TOPIC, 1, "k", encodeText("second")).join();
    client.getQueue().commitOffset(TOPIC, 1, "billing", 1).join();
    client.getObjectStore().put("small", new byte[5000]).join();
    client.getObjectStore().put("large", LARGE_CONTENT).join();
    assertThatThrownBy(() -> createDump(directory.resolve("primary")))
        .isInstanceOf(UsageException.class)
        .hasMessageContaining("in use");
    primary.stopServers();
    restoreFirstCut(true);

    String dump = createDump(directory.resolve("restored"));
    assertThat(dump)
        .isEqualTo(createDump(directory.resolve("primary")))
        .hasLineCount(7)
        .contains(
            """
            {"service":"database","stream":"db/2","kind":"value","key":"row","offset":null,"size":3,\
            "sha256":"ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad"}
            """)
        .contains("\"kind\":\"group_offset\",\"key\":\"billing\",\"offset\":1,")
        .endsWith(createDump(restored.getDirectory("queue")));
    // Restored streams wait for no admission, even with an agent.
    restored.updateConfig(TestCluster.limitBacklog(restored.config, 1 << 30));
    StandinClient restoredClient = restored.startServers().createClient();
    assertThat(restoredClient.getQueue().fetchOffset(TOPIC, 1, "billing").join()).hasValue(1);
    assertThat(restoredClient.getQueue().publish(TOPIC, 1, "k", new byte[0]).join().offset())
        .isEqualTo(2);
    assertThat(
            Arrays.mismatch(
                restoredClient.getObjectStore().get("large").join().orElseThrow(), LARGE_CONTENT))
        .isEqualTo(-1);
    assertThatThrownBy(() -> restored.openSource("queue").openCursor(null))
        .isInstanceOf(SourceTrimmedException.class);
    for (String name : List.of("db-1", "objects")) {
      assertThat(restored.openSource(name).needsSnapshot()).isTrue();
      assertThat(SnapshotTest.copyState(restored.openSource(name)).values)
          .isNotEmpty()
          .isEqualTo(SnapshotTest.copyState(primary.openSource(name)).values);
    }
  }

  @Test
  void commitsDecidedTransactionsAndAbortsOthers() throws IOException {
    UUID decided = UUID.randomUUID();
    UUID undecided = UUID.randomUUID();
    RawClient first = primary.connectRawClient("db-0", 1);
    first.prepareRow(1, decided, 0, "decided");
    first.prepareRow(2, undecided, 0, "undecided");
    RawClient second = primary.connectRawClient("db-1", 1);
    second.prepareRow(1, decided, 2, "decided");
    second.prepareRow(2, undecided, 2, "undecided");
    assertThat(first.decideCommit(3, decided, 2)).isTrue();
    primary.stopServers();
    restoreFirstCut(true);

    assertThat(createDump(directory.resolve("primary"))).contains("\"prepare\"", "\"decision\"");
    assertThat(createDump(directory.resolve("restored")).lines())
        .hasSize(2)
        .allMatch(line -> line.contains("\"kind\":\"value\",\"key\":\"decided\""));
  }

  @Test
  void unfinishedRestoreCannotBeStartedOrDumped() throws IOException {
    restoreFirstCut(false);

    assertThatThrownBy(() -> restored.startServers("queue"))
        .isInstanceOf(UsageException.class)
        .hasMessageContaining("unfinished restore");
    assertThatThrownBy(() -> createDump(directory.resolve("restored")))
        .isInstanceOf(UsageException.class)
        .hasMessageContaining("unfinished restore");
    assertThat(
            DataDump.writeJsonLines(directory.resolve("absent"), OutputStream.nullOutputStream()))
        .isFalse();
  }

  @Test
  void dumpIncludesRecordsThatOnlyTheLogHas() throws IOException {
    client.getQueue().publish(TOPIC, 0, "acknowledged", new byte[1]).join();
    primary.disk.beforeLogSync =
        () -> {
          throw new IOException("injected failure");
        };
    assertThat(client.getQueue().publish(TOPIC, 0, "k", new byte[1])).isNotDone();
    assertThat(primary.getServer("queue").awaitFailure()).hasMessage("injected failure");
    primary.stopServer("queue");

    assertThat(createDump(primary.getDirectory("queue"))).contains("acknowledged");
  }

  /** Places marker 1 in every source and copies that cut, as the agents and a restore would. */
  private void restoreFirstCut(boolean completesRestore) throws IOException {
    try (StandinRestoreTarget target =
        new StandinRestoreTarget(restored.disk, directory.resolve("restored"), true)) {
      for (SourceTopology topology :
          primary.config.listSources(StandinConfig.class).stream()
              .map(StandinConfig::toSourceTopology)
              .toList()) {
        StandinSource source = primary.openSource(topology.name());
        SourceWriter writer = target.openSource(topology);
        for (String name :
            primary.disk.listNames(primary.getDirectory(topology.name()).resolve("blobs"))) {
          ByteBuffer content = ByteBuffer.allocate(LARGE_CONTENT.length);
          assertThat(source.readBlob(UUID.fromString(name), 0, content)).isTrue();
          try (SourceWriter.BlobWriter blob = writer.createBlob(UUID.fromString(name))) {
            blob.writeChunk(0, content.clear());
            blob.syncBlob();
          }
        }
        Marker marker = source.placeMarker(1, null);
        SourceCursor cursor = source.openCursor(null);
        try (SourceWriter.Batch batch = writer.createBatch()) {
          for (boolean isAtMarker = false; !isAtMarker; ) {
            isAtMarker = cursor.readToMarker(marker, 1, batch);
          }
          batch.commitRecords(new byte[0]);
        }
        writer.syncRecords();
      }
      if (completesRestore) {
        target.completeRestore(restored.config);
      }
    }
  }

  private static String createDump(Path dataDirectory) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    DataDump.writeJsonLines(dataDirectory, output);
    return output.toString(UTF_8);
  }
}
