package io.crosscut.systemtests;

import static io.crosscut.systemtests.StoredArchives.assignFreePorts;
import static io.crosscut.systemtests.StoredArchives.extractArchive;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.admin.CatalogClient;
import io.crosscut.admin.process.ClusterReadiness;
import io.crosscut.admin.process.LocalNode;
import io.crosscut.bench.local.LocalCluster;
import io.crosscut.bench.local.Workspace;
import io.crosscut.platform.Role;
import io.crosscut.platform.codec.Json;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.NodeConfig.AgentConfig;
import io.crosscut.protocol.tls.CertificateAuthority;
import io.crosscut.standin.ServiceDirectories;
import io.crosscut.standinclient.StandinClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/**
 * An upgrade from release 2.0.0 changes no digest and no flag. {@code scripts/create-stored-breaks}
 * describes the stored states.
 */
class StoredBreaksTest {
  private static final Pattern TAKEOVER_FILE = Pattern.compile("takeover-\\p{XDigit}+");

  @TempDir Path directory;
  private Workspace workspace;
  private int restoreCount;

  @BeforeEach
  void extractStates() throws Exception {
    extractArchive("stored-backup-2-breaks.tar.xz", directory);
    workspace = CrosscutProcess.createWorkspace(directory.resolve("workspace"));
  }

  @AfterEach
  void stopNodes() throws Exception {
    workspace.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"open", "inherited"})
  void breakFlagsNewCutsUntilItIsAcknowledged(String name) throws Exception {
    Path state = directory.resolve(name);
    ClusterConfig config = assignFreePorts(state);
    CertificateAuthority.issueMissing(config);
    LocalCluster cluster = workspace.openRestoredCluster(state);
    cluster.startNodes(cluster.listNodes());
    ClusterReadiness.awaitReady(cluster, cluster.listNodes(Role.STANDIN));

    checkAcknowledgement(cluster, state, config);
    checkStoredCuts(state, state);
  }

  @Test
  void claimOfAnOldDiskFlagsItsCutsWithoutThePrimaryRegion() throws Exception {
    Path state = directory.resolve("claimed");
    ClusterConfig config = assignFreePorts(state);
    CertificateAuthority.issueMissing(config);
    LocalCluster cluster = workspace.openRestoredCluster(state);
    cluster.startNodes(cluster.listNodes(Role.STANDBY));
    awaitStandbys(config);

    checkStoredCuts(state, state);
  }

  @Test
  void breaksThatNoCoordinatorHasCommittedFlagBothTimelines() throws Exception {
    Path state = directory.resolve("unreported");
    Path promoted = state.resolve("promoted");
    ClusterConfig config = assignFreePorts(state, promoted);
    CertificateAuthority.issueMissing(config);
    LocalCluster standbyRegion = workspace.openRestoredCluster(state);
    LocalCluster services = workspace.openRestoredCluster(promoted);
    standbyRegion.startNodes(standbyRegion.listNodes(Role.STANDBY));
    services.startNodes(services.listNodes());
    ClusterReadiness.awaitReady(services, services.listNodes(Role.STANDIN));

    checkAcknowledgement(services, promoted, config);
    checkStoredCuts(state, promoted);
  }

  /** Compares each held cut of {@code state} with what release 2.0.0 has reported for it. */
  private void checkStoredCuts(Path state, Path cluster) throws Exception {
    List<JsonNode> expectedReports;
    try (Stream<Path> files = Files.list(state.resolve("expected"))) {
      expectedReports = files.map(Json.MAPPER::readTree).toList();
    }
    assertThat(expectedReports).anyMatch(report -> report.required("flagged").asBoolean());
    for (JsonNode expected : expectedReports) {
      long epoch = expected.required("epoch").asLong();
      JsonNode report = restoreCut(cluster, epoch);
      assertThat(report.required("digest"))
          .as("digest of cut %d", epoch)
          .isEqualTo(expected.required("digest"));
      assertThat(report.required("flagged"))
          .as("flag of cut %d", epoch)
          .isEqualTo(expected.required("flagged"));
      assertThat(listBrokenSources(report))
          .as("sources whose breaks flag cut %d", epoch)
          .containsAll(listBrokenSources(expected));
    }
  }

  private void checkAcknowledgement(LocalCluster primary, Path cluster, ClusterConfig config)
      throws Exception {
    awaitStandbys(config);
    for (AgentConfig agent : config.agents()) {
      confirmTakeover(primary, agent);
    }
    try (StandinClient client = new StandinClient(ServiceDirectories.fromConfig(config));
        CatalogClient catalog = new CatalogClient(config)) {
      long flaggedEpoch = saveWrite(client, catalog);
      CrosscutProcess.runCommand(
              directory, "acknowledge", "--config", LocalCluster.getConfigFile(cluster))
          .requireSuccess();
      long laterEpoch = saveWrite(client, catalog);

      assertThat(restoreCut(cluster, flaggedEpoch).required("flagged").asBoolean()).isTrue();
      assertThat(restoreCut(cluster, laterEpoch).required("flagged").asBoolean()).isFalse();
    }
  }

  /** The extracted agents have other directories and addresses than the last writers had. */
  private static void confirmTakeover(LocalCluster primary, AgentConfig agent) throws Exception {
    Matcher file = TAKEOVER_FILE.matcher("");
    CrosscutProcess.waitUntil(
        agent.name() + " or its spare names a takeover file",
        () -> {
          for (LocalNode node : primary.listNodes(Role.AGENT)) {
            if (node.name().startsWith(agent.name())
                && file.reset(Files.readString(primary.getLogFile(node))).find()) {
              return true;
            }
          }
          return false;
        });
    Files.write(agent.dataDirectory().resolve(file.group()), new byte[0]);
  }

  /** A cluster with a break is never healthy, so {@link ClusterReadiness} does not apply. */
  private static void awaitStandbys(ClusterConfig config) throws Exception {
    try (CatalogClient catalog = new CatalogClient(config)) {
      CrosscutProcess.waitUntil(
          "the standbys confirm a cut",
          () -> {
            try {
              return catalog.readWatermark().confirmed();
            } catch (IOException _) {
              return false;
            }
          });
    }
  }

  /** Returns a saved cut that has a new write. */
  private static long saveWrite(StandinClient client, CatalogClient catalog) throws Exception {
    client.getDatabase().put("after the upgrade", new byte[1]).join();
    CrosscutProcess.awaitSavedCut(catalog, client.getCausalContext().getTimestamp().epoch());
    return catalog.getStatus().savedEpoch();
  }

  private JsonNode restoreCut(Path cluster, long epoch) {
    return CrosscutProcess.runInProcess(
            Stream.of(
                "restore",
                "--config",
                LocalCluster.getConfigFile(cluster),
                "--cut",
                epoch,
                "--output",
                directory.resolve("restored-" + restoreCount++),
                "--accept-flagged",
                "--json"))
        .parseJson();
  }

  private static List<String> listBrokenSources(JsonNode report) {
    return report.required("breaks").findValuesAsString("source");
  }
}
