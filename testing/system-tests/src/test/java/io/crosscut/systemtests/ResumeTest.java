package io.crosscut.systemtests;

import static io.crosscut.systemtests.CrosscutProcess.waitUntil;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.admin.process.ClusterReadiness;
import io.crosscut.admin.process.Signal;
import io.crosscut.bench.local.LocalCluster;
import io.crosscut.bench.local.Workspace;
import io.crosscut.platform.Role;
import io.crosscut.platform.codec.Json;
import io.crosscut.standin.ServiceDirectories;
import io.crosscut.standinclient.StandinClient;
import io.crosscut.systemtests.CrosscutProcess.Result;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Kills and pauses {@code restore} and {@code follow} while one standby is paused. */
@Timeout(value = 10, unit = MINUTES)
class ResumeTest {
  private final SampleData data = new SampleData();
  private final List<ProcessHandle> processes = new ArrayList<>();

  @TempDir private Path directory;

  @Test
  void interruptedCopiesEqualUninterruptedRestores() throws Exception {
    try (Workspace workspace = CrosscutProcess.createWorkspace(directory.resolve("cluster"))) {
      LocalCluster cluster = workspace.createCluster(SampleData.PLAN, true);
      ClusterReadiness.startAndAwait(cluster);
      CrosscutProcess killedFollower = followRound(cluster, 0);
      assertRefusal(startCommand(cluster, "follow", "warm"), "is in use");
      assertRefusal(startCommand(cluster, "restore", "warm", "--cut=latest"), "crosscut follow");
      killProcess(killedFollower);
      cluster.sendSignal(cluster.listNodes(Role.STANDBY).subList(0, 1), Signal.STOP);

      CrosscutProcess killedRestore = startCommand(cluster, "restore", "resumed", "--cut=latest");
      while (!Files.exists(directory.resolve("resumed", "restore.state"))) {
        assertThat(killedRestore.getHandle().isAlive()).isTrue();
        Thread.sleep(1);
      }
      killProcess(killedRestore);
      assertThat(directory.resolve("resumed", "crosscut.toml")).doesNotExist();
      assertRefusal(startCommand(cluster, "restore", "resumed", "--cut=1"), "another cut");
      Signal.STOP.sendTo(followRound(cluster, 1).getHandle());

      JsonNode resumed =
          startCommand(cluster, "restore", "resumed", "--cut=latest").awaitResult().parseJson();
      assertThat(resumed.required("resumed").asBoolean()).isTrue();
      assertThat(compareWithRestore(cluster, "resumed", resumed).required("digest"))
          .isEqualTo(resumed.required("digest"));
      assertThat(dumpCopy("resumed")).contains("0/blob").doesNotContain("1/blob");

      JsonNode promotion =
          startCommand(cluster, "promote", "warm", "--no-start").awaitResult().parseJson();
      compareWithRestore(cluster, "warm", promotion);
      assertThat(dumpCopy("warm")).hasLineCount(data.countElements());
    } finally {
      processes.forEach(ProcessHandle::destroyForcibly);
    }
  }

  /**
   * Starts a follower, writes data, and returns when the follower has durably applied that data.
   */
  private CrosscutProcess followRound(LocalCluster cluster, int round) throws Exception {
    CrosscutProcess follower = startCommand(cluster, "follow", "warm", "--interval=1ms");
    try (StandinClient client =
        new StandinClient(ServiceDirectories.fromConfig(cluster.getConfig()))) {
      data.writeRound(client, round);
      long epoch = client.getCausalContext().getTimestamp().epoch();
      waitUntil(
          "the follower reports cut " + epoch,
          () ->
              follower
                  .readOutput()
                  .lines()
                  .filter(line -> line.endsWith("}"))
                  .anyMatch(
                      line -> Json.MAPPER.readTree(line).required("epoch").asLong() >= epoch));
    }
    return follower;
  }

  /** Restores the cut of {@code report} anew, compares the dumps, and returns the new report. */
  private JsonNode compareWithRestore(LocalCluster cluster, String copyName, JsonNode report)
      throws Exception {
    String referenceName = copyName + "-reference";
    JsonNode reference =
        startCommand(cluster, "restore", referenceName, "--cut=" + report.required("epoch"))
            .awaitResult()
            .parseJson();
    assertThat(dumpCopy(copyName)).isEqualTo(dumpCopy(referenceName));
    return reference;
  }

  private String dumpCopy(String copyName) throws Exception {
    return CrosscutProcess.runDump(directory, directory.resolve(copyName));
  }

  private static void killProcess(CrosscutProcess process) throws Exception {
    process.getHandle().destroyForcibly();
    assertThat(process.awaitResult().exitCode()).isEqualTo(137);
  }

  private static void assertRefusal(CrosscutProcess process, String expectedText) throws Exception {
    Result result = process.awaitResult();
    assertThat(result.errorOutput()).contains(expectedText);
    assertThat(result.exitCode()).isEqualTo(2);
  }

  private CrosscutProcess startCommand(
      LocalCluster cluster, String command, String copyName, String... options) throws IOException {
    List<Object> arguments =
        new ArrayList<>(
            List.of(
                command,
                "--json",
                "--config",
                cluster.getConfigFile(),
                "--output",
                directory.resolve(copyName)));
    arguments.addAll(List.of(options));
    CrosscutProcess process = new CrosscutProcess(directory, arguments.toArray());
    processes.add(process.getHandle());
    return process;
  }
}
