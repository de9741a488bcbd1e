package io.crosscut.systemtests;

import static io.crosscut.systemtests.CrosscutProcess.listProcessesUsing;
import static io.crosscut.systemtests.CrosscutProcess.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.admin.CatalogClient;
import io.crosscut.admin.ClusterStatus;
import io.crosscut.admin.process.Launcher;
import io.crosscut.admin.process.Signal;
import io.crosscut.bench.link.LinkClient;
import io.crosscut.bench.link.LinkRequest;
import io.crosscut.bench.local.ClusterPlan;
import io.crosscut.bench.local.LocalCluster;
import io.crosscut.bench.local.TcpSockets;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.ConfigFiles;
import io.crosscut.standin.StandinConfig;
import io.crosscut.systemtests.CrosscutProcess.Result;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

class LocalClusterTest {
  @TempDir Path scratchDirectory;
  private Path directory;

  @BeforeEach
  void chooseDirectory() {
    directory = scratchDirectory.resolve("a cluster; $(x)");
  }

  @AfterEach
  void stopCluster() throws Exception {
    runCommand("local", "down", "--dir", directory);
  }

  @Test
  void clusterRunsLoadStopsAndResumes() throws Exception {
    Path workloadFile = SmallWorkload.writeFile(scratchDirectory, 2, "");
    Result up =
        runCommand("local", "up", "--dir", directory, "--workload", workloadFile).requireSuccess();
    assertThat(up.errorOutput()).isEmpty();
    List<Long> pids = listProcessesUsing(directory).stream().map(ProcessHandle::pid).toList();
    JsonNode processes = runCommand("local", "ps", "--dir", directory, "--json").parseJson();
    Set<Long> replacedPids = CrosscutProcess.listReplacedAgentPids(directory);
    List<JsonNode> remainingProcesses =
        processes
            .valueStream()
            .filter(process -> !replacedPids.contains(process.path("pid").asLong()))
            .toList();
    assertThat(
            remainingProcesses.stream()
                .collect(
                    Collectors.groupingBy(
                        process -> process.path("role").asString(), Collectors.counting())))
        .isEqualTo(
            Map.of(
                "coordinator",
                3L,
                "standby",
                3L,
                "standin",
                3L,
                "agent",
                6L - replacedPids.size(),
                "link",
                1L));
    assertThat(pids.stream().filter(pid -> !replacedPids.contains(pid)))
        .containsExactlyInAnyOrderElementsOf(
            remainingProcesses.stream().map(process -> process.path("pid").asLong()).toList());
    waitUntil(
        "every node and spare is listed with its own HTTP address",
        () ->
            runCommand("local", "ps", "--dir", directory, "--json")
                    .parseJson()
                    .valueStream()
                    .map(process -> process.path("http_address"))
                    .filter(JsonNode::isString)
                    .distinct()
                    .count()
                == 15 - CrosscutProcess.listReplacedAgentPids(directory).size());

    JsonNode load =
        runCommand("load", "--config", getConfigFile(), "--workload", workloadFile, "--json")
            .parseJson();
    assertThat(load.at("/chains/0/finished").asLong()).isBetween(59L, 61L);
    long epochBeforeStop = readSavedEpoch();

    Path controlDirectory = ConfigFiles.read(getConfigFile()).getControlDirectory();
    assertThat(controlDirectory).isNotEmptyDirectory();
    Signal.STOP.sendTo(listProcessesUsing(directory).getFirst());
    runCommand("local", "down", "--dir", directory).requireSuccess();
    assertThat(listProcessesUsing(directory)).isEmpty();
    assertThat(controlDirectory).doesNotExist();

    runCommand("local", "up", "--dir", directory).requireSuccess();
    assertThat(readSavedEpoch()).isGreaterThan(epochBeforeStop);
  }

  @Test
  void noTrafficBetweenTheRegionsBypassesTheLink() throws Exception {
    JsonNode processes = runCommand("local", "up", "--dir", directory, "--json").parseJson();
    ClusterConfig config = ConfigFiles.read(getConfigFile());
    List<Integer> standbyPorts =
        config.standbys().stream().map(standby -> standby.address().port()).toList();
    List<Integer> linkPorts =
        config.standbys().stream().map(standby -> standby.getAddressFromPrimary().port()).toList();
    List<Integer> primaryPorts =
        Stream.concat(
                config.coordinators().stream().map(node -> node.address().port()),
                config.listSources(StandinConfig.class).stream().map(node -> node.address().port()))
            .toList();
    for (JsonNode process : processes) {
      Set<Integer> remotePorts = TcpSockets.listRemotePorts(process.path("pid").asLong());
      String role = process.path("role").asString();
      if (role.equals("standby")) {
        assertThat(remotePorts)
            .as("peers of %s", process)
            .isNotEmpty()
            .doesNotContainAnyElementsOf(primaryPorts);
      } else if (!role.equals("link")) {
        assertThat(remotePorts)
            .as("peers of %s", process)
            .doesNotContainAnyElementsOf(standbyPorts);
      }
      if (role.equals("agent") && !process.path("spare").asBoolean()) {
        assertThat(remotePorts).as("peers of %s", process).containsAnyElementsOf(linkPorts);
      }
    }

    try (LinkClient link = new LinkClient(config.link().controlAddress());
        CatalogClient catalog = new CatalogClient(config)) {
      link.sendRequest(LinkRequest.TAKE_DOWN);
      // A cluster that has just started may be stale already, with delivered bytes still unsaved.
      Thread.sleep(Duration.ofSeconds(2));
      waitUntil(
          "the delivered bytes are saved",
          () -> catalog.getStatus().state() == ClusterStatus.State.STALE);
      long frozenEpoch = catalog.getStatus().savedEpoch();
      assertThat(catalog.awaitSavedEpochAbove(frozenEpoch, Duration.ofSeconds(3)))
          .isEqualTo(frozenEpoch);
      link.sendRequest(LinkRequest.BRING_UP);
      waitUntil("saving resumes", () -> catalog.getStatus().savedEpoch() > frozenEpoch + 30);
    }
  }

  @Test
  void nodeThatCannotStartFailsTheCommandWithItsErrorAndLeavesNoProcess() throws Exception {
    try (Launcher launcher = new Launcher(Launcher.Lifetime.ATTACHED);
        LocalCluster cluster =
            LocalCluster.create(directory, ClusterPlan.createDefault(), false, launcher)) {
      Files.writeString(
          Files.createDirectories(
                  cluster.getConfig().getSource("queue-0", StandinConfig.class).dataDirectory())
              .resolve("notes.txt"),
          "unrelated");
    }
    Result up = runCommand("local", "up", "--dir", directory);
    assertThat(up.exitCode()).isEqualTo(1);
    assertThat(up.errorOutput()).contains("queue-0 exited", "contains unrelated files");
    assertThat(listProcessesUsing(directory)).isEmpty();
  }

  @Test
  void failureOfTheBackupLeavesTheServicesRunning() throws Exception {
    try (Launcher launcher = new Launcher(Launcher.Lifetime.ATTACHED);
        LocalCluster cluster =
            LocalCluster.create(directory, ClusterPlan.createDefault(), true, launcher)) {
      Files.createFile(
          Files.createDirectories(cluster.getConfig().getStandby("standby-0").dataDirectory())
              .resolve("unrelated"));
    }
    Result up = runCommand("local", "up", "--dir", directory);
    assertThat(up.exitCode()).isEqualTo(1);
    assertThat(
            runCommand("local", "ps", "--dir", directory, "--json")
                .parseJson()
                .findValuesAsString("name"))
        .contains("database-0", "queue-0", "objects-0");
    assertThat(up.errorOutput()).contains("standby-0 exited", "keep running");
  }

  private Path getConfigFile() {
    return LocalCluster.getConfigFile(directory);
  }

  private long readSavedEpoch() throws Exception {
    return runCommand("status", "--config", getConfigFile(), "--json")
        .parseJson()
        .path("saved_epoch")
        .asLong();
  }

  private Result runCommand(Object... arguments) throws IOException, InterruptedException {
    return CrosscutProcess.runCommand(scratchDirectory, arguments);
  }
}
