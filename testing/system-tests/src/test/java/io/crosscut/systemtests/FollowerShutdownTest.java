package io.crosscut.systemtests;

import static io.crosscut.systemtests.CrosscutProcess.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.admin.CatalogClient;
import io.crosscut.admin.process.Signal;
import org.junit.jupiter.api.Test;

class FollowerShutdownTest extends OperatorTestBase {
  @Test
  void statusOmitsAFollowerAfterSigterm() throws Exception {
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
        "the follower has a lease",
        () -> !runCommand("cuts", "list").parseJson().required("leases").isEmpty());
    long reportCount = follower.readOutput().lines().count();
    waitUntil(
        "the follower has printed two further reports",
        () -> follower.readOutput().lines().count() >= reportCount + 2);

    Signal.TERM.sendTo(follower.getHandle());

    assertThat(follower.awaitResult().exitCode()).isEqualTo(143);
    assertThat(runCommand("cuts", "list").parseJson().required("leases")).isEmpty();
    try (CatalogClient reader = new CatalogClient(cluster.getConfig())) {
      long epoch = reader.readWatermark().watermark().epoch();
      waitUntil(
          "the cuts of 6 s are saved",
          () -> reader.readWatermark().watermark().epoch() >= epoch + 60);
      assertThat(reader.getStatus().laggingFollowers()).isEmpty();
    }
  }
}
