package io.crosscut.systemtests;

import static io.crosscut.systemtests.CrosscutProcess.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.admin.process.ClusterReadiness;
import io.crosscut.admin.process.LocalNode;
import io.crosscut.admin.process.Signal;
import io.crosscut.platform.Role;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.standin.ServiceDirectories;
import io.crosscut.standin.StandinConfig;
import io.crosscut.standinclient.StandinClient;
import io.crosscut.systemtests.CrosscutProcess.Result;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Moves, deletes and damages the directories of the database's host, on real processes. */
class SourceHostTest extends ClusterTestBase {
  private final SystemDisk disk = new SystemDisk();
  private Path controlDirectory;
  private StandinConfig database;
  private List<LocalNode> agents;

  @BeforeAll
  void startCluster(@TempDir Path temporaryDirectory) throws Exception {
    createCluster(temporaryDirectory, SampleData.PLAN);
    controlDirectory = directory.resolve("control");
    startNodesAndConnect(cluster.listNodes());
    database = SampleData.findStandin(cluster.getConfig(), "database");
    agents = listNodesNamed(cluster.getConfig().findAgentOf(database.name()).orElseThrow().name());
  }

  @Test
  @Order(1)
  void backsUpServicesThatRestartWithAnotherControlDirectory() throws Exception {
    Files.writeString(
        cluster.getConfigFile(),
        "control_directory = \"%s\"\n%s"
            .formatted(controlDirectory, Files.readString(cluster.getConfigFile())));
    restartServices();

    assertRowIsSaved("after the move");
  }

  @Test
  @Order(2)
  void spareReplacesAHungAgentAfterTheControlDirectoryWasDeleted() throws Exception {
    cluster.killNodes(cluster.listNodes(Role.AGENT));
    ClusterReadiness.startAndAwait(cluster);
    deleteControlDirectory();
    restartServices();
    assertRowIsSaved("after the deletion");
    LocalNode active = agents.stream().filter(node -> !cluster.isSpare(node)).findFirst().get();
    ProcessHandle process = cluster.findProcess(active).orElseThrow();
    cluster.sendSignal(List.of(active), Signal.STOP);

    waitUntil("the spare has killed the hung agent", () -> cluster.findProcess(active).isEmpty());
    assertThat(process.isAlive()).isFalse();
    assertRowIsSaved("after the takeover");
  }

  @Test
  @Order(3)
  void serviceAndBackupRecoverFromADamagedJournalAfterAReboot() throws Exception {
    cluster.killNodes(cluster.listNodes(Role.AGENT));
    cluster.killNodes(cluster.listNodes(Role.STANDIN));
    deleteControlDirectory();
    Path journal = agents.getFirst().dataDirectory().resolve("markers");
    for (String name : disk.listNames(journal)) {
      byte[] content = Files.readAllBytes(journal.resolve(name));
      for (int offset = 0; name.endsWith(".log") && offset < content.length; offset += 50) {
        content[offset] ^= (byte) 0xff;
      }
      Files.write(journal.resolve(name), content);
    }
    restartServices();

    assertRowIsSaved("after the damage");
    assertThat(catalog.readRestorableCuts().breaks()).isEmpty();
  }

  @Test
  @Order(4)
  void emptyDiskServesNothingUntilTheOperatorAcceptsTheLoss() throws Exception {
    client.getDatabase().put(0, "lost", new byte[1]).join();
    assertRowIsSaved("before the loss");
    cluster.killNodes(listNodesNamed(database.name()));
    disk.deleteRecursively(database.dataDirectory());
    restartServices();
    waitUntil(
        "the break is committed",
        () -> {
          cluster.startNodes(agents);
          return !catalog.readRestorableCuts().breaks().isEmpty();
        });

    try (StandinClient other =
        new StandinClient(
            ServiceDirectories.fromConfig(cluster.getConfig()), Duration.ofSeconds(2))) {
      assertThatThrownBy(other.getDatabase().get(0, "lost")::join)
          .hasMessageContaining("crosscut reseed");
      assertThatThrownBy(other.getDatabase().put(0, "new", new byte[1])::join)
          .hasMessageContaining("crosscut reseed");
    }
    Result refusal = runCommand("reseed", "--timeout=3m", "--source", database.name());
    assertThat(refusal.exitCode()).isEqualTo(2);
    assertThat(refusal.errorOutput()).contains("is empty", "crosscut restore --source");
    runCommand("reseed", "--accept-empty", "--source", database.name()).requireSuccess();
    assertRowIsSaved("after the reseeding");
    assertThat(client.getDatabase().get(0, "lost").join()).isEmpty();
  }

  /** Restarts the agents that exit meanwhile, as a supervisor would. */
  private void assertRowIsSaved(String key) throws Exception {
    cluster.startNodes(cluster.listNodes(Role.AGENT));
    client.getDatabase().put(0, key, new byte[1]).join();
    long epoch = client.getCausalContext().getTimestamp().epoch();
    waitUntil(
        "cut " + epoch + " is saved",
        () -> {
          cluster.startNodes(cluster.listNodes(Role.AGENT));
          return catalog.awaitSavedEpochAbove(epoch, Duration.ofMillis(100)) > epoch;
        });
    Path outputDirectory = workspace.createRestoreDirectory();
    runCommand("restore", "--accept-flagged", "--cut", "latest", "--output", outputDirectory)
        .requireSuccess();
    assertThat(CrosscutProcess.runDump(directory, outputDirectory)).contains(key);
  }

  private void restartServices() throws Exception {
    cluster.killNodes(cluster.listNodes(Role.STANDIN));
    cluster.startNodes(cluster.listNodes(Role.STANDIN));
  }

  /** A deletion of the files one by one would race with the agents' heartbeats. */
  private void deleteControlDirectory() throws IOException {
    disk.deleteRecursively(Files.move(controlDirectory, directory.resolve("deleted")));
  }

  private Result runCommand(Object... arguments) {
    return CrosscutProcess.runInProcess(appendConfig(arguments));
  }
}
