package io.crosscut.systemtests;

import static io.crosscut.systemtests.CrosscutProcess.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.admin.CatalogClient;
import io.crosscut.admin.SavedHistory;
import io.crosscut.admin.process.ProcessInspector;
import io.crosscut.platform.Address;
import io.crosscut.platform.codec.Json;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.ConfigFiles;
import io.crosscut.standinclient.FailoverClient;
import io.crosscut.systemtests.CrosscutProcess.Result;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * Follows docs/guides/rebuild.md, docs/guides/failover.md and docs/guides/rewind.md on nine hosts
 * under load, and checks production against the clients' record after each procedure.
 */
final class RunbookRun {
  private static final List<String> PRIMARY_HOSTS = List.of("10.9.0.11", "10.9.0.12", "10.9.0.13");
  private static final List<String> STANDBY_HOSTS = List.of("10.9.0.21", "10.9.0.22", "10.9.0.23");
  private static final List<String> FAILOVER_HOSTS = List.of("10.9.0.31", "10.9.0.32", "10.9.0.33");
  private static final String OBJECT_HOST = PRIMARY_HOSTS.getLast();
  private static final String OBJECT_SOURCE = "objects-0";
  private static final String LOST_STANDBY_HOST = STANDBY_HOSTS.getLast();

  /** The failback hosts start only after the failover, and no agent has a spare. */
  private static final String NODE_UNITS = "^crosscut-(coordinator|standin|agent|standby)@";

  /** A kill follows the start of one of these tasks, so that it reaches that step at any load. */
  private static final List<String> HOST_TASKS = List.of("Prepare", "ApplyFinalCut", "Complete");

  private static final int MAX_KILL_DELAY_MS = 300;

  private final Path directory;
  private final Path configFile;
  private final NamespaceHosts hosts;
  private final PaymentRecord payments = new PaymentRecord();
  private final Random random = new Random();

  private RunbookRun(Path directory) {
    this.directory = directory;
    configFile = directory.resolve("operator/crosscut.toml");
    hosts = new NamespaceHosts(directory);
  }

  /** Exits explicitly, because the clients' threads would outlive a failure. */
  public static void main(String[] arguments) {
    try {
      RunbookRun run = new RunbookRun(Path.of(arguments[0]));
      run.installCluster();
      run.rebuildLostHost();
      run.failOver();
      run.failBack();
      run.rewindHosts();
    } catch (Exception | AssertionError e) {
      e.printStackTrace();
      System.exit(1);
    }
    System.exit(0);
  }

  private void installCluster() throws Exception {
    hosts.callFunction("create_network");
    CrosscutProcess.runInProcess(
            Stream.of(
                "init",
                "--dir=" + configFile.getParent(),
                "--shards=2",
                "--topic=" + PaymentRecord.TOPIC + "=1",
                "--object-partitions=1",
                "--coordinators=" + String.join(",", PRIMARY_HOSTS),
                "--standbys=" + String.join(",", STANDBY_HOSTS),
                "--database-hosts=" + String.join(",", PRIMARY_HOSTS.subList(0, 2)),
                "--queue-hosts=" + PRIMARY_HOSTS.get(1),
                "--object-hosts=" + OBJECT_HOST,
                "--failover-hosts=" + String.join(",", FAILOVER_HOSTS),
                "--failback-hosts=" + String.join(",", PRIMARY_HOSTS)))
        .requireSuccess();
    hosts.callForEach(
        Stream.of(PRIMARY_HOSTS, STANDBY_HOSTS, FAILOVER_HOSTS).flatMap(List::stream).toList(),
        "install_host");
    hosts.startHosts(STANDBY_HOSTS, NODE_UNITS);
    hosts.startHosts(PRIMARY_HOSTS, NODE_UNITS);
    hosts.startHosts(FAILOVER_HOSTS, NamespaceHosts.HOST_UNIT);
    payments.startLoad(
        FailoverClient.connect(
            ConfigFiles.read(configFile).clusterId(),
            runCommand("config", "seeds")
                .parseJson()
                .valueStream()
                .map(seed -> Address.parse(seed.asString()).toSocketAddress())
                .toList(),
            Duration.ofMinutes(3)));
  }

  private void rebuildLostHost() throws Exception {
    printStep("losing the host of " + OBJECT_SOURCE);
    long savedEpoch = awaitSavedPayments(1);
    cutOffStandbys(List.of(OBJECT_HOST), 1);
    hosts.callFunction("kill_host", OBJECT_HOST);
    new SystemDisk().deleteRecursively(directory.resolve(OBJECT_HOST).resolve("data"));
    Path key = Path.of("tls", "operator.admin.pem");
    Files.copy(
        configFile.resolveSibling(key), hosts.getConfigFile(OBJECT_HOST).resolveSibling(key));

    hosts.callFunction("boot_host", OBJECT_HOST);
    hosts.callFunction(
        "run_on_host",
        OBJECT_HOST,
        CrosscutProcess.LAUNCHER,
        "restore",
        "--config=" + hosts.getConfigFile(OBJECT_HOST),
        "--source=" + OBJECT_SOURCE,
        "--timeout=3m",
        "--output=" + directory.resolve("rebuild"));
    hosts.callFunction("start_units", OBJECT_HOST, NODE_UNITS);
    awaitSavedPayments(1);

    payments.pauseLoad();
    Path dependentsFile = directory.resolve("dependents.jsonl");
    runCommand("dependents", "--source", OBJECT_SOURCE, "--output", dependentsFile)
        .requireSuccess();
    Set<String> repairedKeys = payments.repairReceipts();
    assertThat(repairedKeys)
        .as("the rows that have lost their receipt")
        .isNotEmpty()
        .isSubsetOf(PaymentLoad.readListedKeys(dependentsFile))
        .doesNotContainAnyElementsOf(payments.listKeysThrough(1, savedEpoch));
    assertThat(payments.removeLostPayments()).isEmpty();
    payments.resumeLoad();
    awaitSavedPayments(1);
    runCommand("acknowledge").requireSuccess();
  }

  private void failOver() throws Exception {
    printStep("losing the primary region and a standby");
    awaitSavedPayments(1);
    cutOffStandbys(PRIMARY_HOSTS, 1);
    hosts.callForEach(PRIMARY_HOSTS, "kill_host");
    hosts.callFunction("kill_host", LOST_STANDBY_HOST);

    long finalEpoch = promoteWithRandomKills(FAILOVER_HOSTS).required("epoch").asLong();
    awaitSavedPayments(2);

    payments.pauseLoad();
    Set<String> savedKeys = payments.listKeysThrough(1, finalEpoch);
    assertThat(payments.removeLostPayments())
        .isNotEmpty()
        .doesNotContainAnyElementsOf(savedKeys)
        .isSubsetOf(listStrandedMessages(finalEpoch));
    payments.resumeLoad();
  }

  private Set<String> listStrandedMessages(long finalEpoch) throws IOException {
    Path mergedDirectory = directory.resolve("stranded");
    List<Object> merge = new ArrayList<>(List.of("stranded", "--output", mergedDirectory));
    for (String host : PRIMARY_HOSTS) {
      Path outputDirectory = directory.resolve("stranded-" + host);
      var _ =
          CrosscutProcess.runInProcess(
              Stream.of(
                  "stranded",
                  "--config",
                  hosts.getConfigFile(host),
                  "--cut",
                  finalEpoch,
                  "--output",
                  outputDirectory));
      merge.add("--merge=" + outputDirectory);
    }
    runCommand(merge.toArray()).requireSuccess();
    return readPublishedKeys(mergedDirectory.resolve("writes.jsonl"));
  }

  private void failBack() throws Exception {
    printStep("failing back");
    hosts.startHosts(List.of(LOST_STANDBY_HOST), NODE_UNITS);
    hosts.startHosts(PRIMARY_HOSTS, NamespaceHosts.HOST_UNIT);

    JsonNode report =
        promoteWithRandomKills(PRIMARY_HOSTS, "--planned", "--to=primary", "--from-timeline=2");
    assertThat(report.required("sealed").asBoolean()).isTrue();
    awaitSavedPayments(3);

    payments.pauseLoad();
    assertThat(payments.removeLostPayments()).isEmpty();
    payments.resumeLoad();
    waitUntil(
        "the nodes of timeline 2 have stopped",
        () ->
            FAILOVER_HOSTS.stream()
                .flatMap(
                    host -> CrosscutProcess.listProcessesUsing(directory.resolve(host)).stream())
                .flatMap(process -> ProcessInspector.readArguments(process).stream())
                .noneMatch(argument -> argument.contains("/timeline-2/")));
  }

  /** The hosts that run production also serve the earlier cut. */
  private void rewindHosts() throws Exception {
    printStep("returning to an earlier cut");
    long epoch = awaitSavedPayments(3);
    awaitSavedPayments(3);
    String droppedToken = payments.getNewestToken();
    Path droppedFile = directory.resolve("dropped.jsonl");

    JsonNode report =
        promoteWithRandomKills(
            PRIMARY_HOSTS,
            "--planned",
            "--to=primary",
            "--from-timeline=3",
            "--cut=" + epoch,
            "--dropped-writes=" + droppedFile);
    assertThat(report.required("epoch").asLong()).isEqualTo(epoch);
    awaitSavedPayments(4);

    payments.pauseLoad();
    Set<String> keptKeys = payments.listKeysThrough(3, epoch);
    Set<String> laterKeys = payments.listKeysThrough(3, Long.MAX_VALUE);
    laterKeys.removeAll(payments.listKeysThrough(3, epoch + 1));
    assertThat(payments.removeLostPayments())
        .containsAll(laterKeys)
        .doesNotContainAnyElementsOf(keptKeys)
        .isSubsetOf(readPublishedKeys(droppedFile));
    assertThat(runCommand("wait", "--token=" + droppedToken).exitCode()).isEqualTo(3);
    runCommand("wait", "--timeout=3m", "--token=" + payments.getNewestToken()).requireSuccess();
  }

  private static Set<String> readPublishedKeys(Path listFile) throws IOException {
    return Files.readAllLines(listFile).stream()
        .map(Json.MAPPER::readTree)
        .filter(line -> line.required("operation").asString().equals("publish"))
        .map(line -> line.required("key").asString())
        .collect(Collectors.toSet());
  }

  /** Lets {@code sourceHosts} acknowledge payments that no standby receives. */
  private void cutOffStandbys(List<String> sourceHosts, int timeline) throws Exception {
    for (String standbyHost : STANDBY_HOSTS) {
      hosts.callForEach(sourceHosts, "run_on_host", "ip", "route", "add", "blackhole", standbyHost);
    }
    awaitFurtherPayments(timeline);
  }

  private void awaitFurtherPayments(int timeline) throws Exception {
    long earlierCount = payments.countAcknowledged(timeline);
    waitUntil(
        "timeline " + timeline + " has acknowledged further payments",
        () -> payments.countAcknowledged(timeline) > earlierCount + 50);
  }

  /** Waits until a cut of {@code timeline} has further payments, and returns the newest cut. */
  private long awaitSavedPayments(int timeline) throws Exception {
    ClusterConfig config = ConfigFiles.read(configFile);
    try (CatalogClient catalog = new CatalogClient(config)) {
      waitUntil(
          "timeline " + timeline + " has a cut", () -> findNewestEpoch(catalog, timeline) > 0);
      awaitFurtherPayments(timeline);
      long epoch = payments.findNewestEpoch(timeline);
      waitUntil("cut " + epoch + " is saved", () -> findNewestEpoch(catalog, timeline) > epoch);
      return findNewestEpoch(catalog, timeline);
    }
  }

  private static long findNewestEpoch(CatalogClient catalog, int timeline) {
    try {
      return SavedHistory.readFrom(catalog).findNewestEpoch(timeline);
    } catch (IOException _) {
      // The standbys are starting.
      return 0;
    }
  }

  /** Kills the command and one target host or its process, and then lets the command finish. */
  private JsonNode promoteWithRandomKills(List<String> targetHosts, String... options)
      throws Exception {
    Object[] arguments =
        Stream.concat(
                Stream.of(
                    "promote",
                    "--host-timeout=3m",
                    "--timeout=3m",
                    "--json",
                    "--config=" + configFile),
                Stream.of(options))
            .toArray();
    for (String task : HOST_TASKS) {
      String victim = targetHosts.get(random.nextInt(targetHosts.size()));
      boolean killsMachine = random.nextBoolean();
      int hostDelayMs = random.nextInt(MAX_KILL_DELAY_MS);
      int commandDelayMs = random.nextInt(MAX_KILL_DELAY_MS);
      printStep(
          "killing the %s of %s %d ms after its task %s, and promote %d ms later"
              .formatted(
                  killsMachine ? "machine" : "process", victim, hostDelayMs, task, commandDelayMs));
      long earlierCount = hosts.countStartedTasks(victim, task);
      CrosscutProcess command = new CrosscutProcess(directory, arguments);
      // The command ends first if an earlier one has already passed that step.
      while (command.getHandle().isAlive()
          && hosts.countStartedTasks(victim, task) == earlierCount) {
        Thread.sleep(10);
      }
      Thread.sleep(hostDelayMs);
      if (killsMachine) {
        hosts.callFunction("kill_host", victim);
        hosts.startHosts(List.of(victim), NamespaceHosts.HOST_UNIT);
      } else {
        hosts.restartHostProcess(victim);
      }
      Thread.sleep(commandDelayMs);
      command.getHandle().destroyForcibly();
      printStep("promote has exited: " + command.awaitResult());
    }
    return CrosscutProcess.runCommand(directory, arguments).parseJson();
  }

  private Result runCommand(Object... arguments) {
    return CrosscutProcess.runInProcess(
        Stream.concat(Stream.of(arguments), Stream.of("--json", "--config", configFile)));
  }

  private static void printStep(String description) {
    System.out.println(Instant.now() + " " + description);
  }
}
