package io.crosscut.systemtests;

import static io.crosscut.systemtests.CrosscutProcess.waitUntil;
import static io.crosscut.systemtests.TestFiles.copyDirectory;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.admin.CatalogClient;
import io.crosscut.admin.process.ClusterReadiness;
import io.crosscut.admin.process.LocalNode;
import io.crosscut.bench.local.LocalCluster;
import io.crosscut.bench.local.Workspace;
import io.crosscut.client.CausalContext;
import io.crosscut.client.CausalToken;
import io.crosscut.client.wait.NotSavedException;
import io.crosscut.client.wait.NotSavedException.Reason;
import io.crosscut.client.wait.SavedCut;
import io.crosscut.client.wait.SavedCutClient;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.epoch.TopologyClient;
import io.crosscut.protocol.message.CutFlags;
import io.crosscut.protocol.tls.TlsDirectory;
import io.crosscut.protocol.topology.HistoryBreak;
import io.crosscut.standin.ServiceDirectories;
import io.crosscut.standin.StandinConfig;
import io.crosscut.standinclient.StandinClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Waits for tokens on real processes, also after a loss of writes that nobody notices. */
@Timeout(value = 10, unit = MINUTES)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class WaitTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);

  private Path directory;
  private Workspace workspace;
  private LocalCluster cluster;
  private ClusterConfig config;
  private StandinConfig database;
  private SavedCutClient backup;

  @BeforeAll
  void startCluster(@TempDir Path temporaryDirectory) throws Exception {
    directory = temporaryDirectory;
    workspace = CrosscutProcess.createWorkspace(directory.resolve("cluster"));
    cluster = workspace.createCluster(SampleData.PLAN, true);
    config = cluster.getConfig();
    database = SampleData.findStandin(config, "database");
    ClusterReadiness.startAndAwait(cluster, listNodes().toList());
    backup =
        new SavedCutClient(
            config.clusterId(),
            config.standbys().stream()
                .map(standby -> String.valueOf(standby.waitAddress()))
                .toList(),
            new TlsDirectory(config.getTlsDirectory()).getTrustFile());
  }

  @AfterAll
  void stopCluster() throws Exception {
    workspace.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesTheTokensOfAnUnnoticedRollbackAndFlagsCutsOnceAClientOrAWaitHasAProof(
      boolean waitsFirst) throws Exception {
    try (StandinClient writer = createClient();
        StandinClient reader = createClient();
        StandinClient importer = createClient();
        StandinClient witness = createClient();
        CatalogClient catalog = new CatalogClient(config)) {

      String savedToken = writeRow(writer.createScope(), "saved", 1);
      backup.awaitSaved(savedToken, TIMEOUT);
      waitUntil(
          "the service has stored a saved epoch",
          () -> Files.exists(database.dataDirectory().resolve("saved-epoch")));

      // Without its agent, no evidence of the lost write leaves the host.
      List<LocalNode> agent =
          listNodesNamed(config.findAgentOf(database.name()).orElseThrow().name());
      List<LocalNode> service = listNodesNamed(database.name());
      cluster.killNodes(agent);
      cluster.killNodes(service);
      Path oldDisk = directory.resolve("old-disk");
      copyDirectory(database.dataDirectory(), oldDisk);
      cluster.startNodes(service);
      String lostToken = writeRow(writer, "lost", 1);
      assertThat(reader.getDatabase().get("lost").join()).isPresent();
      // Nothing presents the proofs of a closed client, and the importer receives only a timestamp.
      writer.close();
      reader.close();
      cluster.killNodes(service);
      new SystemDisk().deleteRecursively(database.dataDirectory());
      Files.move(oldDisk, database.dataDirectory());
      deleteControlBlock();
      cluster.startNodes(service);
      importer
          .getCausalContext()
          .importOrdering(
              new CausalToken(config.clusterId(), 1, CausalToken.parse(lostToken).timestamp())
                  .encode());
      CausalContext relay = new CausalContext(config.clusterId(), 1);
      relay.importToken(lostToken);
      String importerToken = writeRow(importer, "after-the-import", 10_000);
      relay.importToken(importerToken);
      cluster.startNodes(agent);

      // No client with a proof of the lost write is running.
      assertThat(saveNewRow(importer).flagged()).isFalse();
      backup.awaitSaved(savedToken, TIMEOUT);
      StandinClient publisher = importer.createScope();
      publisher.getQueue().publish(SampleData.TOPIC, "lost", new byte[1]).join();
      long dependentEpoch =
          backup.awaitSaved(publisher.getCausalContext().exportToken(), TIMEOUT).epoch();

      List<String> lostTokens =
          List.of(lostToken, relay.exportToken(), reader.getCausalContext().exportToken());
      if (waitsFirst) {
        lostTokens.forEach(this::assertRefusedAsLost);
      } else {
        // This client sends no request of its own.
        witness.getCausalContext().importToken(lostToken);
      }

      // The importer's write is untracked, so the alert flags its cut.
      waitUntil(
          "the loss is reported", () -> catalog.readCaveats(dependentEpoch, List.of()).flagged());
      lostTokens.forEach(this::assertRefusedAsLost);
      witness.getCausalContext().importToken(lostToken);
      assertRefusedAsLost(writeRow(witness, "at-a-higher-position", 10_000));
      HistoryBreak loss = catalog.readCaveats(dependentEpoch, List.of()).breaks().getFirst();
      assertThat(loss.lastClosedEpoch())
          .isPositive()
          .isLessThan(CausalToken.parse(importerToken).timestamp().epoch());
      String flaggedToken = writeRow(witness.createScope(), "new", 1);
      waitUntil(
          "a wait names the flag",
          () ->
              CrosscutProcess.runInProcess(
                      Stream.of(
                          "wait",
                          "--config",
                          cluster.getConfigFile(),
                          "--token",
                          flaggedToken,
                          "--timeout=0s"))
                  .output()
                  .contains("Not saved: cut"));
      assertThatThrownBy(() -> backup.awaitSaved(flaggedToken, Duration.ofSeconds(1)))
          .isInstanceOfSatisfying(
              NotSavedException.class,
              failure -> assertThat(failure.getReason()).isEqualTo(Reason.TIMEOUT));
      waitUntil(
          "the last closed cut is held",
          () -> catalog.getStatus().restorable().heldEpochs().contains(loss.lastClosedEpoch()));

      // The witness presents the same proof to restarted processes.
      CrosscutProcess.runCommand(directory, "acknowledge", "--config", cluster.getConfigFile());
      CutFlags acknowledged = catalog.readRestorableCuts().flags();
      cluster.killNodes(agent);
      cluster.killNodes(service);
      cluster.startNodes(service);
      assertThat(witness.getDatabase().get("lost").join()).isEmpty();
      writeRow(witness, "after-the-acknowledgement", 1);
      cluster.startNodes(agent);
      CrosscutProcess.awaitSavedCut(catalog, saveNewRow(witness).epoch() + 20);
      assertThat(saveNewRow(witness).flagged()).isFalse();
      assertThat(catalog.readRestorableCuts().flags().flags()).hasSameSizeAs(acknowledged.flags());
      assertThat(catalog.getStatus().restorable().alerts()).isEmpty();
    }
  }

  private SavedCut saveNewRow(StandinClient client) throws NotSavedException, InterruptedException {
    return backup.awaitSaved(writeRow(client.createScope(), "new", 1), TIMEOUT);
  }

  private void assertRefusedAsLost(String token) {
    assertThatThrownBy(() -> backup.awaitSaved(token, TIMEOUT))
        .isInstanceOfSatisfying(
            NotSavedException.class,
            failure -> assertThat(failure.getReason()).isEqualTo(Reason.HISTORY_BREAK))
        .hasMessageContaining("lacks the token's writes");
  }

  @Test
  void confirmsManyConcurrentScopesWithOneProofEach() {
    try (StandinClient client = createClient()) {
      List<CompletableFuture<SavedCut>> waits =
          IntStream.range(0, 3_000)
              .mapToObj(index -> startPayment(client.createScope(), index))
              .toList();

      waits.forEach(CompletableFuture::join);
    }
  }

  @Test
  void asksAGroupThatWasAddedAfterTheFirstWait() throws Exception {
    String source = config.listSources(StandinConfig.class).getLast().name();
    assertThat(config.getSource(source, StandinConfig.class).service()).isEqualTo("objects");
    try (StandinClient client = createClient();
        CatalogClient catalog = new CatalogClient(config)) {
      StandinClient scope = client.createScope();
      scope.getObjectStore().put("before-the-move", new byte[1]).join();
      String earlierToken = scope.getCausalContext().exportToken();
      backup.awaitSaved(earlierToken, TIMEOUT);

      ClusterReadiness.startAndAwait(cluster, cluster.addGroup());
      cluster.setGroup(source, 2);
      TopologyClient.applyConfig(cluster.getConfig(), TIMEOUT);
      long savedEpoch;
      do {
        scope.getObjectStore().put("during-the-move", new byte[1]).join();
        savedEpoch = backup.awaitSaved(scope.getCausalContext().exportToken(), TIMEOUT).epoch();
      } while (catalog
              .getTopology()
              .findSource(1, source)
              .orElseThrow()
              .placement()
              .getGroupAt(savedEpoch)
          != 2);

      backup.awaitSaved(earlierToken, TIMEOUT);
    }
  }

  private CompletableFuture<SavedCut> startPayment(StandinClient scope, int index) {
    return scope
        .getDatabase()
        .put("payment-" + index, new byte[1])
        .thenCompose(
            _ -> {
              String token = scope.getCausalContext().exportToken();
              assertThat(CausalToken.parse(token).isComplete()).isTrue();
              assertThat(CausalToken.parse(token).proofs()).hasSize(1);
              return backup.awaitSavedAsync(token, TIMEOUT);
            });
  }

  private StandinClient createClient() {
    return new StandinClient(ServiceDirectories.fromConfig(config), TIMEOUT);
  }

  private static String writeRow(StandinClient client, String key, int byteCount) {
    client.getDatabase().put(key, new byte[byteCount]).join();
    return client.getCausalContext().exportToken();
  }

  private Stream<LocalNode> listNodes() {
    return cluster.listNodes().stream().filter(node -> node.instance() == 0);
  }

  private List<LocalNode> listNodesNamed(String name) {
    return listNodes().filter(node -> node.name().equals(name)).toList();
  }

  /** A reboot does that. */
  private void deleteControlBlock() throws IOException {
    for (String name : new SystemDisk().listNames(config.getControlDirectory())) {
      if (name.startsWith(database.name() + ".")) {
        Files.delete(config.getControlDirectory().resolve(name));
      }
    }
  }
}
