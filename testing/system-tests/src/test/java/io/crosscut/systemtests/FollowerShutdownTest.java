package io.crosscut.systemtests;

import static io.crosscut.systemtests.CrosscutProcess.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.admin.CatalogClient;
import io.crosscut.admin.ClusterStatus.FollowerStatus;
import io.crosscut.admin.ClusterStatus.State;
import io.crosscut.admin.process.Signal;
import io.crosscut.platform.OutputPaths;
import io.crosscut.platform.Role;
import org.junit.jupiter.api.Test;

class FollowerShutdownTest extends OperatorTestBase {
  @Test
  void stoppedFollowerDegradesTheStatusUntilItIsRemoved() throws Exception {
    startCluster();
    CrosscutProcess follower =
        startProcess(
            "follow",
            "--json",
            "--interval",
            "1s",
            "--config",
            cluster.getConfigFile(),
            "--output",
            directory.resolve("warm"));
    waitUntil(
        "status lists the follower",
        () -> !runCommand("status").parseJson().required("followers").isEmpty());

    Signal.TERM.sendTo(follower.getHandle());

    assertThat(follower.awaitResult().exitCode()).isEqualTo(143);
    assertThat(runCommand("cuts", "list").parseJson().required("leases")).isEmpty();
    cluster.killNodes(cluster.listNodes(Role.STANDBY));
    startStoppedNodes();
    String location = OutputPaths.describeLocation(directory.resolve("warm"));
    try (CatalogClient reader = new CatalogClient(cluster.getConfig())) {
      waitUntil("the follower lags", () -> !reader.getStatus().listLaggingFollowers().isEmpty());
      assertThat(reader.getStatus().followers())
          .extracting(FollowerStatus::location)
          .containsExactly(location);
      waitUntil("the state is degraded", () -> reader.getStatus().state() == State.DEGRADED);
      waitUntil(
          "status names the source that shares the standbys' host",
          () -> reader.getStatus().link().sourcesInStandbyRegion().contains(SOURCE));

      assertThat(runCommand("unfollow", "other:/warm").exitCode()).isEqualTo(2);
      runCommand("unfollow", location).requireSuccess();

      waitUntil("the state is healthy", () -> reader.getStatus().state() == State.HEALTHY);
      assertThat(reader.getStatus().followers()).isEmpty();
    }
  }
}
