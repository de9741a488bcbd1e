package io.crosscut.standin;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.client.CausalContext;
import io.crosscut.client.CausalToken;
import io.crosscut.client.HybridTimestamp;
import io.crosscut.knownbugs.KnownBug;
import io.crosscut.standinclient.StandinClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
final class ImportedTokenTest {
  @TempDir Path directory;

  @Test
  @KnownBug(ids = "KB36", failure = "completeness of the importer's later token")
  void importerRecoversOnceTheServiceHasCheckedTheExportersProofs() throws Exception {
    try (TestCluster cluster = new TestCluster(directory).startServers("db-0")) {
      List<String> tokens = new ArrayList<>();
      for (int index = 0; index < 140; index++) {
        try (StandinClient writer = cluster.createClient()) {
          writer.getDatabase().put(0, "key", new byte[1]).get();
          tokens.add(writer.getCausalContext().exportToken());
        }
      }
      // A stopped server checks no proof between the imports and the export.
      cluster.stopServer("db-0");
      CausalContext exporter = cluster.createClient().getCausalContext();
      tokens.forEach(exporter::importToken);
      StandinClient importer = cluster.createClient();
      importer.createScope().getCausalContext().importToken(exporter.exportToken());
      cluster.startServers("db-0");
      TestCluster.waitUntil(() -> CausalToken.parse(exporter.exportToken()).isComplete());
      importer.getDatabase().put(0, "key", new byte[1]).get();
      // Covers two proof checks of importer.
      Thread.sleep(Duration.ofSeconds(3));

      assertThat(CausalToken.parse(importer.getCausalContext().exportToken()).isComplete())
          .as("completeness of the importer's later token")
          .isTrue();
    }
  }

  @Test
  @KnownBug(ids = "KB51", failure = "highest epoch after a forged token")
  void serviceWithoutAnEpochKeyAdoptsNoForgedEpoch() throws Exception {
    long forgedEpoch = 1_000_000_000;
    try (TestCluster cluster = new TestCluster(directory).startServers("db-0")) {
      StandinClient client = cluster.createClient();
      client.getDatabase().put(0, "key", new byte[1]).get();
      client
          .getCausalContext()
          .importOrdering(
              new CausalToken(cluster.config.clusterId(), 1, new HybridTimestamp(forgedEpoch, 0, 0))
                  .encode());

      client.getDatabase().put(0, "key", new byte[1]).handle((_, _) -> true).get();

      assertThat(cluster.openSource("db-0").getHighestEpoch())
          .as("highest epoch after a forged token")
          .isLessThan(forgedEpoch);
    }
  }
}
