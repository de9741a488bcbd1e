package io.crosscut.systemtests;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.admin.process.ClusterReadiness;
import io.crosscut.admin.process.LocalNode;
import io.crosscut.bench.local.ClusterPlan;
import io.crosscut.bench.local.LocalCluster;
import io.crosscut.bench.local.Workspace;
import io.crosscut.bench.workload.Workload;
import io.crosscut.bench.workload.check.Checker;
import io.crosscut.bench.workload.check.RestoredCut;
import io.crosscut.bench.workload.check.RestoredCutReader;
import io.crosscut.bench.workload.check.ViolationType;
import io.crosscut.bench.workload.generator.LoadGenerator;
import io.crosscut.connector.restore.SourceWriter;
import io.crosscut.platform.Role;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.standin.ServiceDirectories;
import io.crosscut.standin.StandinConfig;
import io.crosscut.standin.StandinRestoreTarget;
import java.io.IOException;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Shows that the checker finds what a backup without a common cut gets wrong. The system properties
 * {@code copies.workload}, {@code copies.scale} and {@code copies.poll_interval_ms} select another
 * experiment; see journal/separate-copies.md.
 */
@Timeout(value = 10, unit = MINUTES)
class SeparateCopiesTest {
  private static final Duration POLL_INTERVAL =
      Duration.ofMillis(Long.getLong("copies.poll_interval_ms", 1));

  private final Workload workload =
      Workload.read(
              Path.of(System.getProperty("copies.workload", "src/test/resources/narrow-link.toml")))
          .scale(Double.parseDouble(System.getProperty("copies.scale", "1")));
  private final ClusterPlan plan = ClusterPlan.fromWorkload(workload, null);
  private final List<SeparateCopy> copies = new ArrayList<>();

  @TempDir Path directory;

  @AfterEach
  void closeCopies() throws IOException {
    for (SeparateCopy copy : copies) {
      copy.close();
    }
  }

  @Test
  void referencesDangleAfterRegionLoss() throws Exception {
    Checker.RestoredCutResult result = copyAndCheck(true);
    assertThat(result.getDanglingReferenceCount()).isPositive();
    assertThat(result.lostWriteCount()).isPositive();
    assertThat(result.violations().getCounts().keySet())
        .as("each service is consistent by itself")
        .isSubsetOf(
            ViolationType.DANGLING_REFERENCE,
            ViolationType.MISSING_PREDECESSOR,
            ViolationType.OFFSET_BEYOND_EFFECTS,
            ViolationType.PARTIAL_TRANSFER);
  }

  @Test
  void copiesThatCaughtUpPassEveryCheck() throws Exception {
    Checker.RestoredCutResult result = copyAndCheck(false);
    assertThat(result.violations().getExamples()).isEmpty();
    assertThat(result.lostWriteCount()).isZero();
    assertThat(result.checked().dependencies()).isPositive();
  }

  private Checker.RestoredCutResult copyAndCheck(boolean losesRegion) throws Exception {
    LoadGenerator generator;
    try (Workspace primary = CrosscutProcess.createWorkspace(directory.resolve("primary"));
        Workspace standby = CrosscutProcess.createWorkspace(directory.resolve("standby"))) {
      generator = runLoad(primary.createCluster(plan, true), losesRegion);
      LocalCluster restored = standby.createCluster(plan, false);
      restoreCopies(restored.getConfig());
      ClusterReadiness.startAndAwait(restored);

      long readStartNanos = System.nanoTime();
      RestoredCut cut =
          RestoredCutReader.readCut(
              generator.getHistory(), 1, ServiceDirectories.fromConfig(restored.getConfig()), true);
      long checkStartNanos = System.nanoTime();
      Checker.RestoredCutResult result =
          new Checker(workload, generator.getHistory())
              .checkRestoredCut(cut, null, generator.getEndNanos());
      System.out.printf(
          "%s%nviolations %s; %d writes lost over %.0f ms; read %d records of %d bytes in %.1f s;"
              + " checked in %.1f s%n",
          generator.getReport(),
          result.violations().getCounts(),
          result.lostWriteCount(),
          result.lossMs(),
          result.recordCount(),
          result.payloadBytes(),
          (checkStartNanos - readStartNanos) / 1e9,
          (System.nanoTime() - checkStartNanos) / 1e9);
      return result;
    }
  }

  /**
   * Runs the stand-ins and the link of {@code cluster}, with separate copies instead of its backup
   * nodes.
   */
  private LoadGenerator runLoad(LocalCluster cluster, boolean losesRegion) throws Exception {
    ClusterConfig config = cluster.getConfig();
    List<LocalNode> nodes =
        Stream.concat(
                cluster.listNodes(Role.STANDIN).stream(), cluster.listNodes(Role.LINK).stream())
            .toList();
    ClusterReadiness.startAndAwait(cluster, nodes);
    try (ServerSocket listener = new ServerSocket();
        LoadGenerator generator =
            LoadGenerator.createWithHistory(workload, ServiceDirectories.fromConfig(config))) {
      listener.bind(config.standbys().getFirst().address().toSocketAddress());

      for (StandinConfig standin : config.listSources(StandinConfig.class)) {
        copies.add(
            new SeparateCopy(
                config,
                standin.name(),
                listener,
                POLL_INTERVAL,
                directory.resolve(standin.name() + ".lz4")));
      }
      generator.prepare();
      generator.start();
      generator.awaitEnd();
      if (losesRegion) {
        for (SeparateCopy copy : copies) {
          copy.loseSender();
        }
        cluster.killNodes(cluster.listNodes(Role.STANDIN));
      } else {
        assertThat(generator.drainInstances(Duration.ofMinutes(2))).isTrue();
        copies.forEach(SeparateCopy::stopAtEndOfLog);
      }
      return generator;
    }
  }

  private void restoreCopies(ClusterConfig config) throws Exception {
    try (StandinRestoreTarget target =
            new StandinRestoreTarget(
                new SystemDisk(),
                config
                    .listSources(StandinConfig.class)
                    .getFirst()
                    .dataDirectory()
                    .resolveSibling("."),
                true);
        ExecutorService threads = Executors.newCachedThreadPool()) {
      List<Callable<Void>> tasks = new ArrayList<>();
      for (int index = 0; index < copies.size(); index++) {
        SeparateCopy copy = copies.get(index);
        SourceWriter writer =
            target.openSource(
                config.listSources(StandinConfig.class).get(index).toSourceTopology());
        tasks.add(
            () -> {
              copy.restoreTo(writer);
              return null;
            });
      }
      for (Future<Void> task : threads.invokeAll(tasks)) {
        task.get();
      }
      target.completeRestore(config);
    }
  }
}
