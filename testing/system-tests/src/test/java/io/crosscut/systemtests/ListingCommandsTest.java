package io.crosscut.systemtests;

import static io.crosscut.systemtests.CrosscutProcess.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.admin.process.ClusterReadiness;
import io.crosscut.admin.process.LocalNode;
import io.crosscut.platform.Role;
import io.crosscut.systemtests.CrosscutProcess.Result;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** The reports of {@code cuts list} and {@code status} while the backup changes or is down. */
class ListingCommandsTest extends OperatorTestBase {
  private static final int HOLD_COUNT = 8;
  private static final int FLOOR_CHANGE_COUNT = 100;

  /** Each hold adds a read to the listing, and so time in which the floor can move. */
  @Test
  void listsEveryCutThatItCallsRestorable() throws Exception {
    startCluster();
    waitUntil(
        "the cuts are held",
        () -> {
          runCommand("cuts", "hold", "latest").requireSuccess();
          return runCommand("cuts", "list").parseJson().required("holds").size() == HOLD_COUNT;
        });
    editConfig(tree -> tree.put("retention_s", 0.5));
    runCommand("retention", "lower", "500ms").requireSuccess();

    Set<Long> floorEpochs = new HashSet<>();
    while (floorEpochs.size() < FLOOR_CHANGE_COUNT) {
      Result result = runCommand("cuts", "list", "--limit=10000");
      assertThat(result.errorOutput())
          .as("listing while the floor moves")
          .doesNotContain("has expired", "no intact copy");
      JsonNode listing = result.parseJson();
      assertThat(listing.required("cuts").valueStream().map(cut -> cut.required("epoch").asLong()))
          .as("listing while the floor moves")
          .isEqualTo(
              listing
                  .required("restorable")
                  .valueStream()
                  .flatMapToLong(
                      range ->
                          LongStream.rangeClosed(
                              range.required("first").asLong(), range.required("last").asLong()))
                  .boxed()
                  .toList());
      floorEpochs.add(listing.required("floor_epoch").asLong());
    }
  }

  @Test
  void watchPrintsAJsonLineWhileNoStandbyAnswers() throws Exception {
    createCluster(Map.of(), 100);

    CrosscutProcess watch =
        startProcess("status", "--watch", "--json", "--config", cluster.getConfigFile());
    waitUntil(
        "a report is printed, or two reads have failed",
        () ->
            !watch.readOutput().isEmpty()
                || watch
                        .readErrorOutput()
                        .lines()
                        .filter(line -> line.contains("no standby"))
                        .count()
                    >= 2);

    assertThat(watch.readOutput())
        .as("JSON lines while no standby answers")
        .startsWith("{\"state\":\"unknown\"");
  }

  @Test
  void statusIsNotHealthyWithADeadStandin() throws Exception {
    startCluster();
    cluster.killNodes(listNodesNamed(SOURCE));
    Thread.sleep(Duration.ofSeconds(3));
    Set<String> states = new HashSet<>();
    for (int count = 0; count < 20 && !states.contains("healthy"); count++) {
      states.add(runCommand("status").parseJson().required("state").asString());
    }

    assertThat(states).as("state with a dead stand-in").doesNotContain("healthy");
    awaitFailedProcesses("[{\"kind\":\"service\",\"name\":\"database-0\"}]");
    startStoppedNodes();
    awaitFailedProcesses("[]");
  }

  @Test
  void statusIsNotHealthyAfterEitherProcessOfAnAgentHasEnded() throws Exception {
    startCluster();
    List<LocalNode> processes = cluster.listNodes(Role.AGENT);
    for (LocalNode process : processes.reversed()) {
      Path heartbeatFile =
          cluster.getConfig().getControlDirectory().resolve(AGENT + ".heartbeat.spare");
      Files.deleteIfExists(heartbeatFile);
      ClusterReadiness.startAndAwait(cluster, processes);
      waitUntil(
          "the spare has sent 40 heartbeats",
          () ->
              heartbeatFile.toFile().length() >= Long.BYTES
                  && ByteBuffer.wrap(Files.readAllBytes(heartbeatFile)).getLong() >= 40);
      awaitFailedProcesses("[]");

      cluster.killNodes(List.of(process));

      awaitFailedProcesses("[{\"kind\":\"spare\",\"name\":\"agent-database-0\"}]");
      assertThat(runCommand("status").parseJson().required("state").asString())
          .isNotEqualTo("healthy");
    }
  }

  private void awaitFailedProcesses(String expectedJson) throws Exception {
    waitUntil(
        "failed_processes is " + expectedJson,
        () ->
            runCommand("status")
                .parseJson()
                .required("failed_processes")
                .toString()
                .equals(expectedJson));
  }
}
