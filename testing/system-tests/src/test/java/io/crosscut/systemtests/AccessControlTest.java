package io.crosscut.systemtests;

import static io.crosscut.systemtests.CrosscutProcess.waitUntil;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.admin.CatalogClient;
import io.crosscut.admin.StandbyClient;
import io.crosscut.admin.WatermarkReader;
import io.crosscut.admin.decision.DecisionClient;
import io.crosscut.admin.process.LocalNode;
import io.crosscut.platform.Platform;
import io.crosscut.platform.UsageException;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.protocol.audit.AuditLog;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.ConfigFiles;
import io.crosscut.protocol.epoch.TopologyClient;
import io.crosscut.protocol.frame.FrameSetId;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.message.CatalogProtocol.NodeReport;
import io.crosscut.protocol.message.CatalogProtocol.ReadFrames;
import io.crosscut.protocol.message.CatalogProtocol.ReadReport;
import io.crosscut.protocol.message.Watermark;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.protocol.topology.TopologyChange.RequestReseed;
import io.crosscut.protocol.transport.SystemEventLoop;
import io.crosscut.systemtests.CrosscutProcess.Result;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Runs commands with the keys of each role on real processes, and reads the audit log. */
class AccessControlTest extends ClusterTestBase {
  private static final String MONITOR = "dashboard";
  private static final String RESTORER = "alice";
  private static final String ADMINISTRATOR = "bob";
  private static final Duration TIMEOUT = Duration.ofMinutes(3);

  private final Instant startTime = Instant.now();
  private long savedEpoch;
  private SourceHistory source;

  @BeforeAll
  void startCluster(@TempDir Path temporaryDirectory) throws Exception {
    createCluster(temporaryDirectory, SampleData.PLAN);
    for (Map.Entry<String, String> key :
        Map.of(MONITOR, "monitor", RESTORER, "restore", ADMINISTRATOR, "admin").entrySet()) {
      CrosscutProcess.runInProcess(
              appendConfig(
                  new Object[] {"certificates", "issue"},
                  "--operator=" + key.getKey(),
                  "--role=" + key.getValue()))
          .requireSuccess();
      ConfigFiles.write(new SystemDisk(), getConfigFile(key.getKey()), getConfig(key.getKey()));
    }
    startNodesAndConnect(
        cluster.listNodes().stream().filter(node -> node.instance() == 0).toList());
    client.getDatabase().put("row", new byte[1]).join();
    awaitEarlierWrites();
    savedEpoch = catalog.getStatus().savedEpoch();
    source = catalog.getTopology().findSource(1, "database-0").orElseThrow();
  }

  @Test
  @Order(1)
  void aMonitorReadsTheStateAndLeavesNoEntry() {
    String token = client.getCausalContext().exportToken();
    runAs(MONITOR, "wait", "--timeout=3m", "--token=" + token).requireSuccess();
    runAs(MONITOR, "status").requireSuccess();
    runAs(MONITOR, "cuts", "list").requireSuccess();
    runAs(MONITOR, "cuts", "show", savedEpoch).requireSuccess();
    runAs(MONITOR, "topology", "show", "--timeout=3m").requireSuccess();

    assertThat(listEvents()).isEmpty();
  }

  @Test
  @Order(2)
  void aCommandNamesBothRolesBeforeItChangesAnything() throws Exception {
    Path outputDirectory = directory.resolve("refused");
    Result restore =
        new CrosscutProcess(
                List.of("env", "CROSSCUT_OPERATOR=" + MONITOR),
                directory,
                appendConfig(new Object[] {"restore", "--cut=latest", "--output", outputDirectory})
                    .toArray())
            .awaitResult();
    assertThat(restore.exitCode()).isEqualTo(2);
    assertThat(restore.errorOutput())
        .contains(
            "the key of operator 'dashboard' has the role 'monitor', and 'crosscut restore' needs"
                + " the role 'restore'");

    for (String command :
        List.of(
            "cuts hold 1",
            "cuts release 1",
            "acknowledge",
            "reseed --source=database-0",
            "restore --source=database-0 --output=" + outputDirectory,
            "promote --output=" + outputDirectory,
            "recover --without=standby-0",
            "topology apply",
            "retention lower 1h",
            "archive detach")) {
      Result result = runAs(RESTORER, (Object[]) command.split(" "));
      assertThat(result.errorOutput()).contains("has the role 'restore'", "needs the role 'admin'");
      assertThat(result.exitCode()).isEqualTo(2);
    }
    assertThat(outputDirectory).doesNotExist();
  }

  /** The client library has no check of its own. */
  @Test
  @Order(3)
  void theNodesRefuseWhatTheCertificateDoesNotPermit() throws Exception {
    SequenceId sequence = source.getCurrentSequence();
    try (CatalogClient monitor = new CatalogClient(getConfig(MONITOR));
        DecisionClient restorer = new DecisionClient(getConfig(RESTORER))) {
      assertThatThrownBy(
              () ->
                  monitor
                      .getDeltaReader()
                      .readFrames(
                          new ReadFrames(sequence, savedEpoch, FrameSetId.forRecords(1, 1), 0, 1)))
          .isInstanceOf(UsageException.class)
          .hasMessageContainingAll("role 'monitor'", "ReadFrames needs the role 'restore'");
      assertThatThrownBy(() -> restorer.holdCut(savedEpoch))
          .isInstanceOf(UsageException.class)
          .hasMessageContainingAll("role 'restore'", "PlaceHold needs the role 'admin'");
    }
    assertThatThrownBy(
            () ->
                TopologyClient.commitChange(
                    getConfig(RESTORER),
                    TIMEOUT,
                    _ -> Optional.of(RequestReseed.fromHistory(source))))
        .isInstanceOf(UsageException.class)
        .hasMessageContaining("RequestReseed needs the role 'admin'");

    awaitEvents(
        "dashboard monitor denied refused: ReadFrames",
        "alice restore denied refused: PlaceHold",
        "alice restore denied refused: RequestReseed");
    assertThat(catalog.getTopology().findSource(1, source.getName())).contains(source);
  }

  @Test
  @Order(4)
  void aMonitorCannotDeclareACutAsSaved() throws Exception {
    long unsavedEpoch = savedEpoch + 1_000_000;
    Watermark forged = new Watermark(1, IntervalSet.ofRange(1, unsavedEpoch), null);
    ClusterConfig config = getConfig(MONITOR);
    try (SystemEventLoop loop = new SystemEventLoop()) {
      Platform platform = loop.createOperatorPlatform(config);
      WatermarkReader reader =
          CompletableFuture.supplyAsync(() -> new WatermarkReader(platform, config), loop).join();
      for (StandbyClient node : reader.getNodes()) {
        waitUntil(
            node.getName() + " has answered",
            () ->
                node.sendQuery(new ReadReport(forged, 0, 0, false, 0), NodeReport.class, TIMEOUT)
                    .handle((_, failure) -> failure == null)
                    .join());
      }
    }

    CrosscutProcess.awaitSavedCut(catalog, catalog.getStatus().savedEpoch() + 5);
    assertThat(catalog.getStatus().savedEpoch()).isLessThan(unsavedEpoch);
  }

  @Test
  @Order(5)
  void restoresAndDecisionsAreRecordedUnderTheirKeys() throws Exception {
    Result restore =
        runAs(RESTORER, "restore", "--cut", savedEpoch, "--output", directory.resolve("restored"));
    restore.requireSuccess();
    // The check of the loss window depends on the load, and the digest shows a complete restore.
    Result drill = runAs(RESTORER, "drill", "--scratch", directory);
    assertThat(drill.output()).as(drill.errorOutput()).containsPattern("\"digest\" ?: \"\\w{64}");
    CrosscutProcess follower =
        new CrosscutProcess(
            directory,
            "follow",
            "--output",
            directory.resolve("warm"),
            "--config",
            getConfigFile(RESTORER));
    try {
      waitUntil(
          "status lists the follower's lease", () -> !catalog.getStatus().followers().isEmpty());
    } finally {
      follower.getHandle().destroy();
      follower.awaitResult();
    }
    runAs(ADMINISTRATOR, "cuts", "hold", savedEpoch, "--label=year end").requireSuccess();
    runAs(ADMINISTRATOR, "cuts", "release", savedEpoch).requireSuccess();
    try (DecisionClient decisions = new DecisionClient(getConfig(ADMINISTRATOR))) {
      decisions.acknowledgeBreaks(savedEpoch);
    }
    runAs(ADMINISTRATOR, "reseed", "--source=database-0", "--timeout=3m").requireSuccess();

    // A decision whose leader fails before its result is known stays "requested".
    awaitEvents(
        "alice restore restore accepted: cut " + savedEpoch + " into ",
        "alice restore drill accepted: cut ",
        "alice restore follow accepted: into ",
        "bob admin hold accepted: cut " + savedEpoch + ", label: year end",
        "bob admin release accepted: cut " + savedEpoch,
        "bob admin acknowledge accepted: breaks and alerts up to cut " + savedEpoch,
        "bob admin reseed ");
    assertThat(runAs(MONITOR, "audit", "--operator", ADMINISTRATOR).parseJson().required("events"))
        .isNotEmpty()
        .allSatisfy(
            event -> {
              assertThat(event.required("operator").asString()).isEqualTo(ADMINISTRATOR);
              assertThat(Instant.parse(event.required("time").asString()))
                  .isBetween(startTime, Instant.now());
            });
    assertThat(runAs(MONITOR, "audit", "--since", Instant.now()).parseJson().required("events"))
        .isEmpty();
  }

  @Test
  @Order(6)
  void theLogSurvivesAPromotionAndAllButOneStandby() throws Exception {
    cluster.killNodes(cluster.listNodes().stream().filter(LocalNode::isInPrimaryRegion).toList());
    long finalEpoch =
        runAs(
                ADMINISTRATOR,
                "promote",
                "--no-start",
                "--timeout=3m",
                "--output",
                directory.resolve("promoted"))
            .parseJson()
            .required("epoch")
            .asLong();
    awaitEvents(
        "bob admin fence accepted: timelines below 2",
        "bob admin promote accepted: cut " + finalEpoch + " to timeline 2, in ");
    List<LocalNode> survivor = listNodesNamed("standby-0");
    Path file =
        cluster.getConfig().getStandby("standby-0").dataDirectory().resolve(AuditLog.FILE_NAME);
    cluster.killNodes(survivor);
    Files.delete(file);
    cluster.startNodes(survivor);
    waitUntil(
        "standby-0 has stored the log again",
        () ->
            Files.exists(file)
                && Stream.of("year end", "database-0", "to timeline 2")
                    .allMatch(new String(Files.readAllBytes(file), ISO_8859_1)::contains));

    cluster.killNodes(listNodesNamed("standby-0", "standby-1", "standby-2"));
    cluster.startNodes(survivor);
    waitUntil("standby-0 answers", () -> runAs(MONITOR, "audit").exitCode() == 0);
    runAs(RESTORER, "restore", "--cut", savedEpoch, "--output", directory.resolve("last-standby"))
        .requireSuccess();

    awaitEvents("bob admin hold ", "bob admin reseed ", "bob admin promote ");
    assertThat(listEvents())
        .anyMatch(
            event -> event.startsWith("alice restore restore") && event.endsWith("/last-standby"));
    Result text =
        CrosscutProcess.runInProcess(Stream.of("audit", "--config", getConfigFile(MONITOR)));
    assertThat(text.requireSuccess().output()).containsPattern("bob +admin +hold +\\w+ +cut ");
    assertThat(text.errorOutput()).contains("standby-1", "standby-2");
  }

  private ClusterConfig getConfig(String operator) {
    return cluster.getConfig().withOperator(operator);
  }

  private Path getConfigFile(String operator) {
    return directory.resolve(operator + ".toml");
  }

  private Result runAs(String operator, Object... arguments) {
    return CrosscutProcess.runInProcess(
        Stream.concat(
            Stream.of(arguments), Stream.of("--json", "--config", getConfigFile(operator))));
  }

  /** Returns each event as "OPERATOR ROLE ACTION RESULT: DETAIL". */
  private List<String> listEvents() {
    JsonNode events = runAs(MONITOR, "audit").parseJson().required("events");
    return events
        .valueStream()
        .map(
            event ->
                "%s %s %s %s: %s"
                    .formatted(
                        Stream.of("operator", "role", "action", "result", "detail")
                            .map(field -> event.required(field).asString())
                            .toArray()))
        .toList();
  }

  private void awaitEvents(String... prefixes) throws Exception {
    for (String prefix : prefixes) {
      waitUntil(
          "the audit log has: " + prefix,
          () -> listEvents().stream().anyMatch(event -> event.startsWith(prefix)));
    }
  }
}
