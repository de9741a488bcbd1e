package io.crosscut.systemtests;

import static io.crosscut.systemtests.CrosscutProcess.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.admin.process.LocalNode;
import io.crosscut.systemtests.CrosscutProcess.Result;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A standby of group 2 returns with the last intact copy of cuts that a promotion has dropped. */
class DroppedGroupCutsTest extends ClusterTestBase {
  @BeforeAll
  void startCluster(@TempDir Path temporaryDirectory) throws Exception {
    createCluster(temporaryDirectory, SampleData.PLAN);
    var _ = cluster.addGroup();
    cluster.setGroup(SampleData.findStandin(cluster.getConfig(), "database").name(), 2);
    startNodesAndConnect(
        cluster.listNodes().stream().filter(node -> node.instance() == 0).toList());
  }

  @Test
  void returningStandbyRestoresADroppedCutWithTheOtherGroup() throws Exception {
    byte[] value = new byte[20_000];
    new Random(1).nextBytes(value);
    client.getDatabase().put("early-row", new byte[1]).join();
    awaitEarlierWrites();
    client.getDatabase().put("dropped-row", value).join();
    client.getObjectStore().put("dropped-receipt", new byte[1]).join();
    awaitEarlierWrites();
    long droppedEpoch = catalog.getStatus().savedEpoch();
    String standbyNames = "standby-0,standby-1,standby-5";
    waitUntil(
        "standby-5 has cut " + droppedEpoch,
        () ->
            runCommand(
                        "restore",
                        "--dry-run",
                        "--from=" + standbyNames,
                        "--cut=" + droppedEpoch,
                        "--output=" + directory.resolve("unused"))
                    .exitCode()
                == 0);
    String expectedDump = restoreAndDump("expected", droppedEpoch, standbyNames);
    cluster.killNodes(cluster.listNodes().stream().filter(LocalNode::isInPrimaryRegion).toList());
    cluster.killNodes(listNodesNamed("standby-5"));
    for (LocalNode standby : listNodesNamed("standby-3", "standby-4")) {
      waitUntil(standby.name() + " has the row", () -> DamageTest.damageValue(standby, value));
    }
    assertThat(runCommand("verify").exitCode()).isEqualTo(1);
    waitUntil("the cut is lost", () -> catalog.getStatus().restorable().lastEpoch() < droppedEpoch);
    runCommand(
            "promote",
            "--no-start",
            "--output=" + directory.resolve("promoted"),
            "--accept-loss-after=" + catalog.getStatus().restorable().lastEpoch())
        .requireSuccess();

    cluster.startNodes(listNodesNamed("standby-5"));

    waitUntil(
        "status names the dropped cuts",
        () -> runCommand("status").output().contains("standby-5 keeps the announced cuts"));
    assertThat(restoreAndDump("restored", droppedEpoch, standbyNames))
        .isEqualTo(expectedDump)
        .contains("dropped-row", "dropped-receipt");
    Result refusal =
        runCommand("restore", "--cut", droppedEpoch, "--output", directory.resolve("refused"));
    assertThat(refusal.exitCode()).as("restore without --from; %s", refusal).isEqualTo(2);
  }

  private String restoreAndDump(String copyName, long epoch, String standbyNames) throws Exception {
    Path outputDirectory = directory.resolve(copyName);
    runCommand("restore", "--from", standbyNames, "--cut", epoch, "--output", outputDirectory)
        .requireSuccess();
    return CrosscutProcess.runCommand(directory, "dump", "--data", outputDirectory).output();
  }

  private Result runCommand(Object... arguments) {
    return CrosscutProcess.runInProcess(appendConfig(arguments));
  }
}
