package io.crosscut.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.admin.process.ClusterReadiness;
import io.crosscut.bench.local.LocalCluster;
import io.crosscut.platform.Role;
import io.crosscut.systemtests.CrosscutProcess.Result;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/**
 * Runs {@code stranded} after a failover, as docs/guides/failover.md describes under "Reconcile".
 */
class ReconciliationTest extends OperatorTestBase {
  @Test
  void diskFromBeforeTheReportedEndOfTheLogGivesAnIncompleteList() throws Exception {
    startCluster();
    writeAndSaveRow("saved");
    // Without coordinators, no marker follows the next write.
    cluster.killNodes(cluster.listNodes(Role.COORDINATOR));
    cluster.stopNodes(listNodesNamed(SOURCE));
    Path oldDisk = directory.resolve("old-disk");
    TestFiles.copyDirectory(listNodesNamed(SOURCE).getFirst().dataDirectory(), oldDisk);
    ClusterReadiness.startAndAwait(cluster, listNodesNamed(SOURCE));
    writeRow("stranded", new byte[1]);
    // No command shows when the standbys have the log's end, which the agent sends every 100 ms.
    Thread.sleep(Duration.ofSeconds(3));
    LocalCluster oldPrimary = cluster;
    failOver("promoted");
    cluster = oldPrimary;
    runCommand("stranded", "--output", directory.resolve("intact")).requireSuccess();
    assertThat(readKeys("intact")).containsExactly("stranded");

    editConfig(tree -> tree.withObject("/standin/0").put("data_directory", oldDisk.toString()));

    assertThat(runCommand("stranded", "--output", directory.resolve("old")).exitCode())
        .as("exit code for a disk that lacks a reported write")
        .isNotZero();
  }

  @Test
  void printedCutListsTheWritesOfATimelineWithoutASavedCut() throws Exception {
    startCluster();
    writeAndSaveRow("saved");
    failOver("second-timeline");
    ClusterReadiness.startAndAwait(cluster, listNodesNamed(SOURCE));
    writeRow("stranded", new byte[1]);
    LocalCluster oldPrimary = cluster;
    long finalEpoch = failOver("third-timeline", "--accept-timeline-loss");
    cluster = oldPrimary;

    Result result =
        runCommand("stranded", "--cut", finalEpoch, "--output", directory.resolve("host"));

    assertThat(readKeys("host"))
        .as("writes listed with the cut that promote printed")
        .containsExactly("stranded");
    // Without the standbys, this disk looks like a copy from before a timeline's first cut.
    assertThat(result.exitCode()).as("exit code without the standbys").isOne();
    runCommand(
            "stranded",
            "--merge",
            directory.resolve("host"),
            "--output",
            directory.resolve("merged"))
        .requireSuccess();
  }

  @Test
  void outputMayBeTheRootOfAnEmptyFileSystem() throws IOException {
    createCluster(Map.of(), 100);
    Path mountPoint = Files.createDirectories(directory.resolve("mount/lost+found")).getParent();

    Result result = runCommand("stranded", "--cut=1", "--output", mountPoint);

    assertThat(mountPoint.resolve("summary.json"))
        .as("summary on an empty ext4 file system; %s", result)
        .exists();
  }

  @Test
  void outputThatIsADanglingLinkIsRefusedByName() throws IOException {
    createCluster(Map.of(), 100);
    Path link = Files.createSymbolicLink(directory.resolve("link"), directory.resolve("absent"));

    Result result = runCommand("stranded", "--cut=1", "--output", link);

    assertThat(result.exitCode()).isEqualTo(2);
    assertThat(result.errorOutput()).contains(link + " is a symbolic link to an absent target");
  }

  @Test
  void outputAfterALinkIsPrintedAsTheDirectoryThatWasWritten() throws Exception {
    createCluster(Map.of(), 100);
    Path target = Files.createDirectories(directory.resolve("disk/target")).toRealPath();
    Path link = Files.createSymbolicLink(directory.resolve("link"), target);

    Result result =
        startProcess(
                "stranded",
                "--config",
                cluster.getConfigFile(),
                "--cut=1",
                "--output",
                link.resolve("../beside"))
            .awaitResult();

    assertThat(target.resolveSibling("beside/summary.json")).exists();
    assertThat(result.output()).contains("It is in " + target.resolveSibling("beside"));
  }

  private List<String> readKeys(String outputName) throws IOException {
    return StrandedWritesTest.formatFields(
        StrandedWritesTest.readLines(directory.resolve(outputName)), "/key");
  }
}
