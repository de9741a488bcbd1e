package io.crosscut.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

class ProductionClassesTest {
  @TempDir Path directory;

  /** The rig is on the class path of these nodes, so only the code keeps them from loading it. */
  @Test
  void nodesLoadNoClassOfTheTestRig() throws Exception {
    Path clusterDirectory = directory.resolve("cluster");
    JsonNode processes;
    try {
      processes =
          new CrosscutProcess(
                  List.of(
                      "env",
                      "CROSSCUT_JAVA_OPTIONS=-Djava.io.tmpdir="
                          + directory
                          + " -Xlog:class+load:file="
                          + directory.resolve("classes-%p.log")),
                  directory,
                  "local",
                  "up",
                  "--json",
                  "--dir",
                  clusterDirectory,
                  "--workload",
                  SmallWorkload.writeFile(directory, 1, ""))
              .awaitResult()
              .parseJson();
    } finally {
      CrosscutProcess.runCommand(directory, "local", "down", "--dir", clusterDirectory);
    }

    assertThat(processes.findValuesAsString("role"))
        .contains("coordinator", "agent", "standby", "standin", "link");
    for (JsonNode process : processes) {
      List<String> rigClasses =
          Files.readAllLines(directory.resolve("classes-" + process.path("pid") + ".log")).stream()
              .filter(
                  line -> line.matches(".* io\\.crosscut\\.(bench|simulation|historycheck)\\..*"))
              .toList();
      assertThat(rigClasses.isEmpty())
          .as(
              "%s loads no class of the rig, unlike the link emulator: %s",
              process.path("name"), rigClasses)
          .isEqualTo(!process.path("role").asString().equals("link"));
    }
  }
}
