package io.crosscut.systemtests;

import static io.crosscut.systemtests.CrosscutProcess.waitUntil;
import static io.crosscut.systemtests.StoredArchives.assignFreePorts;
import static io.crosscut.systemtests.StoredArchives.extractArchive;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.admin.CatalogClient;
import io.crosscut.admin.process.ClusterReadiness;
import io.crosscut.admin.process.LocalNode;
import io.crosscut.bench.local.LocalCluster;
import io.crosscut.bench.local.Workspace;
import io.crosscut.client.CausalContext;
import io.crosscut.client.CausalToken;
import io.crosscut.client.HybridTimestamp;
import io.crosscut.platform.Role;
import io.crosscut.platform.codec.Json;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.tls.CertificateAuthority;
import io.crosscut.standin.ServiceDirectories;
import io.crosscut.standinclient.StandinClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.LongPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/**
 * Opens the data of every released format. {@code scripts/create-stored-backup} adds an archive.
 */
class StoredBackupTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = "stored-backup-1.tar.gz")
  void restoresAndContinuesAStoredBackup(String archive) throws Exception {
    extractArchive(archive, directory);
    ClusterConfig config = assignFreePorts(directory);
    CertificateAuthority.issueMissing(config);
    try (StandinClient client = new StandinClient(ServiceDirectories.fromConfig(config));
        CatalogClient catalog = new CatalogClient(config)) {
      CrosscutProcess.runCommand(directory, "local", "up", "--dir", directory).requireSuccess();
      checkHeldCuts(directory, "compacted", "reseeded");

      client.getDatabase().put("after the upgrade", new byte[1]).join();
      long epoch = client.getCausalContext().getTimestamp().epoch();
      waitUntil("cut " + epoch + " is saved", () -> catalog.getStatus().savedEpoch() >= epoch);
      restoreCut(directory, epoch, "continued");
      assertThat(dumpDirectory("continued"))
          .containsAll(readExpectedDump("reseeded"))
          .hasSize(readExpectedDump("reseeded").size() + 1);
      checkForgedTokenIsRefused(config, client, catalog);
    } finally {
      CrosscutProcess.runCommand(directory, "local", "down", "--dir", directory);
    }
  }

  /** Release 1.0.0 was killed, and so is this one, right after each node has stored something. */
  @Test
  void continuesAPromotedTimelineAndItsWarmCopyAcrossKills() throws Exception {
    extractArchive("stored-backup-1-promoted.tar.gz", directory);
    Path promoted = directory.resolve("promoted");
    ClusterConfig config = assignFreePorts(directory, promoted);
    CertificateAuthority.issueMissing(config);
    try (Workspace workspace = CrosscutProcess.createWorkspace(directory.resolve("workspace"));
        StandinClient client = new StandinClient(ServiceDirectories.fromConfig(config));
        CatalogClient catalog = new CatalogClient(config)) {
      LocalCluster standbyRegion = workspace.openRestoredCluster(directory);
      LocalCluster services = workspace.openRestoredCluster(promoted);
      List<LocalNode> standbys = standbyRegion.listNodes(Role.STANDBY);
      for (int round = 0; round < 2; round++) {
        standbyRegion.killNodes(standbys);
        services.killNodes(services.listNodes());
        standbyRegion.startNodes(standbys);
        services.startNodes(services.listNodes());
        ClusterReadiness.awaitReady(services, services.listNodes());
        client.getDatabase().put("after start " + round, new byte[1]).join();
        CrosscutProcess.awaitSavedCut(catalog, client.getCausalContext().getTimestamp().epoch());
      }
      checkHeldCuts(promoted, "compacted", "reseeded", "followed", "promoted");
      // The directory still proves that it owns timeline 2.
      assertThat(promoteTo(directory, promoted).required("timeline").asInt()).isEqualTo(2);

      assertThat(promoteTo(promoted, directory.resolve("warm")).required("timeline").asInt())
          .isEqualTo(3);
      assertThat(dumpDirectory("warm"))
          .containsAll(readExpectedDump("promoted"))
          .hasSize(readExpectedDump("promoted").size() + 2);
    }
  }

  private JsonNode promoteTo(Path cluster, Path output) throws Exception {
    Path configFile = LocalCluster.getConfigFile(cluster);
    return CrosscutProcess.runCommand(
            directory,
            "promote",
            "--config",
            configFile,
            "--output",
            output,
            "--no-start",
            "--json")
        .parseJson();
  }

  private void checkHeldCuts(Path cluster, String... names) throws Exception {
    for (String name : names) {
      JsonNode expected = Json.MAPPER.readTree(directory.resolve("expected/" + name + ".json"));
      String output = "restored-" + name;
      assertThat(
              restoreCut(cluster, expected.required("epoch").asLong(), output).required("digest"))
          .isEqualTo(expected.required("digest"));
      assertThat(dumpDirectory(output)).isEqualTo(readExpectedDump(name));
    }
  }

  /** The stored cluster has no epoch key, so its coordinators must distribute one. */
  private static void checkForgedTokenIsRefused(
      ClusterConfig config, StandinClient client, CatalogClient catalog) throws Exception {
    CausalContext context = client.getCausalContext();
    LongPredicate isRefused =
        epochLead -> {
          HybridTimestamp forged =
              new HybridTimestamp(context.getTimestamp().epoch() + epochLead, 0, 0);
          context.importToken(new CausalToken(config.clusterId(), 1, forged).encode());
          return client.getDatabase().delete("key").handle((_, failure) -> failure != null).join();
        };
    waitUntil("the key is enforced", () -> isRefused.test(50));
    assertThat(isRefused.test(1_000_000_000)).isTrue();

    client.getDatabase().delete("key").join();
    long epoch = context.getTimestamp().epoch();
    assertThat(epoch).isLessThan(1_000_000_000);
    waitUntil("cut " + epoch + " is saved", () -> catalog.getStatus().savedEpoch() >= epoch);
  }

  private JsonNode restoreCut(Path cluster, long epoch, String name) throws Exception {
    return CrosscutProcess.runCommand(
            directory,
            "restore",
            "--config",
            LocalCluster.getConfigFile(cluster),
            "--cut",
            epoch,
            "--output",
            directory.resolve(name),
            "--json")
        .parseJson();
  }

  private List<String> dumpDirectory(String name) throws Exception {
    return CrosscutProcess.runCommand(directory, "dump", "--data", directory.resolve(name))
        .requireSuccess()
        .output()
        .lines()
        .toList();
  }

  private List<String> readExpectedDump(String name) throws IOException {
    return Files.readAllLines(directory.resolve("expected/" + name + ".jsonl"));
  }
}
