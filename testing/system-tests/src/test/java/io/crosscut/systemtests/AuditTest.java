package io.crosscut.systemtests;

import static io.crosscut.systemtests.CrosscutProcess.waitUntil;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.admin.CatalogClient;
import io.crosscut.admin.FlaggedCutPolicy;
import io.crosscut.admin.process.ClusterReadiness;
import io.crosscut.admin.process.LocalNode;
import io.crosscut.admin.process.Signal;
import io.crosscut.admin.wait.TokenWaiter;
import io.crosscut.audit.drill.Drill;
import io.crosscut.audit.drill.DrillOptions;
import io.crosscut.audit.drill.DrillReport;
import io.crosscut.audit.stranded.FinalCut;
import io.crosscut.bench.local.Directories;
import io.crosscut.bench.local.LocalCluster;
import io.crosscut.bench.local.LocalClusterControl;
import io.crosscut.bench.local.Workspace;
import io.crosscut.client.CausalContext;
import io.crosscut.client.CausalToken;
import io.crosscut.client.EndedTimelineException;
import io.crosscut.client.HybridTimestamp;
import io.crosscut.client.InvalidTokenException;
import io.crosscut.client.WriteProof;
import io.crosscut.client.wait.NotSavedException;
import io.crosscut.client.wait.NotSavedException.Reason;
import io.crosscut.client.wait.SavedCut;
import io.crosscut.client.wait.SavedCutClient;
import io.crosscut.client.wait.WaitResult;
import io.crosscut.connector.source.MutationWriter;
import io.crosscut.platform.Role;
import io.crosscut.platform.codec.ByteWriter;
import io.crosscut.platform.codec.Json;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.ConfigFiles;
import io.crosscut.protocol.config.NodeConfig;
import io.crosscut.protocol.config.TlsConfig;
import io.crosscut.protocol.tls.CertificateAuthority;
import io.crosscut.protocol.tls.TlsDirectory;
import io.crosscut.standin.ServiceDirectories;
import io.crosscut.standin.service.ReservedKey;
import io.crosscut.standin.store.StateStore;
import io.crosscut.standinclient.StandinClient;
import io.crosscut.standinclient.WriteResult;
import io.crosscut.systemtests.CrosscutProcess.Result;
import io.crosscut.systemtests.FaultyCopyWriter.Fault;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@code wait}, {@code drill} and {@code stranded} against one cluster of real processes. */
@Timeout(value = 15, unit = MINUTES)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class AuditTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);
  private static final Duration SHORT_TIMEOUT = Duration.ofMillis(500);

  private final SampleData data = new SampleData();
  private Path directory;
  private Path scratch;
  private Path unrelatedFile;
  private Workspace workspace;
  private LocalCluster cluster;
  private ClusterConfig config;
  private StandinClient client;
  private SavedCutClient backup;

  /** A cut with one decided and one undecided transaction in progress. */
  private long inDoubtEpoch;

  @BeforeAll
  void startCluster(@TempDir Path temporaryDirectory) throws Exception {
    directory = temporaryDirectory;
    scratch = Files.createDirectory(directory.resolve("scratch"));
    unrelatedFile = Files.createFile(scratch.resolve("crosscut-drill-unrelated"));
    workspace = CrosscutProcess.createWorkspace(directory.resolve("cluster"));
    cluster = workspace.createCluster(SampleData.PLAN, true);
    config = cluster.getConfig();
    // The database's log gets segments of 1 MB, so that a few rows suffice to have it trimmed.
    replaceText(
        cluster.getConfigFile(), "service = .database.", "$0\nbacklog_limit_bytes = 8000000");
    List<LocalNode> nodes =
        cluster.listNodes().stream().filter(node -> node.instance() == 0).toList();
    ClusterReadiness.startAndAwait(cluster, nodes);
    client = new StandinClient(ServiceDirectories.fromConfig(config));
    backup = createWaitClient(config.clusterId(), config);

    data.writeRound(client, 0);
    data.writeRound(client, 1);
    new ManualTransaction(config, "undecided").prepareShards(0, 1);
    ManualTransaction decided = new ManualTransaction(config, "decided");
    decided.prepareShards(0, 1);
    decided.decideCommit(1);
    // Paused, because the database resolves both transactions after 3 s.
    cluster.sendSignal(cluster.listNodes(Role.STANDIN), Signal.STOP);
    inDoubtEpoch = Math.max(decided.getEpoch(), client.getCausalContext().getTimestamp().epoch());
    backup.awaitSaved(createToken(config.clusterId(), inDoubtEpoch), TIMEOUT);
    cluster.sendSignal(cluster.listNodes(Role.STANDIN), Signal.CONT);
  }

  @AfterEach
  void verifyCleanup() throws IOException {
    assertThat(new SystemDisk().listNames(scratch))
        .containsExactly(String.valueOf(unrelatedFile.getFileName()));
    assertThat(CrosscutProcess.listProcessesUsing(scratch)).isEmpty();
  }

  @AfterAll
  void stopCluster() throws Exception {
    try (Workspace _ = workspace;
        StandinClient _ = client) {
      if (Files.exists(LocalCluster.getConfigFile(directory.resolve("promoted")))) {
        LocalClusterControl.stopCluster(directory.resolve("promoted"));
      }
    }
  }

  @Test
  void confirmedCutContainsTheWritesOfItsToken() throws Exception {
    Map<WriteResult, CompletableFuture<SavedCut>> waits = new LinkedHashMap<>();
    for (int index = 0; index < 100; index++) {
      WriteResult write = client.getDatabase().put("wait-" + index, new byte[1]).join();
      waits.put(write, backup.awaitSavedAsync(exportToken(), TIMEOUT));
    }
    try (CatalogClient catalog = new CatalogClient(config)) {
      for (Map.Entry<WriteResult, CompletableFuture<SavedCut>> wait : waits.entrySet()) {
        long epoch = wait.getValue().get().epoch();
        WriteResult write = wait.getKey();
        assertThat(catalog.listCuts(epoch, epoch).getFirst().streams())
            .anyMatch(
                marker ->
                    marker.stream().equals(write.stream())
                        && (Long) marker.position() >= write.position());
      }
    }
    assertThat(
            runCommand("wait", "--json", "--timeout", "3m", "--token", exportToken())
                .parseJson()
                .required("state")
                .asString())
        .isEqualTo("saved");
    runCommand("wait", "--timeout", "0s", "--token", exportToken()).requireSuccess();
  }

  @Test
  void waitRefusesCorruptEmptyAndForeignTokens() {
    for (String token :
        List.of(
            "",
            exportToken().replaceFirst("A", "B"),
            createToken(UUID.randomUUID(), 1),
            new CausalContext(config.clusterId(), 1).exportToken())) {
      assertThat(runCommand("wait", "--token", token).exitCode()).isEqualTo(2);
      assertThatThrownBy(() -> backup.awaitSaved(token, TIMEOUT))
          .isInstanceOf(InvalidTokenException.class);
    }
  }

  @Test
  void clientTrustsOnlyUnrevokedStandbysOfItsCluster() throws Exception {
    UUID otherClusterId = UUID.randomUUID();
    awaitRefusal(
        createWaitClient(otherClusterId, config), otherClusterId, "is not a standby of cluster");

    ClusterConfig edited = config.withTls(new TlsConfig(directory.resolve("other-tls"), null));
    CertificateAuthority.issueMissing(edited);
    SavedCutClient waitClient = createWaitClient(config.clusterId(), edited);
    awaitRefusal(waitClient, config.clusterId(), "PKIX");

    for (String name : new SystemDisk().listNames(config.getTlsDirectory())) {
      Files.copy(
          config.getTlsDirectory().resolve(name),
          edited.getTlsDirectory().resolve(name),
          StandardCopyOption.REPLACE_EXISTING);
    }
    // The revocation must also end the connections that this wait leaves open.
    waitClient.awaitSaved(createToken(config.clusterId(), 2), TIMEOUT);
    CertificateAuthority.runLocked(
        edited,
        authority ->
            authority.revokeKeys(config.standbys().stream().map(NodeConfig::name).toList()));
    awaitRefusal(waitClient, config.clusterId(), "is revoked");

    Files.copy(
        config.getTlsDirectory().resolve("trust.pem"),
        edited.getTlsDirectory().resolve("trust.pem"),
        StandardCopyOption.REPLACE_EXISTING);
    awaitRefusal(waitClient, config.clusterId(), "is revoked");
  }

  @Test
  void drillVerifiesACutWithTransactionsInDoubt() throws Exception {
    String digest =
        runCommand(
                "restore",
                "--json",
                "--cut",
                inDoubtEpoch,
                "--output",
                directory.resolve("restored"))
            .parseJson()
            .required("digest")
            .asString();

    Result drill =
        runCommand(
            "drill",
            "--scratch",
            scratch,
            "--max-age",
            "3m",
            "--cut",
            inDoubtEpoch,
            "--expect-digest",
            digest);

    assertThat(drill.requireSuccess().output())
        .contains(
            "Restore drill: PASSED", config.clusterId().toString(), "Cut: " + inDoubtEpoch, digest)
        .contains(
            "1 were committed and 1 aborted",
            "27 rows, 30 messages, 3 group offsets and 21 objects");
    assertThat(client.getDatabase().scan(0, "drill", 1).join().entries())
        .noneMatch(row -> row.key().startsWith("drill-probe"));
  }

  @Test
  void drillFailsOnAnUnexpectedDigest() {
    Result drill =
        runCommand(
            "drill",
            "--json",
            "--scratch",
            scratch,
            "--max-age",
            "3m",
            "--cut",
            inDoubtEpoch,
            "--expect-digest",
            "0".repeat(64));

    assertThat(drill.exitCode()).isEqualTo(1);
    assertThat(Json.MAPPER.readTree(drill.output()).findValuesAsString("result"))
        .startsWith("passed", "failed", "skipped");
  }

  @Test
  void drillReportsEachFaultOfARunningCopy() throws Exception {
    List<String> failures =
        listFailedChecks(
            Duration.ZERO,
            copy ->
                editFirstShard(
                    copy,
                    (key, mutations) -> {
                      if (ReservedKey.findKind(key).equals(Optional.of(ReservedKey.DECISION))) {
                        mutations.delete(key);
                      } else if (key.get(key.position()) == '0') {
                        mutations.put(key, ByteBuffer.allocate(1));
                      }
                    }),
            copy -> Files.createFile(copy.resolve(getSourceName("queue")).resolve("sealed")));

    assertThat(failures)
        .containsExactly("loss_window", "restore_time", "transactions", "read_back", "probe_write");
  }

  @Test
  void drillReadsTheBytesOfBlobs() throws Exception {
    Fault flipBit =
        copy -> {
          Path blobDirectory = copy.resolve(getSourceName("objects")).resolve("blobs");
          Path blob = Directories.readFileSizes(blobDirectory).keySet().iterator().next();
          byte[] content = Files.readAllBytes(blob);
          content[content.length / 2] ^= 1;
          Files.write(blob, content);
        };

    assertThat(listFailedChecks(TIMEOUT, _ -> {}, flipBit)).containsExactly("read_back");
  }

  @Test
  void drillStartsNothingUnderTheIdentityOfProduction() throws Exception {
    Fault useProductionId =
        copy ->
            replaceText(
                LocalCluster.getConfigFile(copy),
                "cluster_id = .*",
                "cluster_id = '" + config.clusterId() + "'");

    assertThat(listFailedChecks(TIMEOUT, _ -> {}, useProductionId)).containsExactly("isolation");
    assertThat(config.getControlDirectory()).isNotEmptyDirectory();
  }

  @Test
  void drillFailsIfAServiceDoesNotStart() throws Exception {
    assertThat(
            listFailedChecks(
                TIMEOUT,
                _ -> {},
                copy -> {
                  for (String name : List.of("identity", "identity.copy")) {
                    Files.deleteIfExists(copy.resolve(getSourceName("queue")).resolve(name));
                  }
                }))
        .containsExactly("services");
  }

  @Test
  void terminatedDrillCleansUpAndPrintsNoReport() throws Exception {
    CrosscutProcess drill =
        new CrosscutProcess(
            directory, "drill", "--config", cluster.getConfigFile(), "--scratch", scratch);
    waitUntil(
        "the drill starts a service", () -> !CrosscutProcess.listProcessesUsing(scratch).isEmpty());
    // The drill cannot finish while a service is paused.
    CrosscutProcess.listProcessesUsing(scratch).forEach(Signal.STOP::sendTo);

    Signal.TERM.sendTo(drill.getHandle());

    assertThat(drill.awaitResult()).returns(143, Result::exitCode).returns("", Result::output);
  }

  @Test
  @Order(Integer.MAX_VALUE)
  void failoverLosesExactlyTheStrandedWritesAndNeverConfirmsThem() throws Exception {
    data.writeRow(client, "saved");
    String savedToken = exportToken();
    backup.awaitSaved(savedToken, TIMEOUT);
    assertThat(runCommand("stranded", "--output", directory.resolve("early")).errorOutput())
        .contains("no promotion");
    List<String> strandedKeys = writeShippedButUnsavedRows();
    String lostToken = exportToken();
    assertThat(runCommand("wait", "--timeout", "0s", "--token", lostToken).exitCode()).isEqualTo(1);

    assertSavedAtOnce(savedToken);

    Path promoted = directory.resolve("promoted");
    long finalEpoch =
        runCommand("promote", "--json", "--output", promoted)
            .parseJson()
            .required("epoch")
            .asLong();
    assertThat(assertSavedAtOnce(savedToken).epoch()).isEqualTo(finalEpoch);
    try (CatalogClient catalog = new CatalogClient(config)) {
      assertThat(FinalCut.readFrom(catalog, 1).shippedMarkersBySource())
          .containsKey(getSourceName("database"));
    }
    data.writeRow(client, "after-the-fence");
    strandedKeys.add("after-the-fence");
    assertThat(
            runCommand("stranded", "--output", directory.resolve("running"))
                .requireSuccess()
                .output())
        .contains("it is running");
    assertThat(listLostKeys("running")).isEqualTo(strandedKeys);
    cluster.killNodes(cluster.listNodes().stream().filter(LocalNode::isInPrimaryRegion).toList());

    String promotedToken =
        backUpPromotedServices(promoted, CausalToken.parse(lostToken).timestamp().epoch());
    assertThat(backup.awaitSaved(savedToken, TIMEOUT).epoch()).isEqualTo(finalEpoch);
    assertNotSaved(lostToken, TIMEOUT, Reason.LOST);
    assertThat(runCommand("wait", "--token", lostToken).exitCode()).isEqualTo(3);

    cluster.killNodes(cluster.listNodes(Role.STANDBY).subList(0, 1));
    assertThat(backup.awaitSaved(savedToken, TIMEOUT).epoch()).isEqualTo(finalEpoch);
    assertThat(backup.awaitSaved(promotedToken, TIMEOUT).epoch()).isGreaterThan(finalEpoch);
    cluster.killNodes(cluster.listNodes(Role.STANDBY).subList(1, 2));
    assertThat(runCommand("wait", "--timeout", "0s", "--token", savedToken).output())
        .contains("Not saved: only one standby");
    runCommand("stranded", "--cut", finalEpoch, "--output", directory.resolve("stopped"))
        .requireSuccess();
    assertThat(listLostKeys("stopped")).isEqualTo(strandedKeys);
  }

  /** Without the queue's agent no cut is saved, but the standbys still acknowledge the rows. */
  private List<String> writeShippedButUnsavedRows() throws Exception {
    String queueAgent = config.findAgentOf(getSourceName("queue")).orElseThrow().name();
    cluster.killNodes(
        cluster.listNodes().stream().filter(node -> node.name().equals(queueAgent)).toList());
    // The reply carries an epoch above that agent's last marker.
    client.getQueue().fetchOffset(SampleData.TOPIC, 0, "any").join();
    List<String> keys = new ArrayList<>();
    while (keys.size() < 10) {
      keys.add("stranded-" + keys.size());
      client.getDatabase().put(keys.getLast(), new byte[500_000]).join();
    }
    // Long enough for the agent to release the rows and for the database to trim its log.
    assertNotSaved(exportToken(), Duration.ofMillis(2500), Reason.TIMEOUT);
    return keys;
  }

  /** Returns a token of the new timeline with {@code epoch}, once it is saved. */
  private String backUpPromotedServices(Path promoted, long epoch) throws Exception {
    try (StandinClient promotedClient =
        new StandinClient(
            ServiceDirectories.fromConfig(
                ConfigFiles.read(LocalCluster.getConfigFile(promoted))))) {
      assertThat(promotedClient.getDatabase().get("saved").join()).isPresent();
      assertThat(promotedClient.getDatabase().get("stranded-0").join()).isEmpty();
      data.writeRow(promotedClient, "before-the-backup");
      assertThatThrownBy(() -> promotedClient.getCausalContext().importToken(exportToken()))
          .isInstanceOf(EndedTimelineException.class);
      String token = promotedClient.getCausalContext().exportToken();
      assertNotSaved(token, SHORT_TIMEOUT, Reason.TIMEOUT);
      LocalClusterControl.startCluster(promoted, null);
      backup.awaitSaved(token, TIMEOUT);
    }
    String token = createToken(config.clusterId(), 2, epoch);
    backup.awaitSaved(token, TIMEOUT);
    return token;
  }

  private List<String> listLostKeys(String listingName) throws IOException {
    return StrandedWritesTest.readLines(directory.resolve(listingName)).stream()
        .filter(line -> !line.required("effect").asString().equals("none"))
        .map(line -> line.required("key").asString())
        .toList();
  }

  private List<String> listFailedChecks(Duration limit, Fault faultBefore, Fault faultAfter)
      throws IOException {
    try (CatalogClient catalog = new CatalogClient(config)) {
      DrillReport report =
          Drill.runDrill(
              config,
              catalog,
              new FaultyCopyWriter(config, catalog, faultBefore, faultAfter),
              new DrillOptions(
                  inDoubtEpoch, scratch, limit, limit, null, FlaggedCutPolicy.REFUSE, "test"),
              _ -> {});
      assertThat(report.passed()).isFalse();
      return report.checks().stream()
          .filter(check -> check.result() == DrillReport.Result.FAILED)
          .map(DrillReport.CheckResult::name)
          .toList();
    }
  }

  private void editFirstShard(Path copy, BiConsumer<ByteBuffer, MutationWriter> keyEditor)
      throws IOException {
    try (StateStore store = StateStore.open(copy.resolve(getSourceName("database")), false)) {
      ByteWriter record = new ByteWriter();
      store.scanKeys(
          0,
          new byte[0],
          (key, _) -> {
            keyEditor.accept(key, new MutationWriter(record));
            return true;
          });
      store.getWriter().applyRecord(0, record.getArray(), 0, record.getSize());
      store.getWriter().flushStore();
    }
  }

  private WaitResult assertSavedAtOnce(String token) throws Exception {
    try (TokenWaiter waiter = new TokenWaiter(new CatalogClient(config), config.clusterId())) {
      WaitResult result = waiter.awaitToken(token, Duration.ZERO).get();
      assertThat(result.state()).as(result.detail()).isEqualTo(WaitResult.State.SAVED);
      return result;
    }
  }

  private void assertNotSaved(String token, Duration timeout, Reason expectedReason) {
    assertThatThrownBy(() -> backup.awaitSaved(token, timeout))
        .isInstanceOfSatisfying(
            NotSavedException.class,
            failure -> assertThat(failure.getReason()).isEqualTo(expectedReason));
  }

  private void awaitRefusal(SavedCutClient waitClient, UUID clusterId, String expectedCause)
      throws Exception {
    waitUntil(
        "the client reports: " + expectedCause,
        () -> {
          try {
            throw new AssertionError(
                "accepted " + waitClient.awaitSaved(createToken(clusterId, 1), SHORT_TIMEOUT));
          } catch (NotSavedException e) {
            return String.valueOf(e.getMessage()).contains(expectedCause);
          }
        });
  }

  private static SavedCutClient createWaitClient(UUID clusterId, ClusterConfig trusted)
      throws IOException {
    return new SavedCutClient(
        clusterId,
        trusted.standbys().stream().map(standby -> String.valueOf(standby.waitAddress())).toList(),
        new TlsDirectory(trusted.getTlsDirectory()).getTrustFile());
  }

  private String createToken(UUID clusterId, long epoch) {
    return createToken(clusterId, 1, epoch);
  }

  /** Returns a token that names only the start of the database's log. */
  private String createToken(UUID clusterId, int timeline, long epoch) {
    return new CausalToken(
            clusterId,
            timeline,
            new HybridTimestamp(epoch, 0, 0),
            /* isComplete= */ true,
            List.of(new WriteProof(getSourceName("database"), 0, 0, epoch, 0, 0, 0)))
        .encode();
  }

  private String exportToken() {
    return client.getCausalContext().exportToken();
  }

  private String getSourceName(String service) {
    return SampleData.findStandin(config, service).name();
  }

  private static void replaceText(Path file, String pattern, String replacement)
      throws IOException {
    String text = Files.readString(file);
    assertThat(text).containsPattern(pattern);
    Files.writeString(file, text.replaceFirst(pattern, replacement));
  }

  private Result runCommand(Object... arguments) {
    return CrosscutProcess.runInProcess(
        Stream.concat(Stream.of(arguments), Stream.of("--config=" + cluster.getConfigFile())));
  }
}
