package io.crosscut.standin;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.client.CausalToken;
import io.crosscut.client.WriteProof;
import io.crosscut.connector.source.Dependency;
import io.crosscut.connector.source.EpochKey;
import io.crosscut.connector.source.RecordSink;
import io.crosscut.standinclient.StandinClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The proof of a row reaches the object store's log with a write of another client. */
@Timeout(120)
final class WriteDependenciesTest {
  private static final String OBJECTS = "objects";

  @TempDir Path directory;
  private TestCluster cluster;
  private String rowToken;

  /** Names the same write as {@link #rowToken}, with the MAC of another connection. */
  private String readerToken;

  @BeforeEach
  void writeRow() throws Exception {
    cluster = new TestCluster(directory).startServers("db-0", OBJECTS);
    for (String name : List.of("db-0", OBJECTS)) {
      StandinSource source = cluster.openSource(name);
      TestCluster.waitUntil(() -> source.installEpochKey(new EpochKey(11, 12, 10)));
    }
    try (StandinClient writer = cluster.createClient()) {
      writer.getDatabase().put(0, "row", new byte[1]).get();
      rowToken = writer.getCausalContext().exportToken();
    }
    try (StandinClient reader = cluster.createClient()) {
      reader.getDatabase().get(0, "row").get();
      readerToken = reader.getCausalContext().exportToken();
    }
    // The client's check of its proofs then cannot replace the row's.
    cluster.stopServer("db-0");
    cluster.openSource(OBJECTS).admitStreams(1, 0);
    cluster.restartServer(OBJECTS);
  }

  @AfterEach
  void closeCluster() throws IOException {
    cluster.close();
  }

  @Test
  void importedProofIsLoggedOnceForAllClients() throws Exception {
    for (String token : List.of(rowToken, rowToken, readerToken)) {
      StandinClient scope = cluster.createClient().createScope();
      scope.getCausalContext().importToken(token);
      scope.getObjectStore().put("receipt", new byte[1]).get();
    }

    assertRowIsLoggedOnce();
  }

  @Test
  void proofOfAnOrderingImportIsLogged() throws Exception {
    StandinClient scope = cluster.createClient().createScope();
    scope.getObjectStore().put("earlier", new byte[1]).get();

    scope.getCausalContext().importOrdering(rowToken);
    scope.getObjectStore().put("receipt", new byte[1]).get();

    assertRowIsLoggedOnce();
  }

  private void assertRowIsLoggedOnce() throws IOException {
    List<Dependency> dependencies = new ArrayList<>();
    cluster
        .openSource(OBJECTS)
        .openCursor(null)
        .readOpenEpoch(
            Long.MAX_VALUE,
            1 << 20,
            new RecordSink() {
              @Override
              public void acceptRecord(int streamIndex, byte[] bytes, int offset, int length) {}

              @Override
              public void acceptDependency(Dependency dependency) {
                dependencies.add(dependency);
              }
            });
    WriteProof row = CausalToken.parse(rowToken).proofs().getFirst();
    assertThat(dependencies)
        .filteredOn(dependency -> dependency.source().equals(row.source()))
        .singleElement()
        .matches(dependency -> dependency.proof().fingerprint() == row.fingerprint());
  }
}
