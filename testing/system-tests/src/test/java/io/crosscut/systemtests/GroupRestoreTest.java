package io.crosscut.systemtests;

import static io.crosscut.systemtests.CrosscutProcess.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.admin.CatalogClient;
import io.crosscut.admin.process.ClusterReadiness;
import io.crosscut.admin.process.LocalNode;
import io.crosscut.bench.local.LocalCluster;
import io.crosscut.bench.local.Workspace;
import io.crosscut.platform.Role;
import io.crosscut.protocol.epoch.TopologyClient;
import io.crosscut.standin.DataDump;
import io.crosscut.standin.ServiceDirectories;
import io.crosscut.standinclient.StandinClient;
import io.crosscut.systemtests.CrosscutProcess.Result;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Restores, follows, verifies and promotes a backup in which a source moves to an added group. */
@Timeout(value = 15, unit = MINUTES)
class GroupRestoreTest {
  private static final String MOVED_SOURCE = "objects-0";

  private final SampleData data = new SampleData();
  @TempDir private Path directory;
  private LocalCluster cluster;

  @Test
  void commandsReadFromEveryGroup() throws Exception {
    try (Workspace workspace = CrosscutProcess.createWorkspace(directory.resolve("cluster"))) {
      cluster = workspace.createCluster(SampleData.PLAN, true);
      ClusterReadiness.startAndAwait(
          cluster, cluster.listNodes().stream().filter(node -> node.instance() == 0).toList());
      Path oldConfig =
          Files.copy(cluster.getConfigFile(), cluster.getConfigFile().resolveSibling("old.toml"));
      Path warmCopy = directory.resolve("warm");
      CrosscutProcess follower =
          new CrosscutProcess(
              directory,
              "follow",
              "--config",
              cluster.getConfigFile(),
              "--output",
              warmCopy,
              "--interval=1ms");
      try {
        long earlyEpoch = writeAndSaveRound(0);
        String earlyDigest = restoreCut(earlyEpoch, "before-move");
        moveSourceToNewGroup();
        long lateEpoch = writeAndSaveRound(1);
        waitUntil(
            "the follower has read from the added group",
            () ->
                Pattern.compile("At cut (\\d+):")
                    .matcher(follower.readOutput())
                    .results()
                    .anyMatch(match -> Long.parseLong(match.group(1)) >= lateEpoch));
        assertThat(runCommand("verify").parseJson().required("nodes")).hasSize(6);
        for (String command : List.of("verify", "promote --output=" + warmCopy)) {
          Result refusal = runWithConfig(oldConfig, command.split(" ", 2));
          assertThat(refusal.errorOutput()).contains("no standby of replica group 2");
          assertThat(refusal.exitCode()).isEqualTo(2);
        }

        List<LocalNode> standbys = cluster.listNodes(Role.STANDBY);
        cluster.killNodes(
            cluster.listNodes().stream().filter(LocalNode::isInPrimaryRegion).toList());
        cluster.killNodes(List.of(standbys.getFirst(), standbys.getLast()));
        assertThat(restoreCut(earlyEpoch, "after-move")).isEqualTo(earlyDigest);
        long finalEpoch =
            runCommand("promote", "--no-start", "--output=" + warmCopy)
                .parseJson()
                .required("epoch")
                .asLong();
        String finalDigest = restoreCut(finalEpoch, "cold");
        assertThat(dumpCopy("warm")).isEqualTo(dumpCopy("cold")).hasLineCount(data.countElements());

        // The last catalog node cannot become the leader, so no lease is granted.
        cluster.killNodes(List.of(standbys.get(1)));
        assertThat(runCommand("cuts", "hold", "latest").exitCode()).isEqualTo(1);
        assertThat(restoreCut(finalEpoch, "without-leader")).isEqualTo(finalDigest);
      } finally {
        follower.getHandle().destroyForcibly();
      }
    }
  }

  private void moveSourceToNewGroup() throws Exception {
    ClusterReadiness.startAndAwait(cluster, cluster.addGroup());
    cluster.setGroup(MOVED_SOURCE, 2);
    TopologyClient.applyConfig(cluster.getConfig(), Duration.ofMinutes(2));
    try (CatalogClient catalog = new CatalogClient(cluster.getConfig())) {
      waitUntil(
          "the move has finished",
          () ->
              catalog
                      .getTopology()
                      .findSource(1, MOVED_SOURCE)
                      .orElseThrow()
                      .placement()
                      .getGroupAt(catalog.readWatermark().watermark().epoch())
                  == 2);
    }
  }

  private long writeAndSaveRound(int round) {
    try (StandinClient client =
        new StandinClient(ServiceDirectories.fromConfig(cluster.getConfig()))) {
      data.writeRound(client, round);
      // The confirmed cut can precede the token's epoch, which may not be saved yet.
      return runCommand(
              "wait", "--token=" + client.getCausalContext().exportToken(), "--timeout=3m")
          .parseJson()
          .required("epoch")
          .asLong();
    }
  }

  /** Returns the digest. */
  private String restoreCut(long epoch, String copyName) {
    return runCommand(
            "restore", "--read-back", "--cut=" + epoch, "--output=" + directory.resolve(copyName))
        .parseJson()
        .required("digest")
        .asString();
  }

  private String dumpCopy(String copyName) throws IOException {
    ByteArrayOutputStream lines = new ByteArrayOutputStream();
    DataDump.writeJsonLines(directory.resolve(copyName), lines);
    return lines.toString(UTF_8);
  }

  private Result runCommand(String... arguments) {
    return runWithConfig(cluster.getConfigFile(), arguments);
  }

  private static Result runWithConfig(Path configFile, String... arguments) {
    return CrosscutProcess.runInProcess(
        Stream.concat(Stream.of(arguments), Stream.of("--json", "--config=" + configFile)));
  }
}
