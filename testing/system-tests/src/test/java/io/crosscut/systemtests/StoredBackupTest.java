package io.crosscut.systemtests;

import static io.crosscut.systemtests.CrosscutProcess.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.admin.CatalogClient;
import io.crosscut.bench.local.LocalCluster;
import io.crosscut.client.CausalContext;
import io.crosscut.client.CausalToken;
import io.crosscut.client.HybridTimestamp;
import io.crosscut.platform.codec.Json;
import io.crosscut.platform.system.PortReservation;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.ConfigFiles;
import io.crosscut.protocol.tls.CertificateAuthority;
import io.crosscut.standin.ServiceDirectories;
import io.crosscut.standinclient.StandinClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/**
 * Opens the data of every released format. {@code scripts/create-stored-backup} adds an archive.
 */
class StoredBackupTest {
  private static final Pattern ADDRESS = Pattern.compile("127\\.0\\.0\\.1:\\d+");

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = "stored-backup-1.tar.gz")
  void restoresAndContinuesAStoredBackup(String archive) throws Exception {
    Process extraction =
        new ProcessBuilder(
                "tar", "-xzf", "src/test/resources/" + archive, "-C", directory.toString())
            .inheritIO()
            .start();
    assertThat(extraction.waitFor()).isZero();
    ClusterConfig config = assignFreePorts();
    CertificateAuthority.issueMissing(config);
    try (StandinClient client = new StandinClient(ServiceDirectories.fromConfig(config));
        CatalogClient catalog = new CatalogClient(config)) {
      CrosscutProcess.runCommand(directory, "local", "up", "--dir", directory).requireSuccess();
      for (String name : List.of("compacted", "reseeded")) {
        JsonNode expected = Json.MAPPER.readTree(directory.resolve("expected/" + name + ".json"));
        assertThat(restoreCut(expected.required("epoch").asLong(), name).required("digest"))
            .isEqualTo(expected.required("digest"));
        assertThat(dumpDirectory(name)).isEqualTo(readExpectedDump(name));
      }

      client.getDatabase().put("after the upgrade", new byte[1]).join();
      long epoch = client.getCausalContext().getTimestamp().epoch();
      waitUntil("cut " + epoch + " is saved", () -> catalog.getStatus().savedEpoch() >= epoch);
      restoreCut(epoch, "continued");
      assertThat(dumpDirectory("continued"))
          .containsAll(readExpectedDump("reseeded"))
          .hasSize(readExpectedDump("reseeded").size() + 1);
      checkForgedTokenIsRefused(config, client, catalog);
    } finally {
      CrosscutProcess.runCommand(directory, "local", "down", "--dir", directory);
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

  private ClusterConfig assignFreePorts() throws IOException {
    Path file = LocalCluster.getConfigFile(directory);
    StringBuilder text = new StringBuilder();
    Matcher addresses = ADDRESS.matcher(Files.readString(file));
    try (PortReservation ports = new PortReservation()) {
      while (addresses.find()) {
        addresses.appendReplacement(text, ports.allocateAddress().toString());
        // The spare of an agent takes the port after its http_address.
        var _ = ports.allocateAddress();
      }
    }
    return ConfigFiles.read(Files.writeString(file, addresses.appendTail(text)));
  }

  private JsonNode restoreCut(long epoch, String name) throws Exception {
    return CrosscutProcess.runCommand(
            directory,
            "restore",
            "--config",
            LocalCluster.getConfigFile(directory),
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
