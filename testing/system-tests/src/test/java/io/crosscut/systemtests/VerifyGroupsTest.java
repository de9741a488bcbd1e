package io.crosscut.systemtests;

import static io.crosscut.systemtests.CrosscutProcess.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.admin.process.ClusterReadiness;
import io.crosscut.protocol.epoch.TopologyClient;
import io.crosscut.systemtests.CrosscutProcess.Result;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code verify} after a source has left a replica group that still has some of its cuts. */
class VerifyGroupsTest extends ClusterTestBase {
  private static final String SOURCE = "objects-0";

  @TempDir private static Path temporaryDirectory;

  @Test
  void refusesAConfigurationWithoutTheGroupOfARetainedCut() throws Exception {
    createCluster(temporaryDirectory, SampleData.PLAN);
    startNodesAndConnect(
        cluster.listNodes().stream().filter(node -> node.instance() == 0).toList());
    Path oneGroupConfig =
        Files.copy(cluster.getConfigFile(), cluster.getConfigFile().resolveSibling("old.toml"));
    ClusterReadiness.startAndAwait(cluster, cluster.addGroup());
    moveSource(2);
    moveSource(1);

    Result refusal = runVerify(oneGroupConfig);

    assertThat(refusal.exitCode()).isEqualTo(2);
    assertThat(refusal.errorOutput()).contains(SOURCE, "no standby of replica group 2");
    runVerify(cluster.getConfigFile()).requireSuccess();
  }

  private void moveSource(int group) throws Exception {
    cluster.setGroup(SOURCE, group);
    TopologyClient.applyConfig(cluster.getConfig(), Duration.ofMinutes(2));
    waitUntil(
        "group " + group + " has saved a cut of the source",
        () -> {
          long savedEpoch = catalog.readWatermark().watermark().epoch();
          return catalog
                  .getTopology()
                  .findSource(1, SOURCE)
                  .orElseThrow()
                  .placement()
                  .getGroupAt(savedEpoch)
              == group;
        });
  }

  private static Result runVerify(Path configFile) {
    return CrosscutProcess.runInProcess(Stream.of("verify", "--config=" + configFile));
  }
}
