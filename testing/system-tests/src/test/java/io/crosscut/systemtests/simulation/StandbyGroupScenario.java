package io.crosscut.systemtests.simulation;

import io.crosscut.admin.WatermarkReader;
import io.crosscut.platform.Platform;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.message.CatalogProtocol.AcceptAbsence;
import io.crosscut.protocol.message.CatalogProtocol.NodeReport;
import io.crosscut.protocol.message.Retention;
import io.crosscut.protocol.message.Watermark;
import io.crosscut.protocol.topology.Topology;
import io.crosscut.simulation.ConfigTrees;
import io.crosscut.simulation.SimulatedClusters;
import io.crosscut.simulation.SimulatedProcess;
import io.crosscut.simulation.Simulation;
import io.crosscut.standby.Standby;
import io.crosscut.standby.store.FrameStore;
import io.crosscut.standby.store.NodeState;
import io.crosscut.standby.store.ReserveDisk;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Three standbys without a primary region and a checker, for directories outside the fault model.
 */
abstract class StandbyGroupScenario {
  static final Duration SETTLING_DURATION = Duration.ofSeconds(8);

  static final ReserveDisk.Options RESERVE_OPTIONS =
      new ReserveDisk.Options(
          1 << 10,
          failure -> {
            throw failure;
          });

  final Simulation simulation = new Simulation(1);
  private final Map<String, Standby> standbys = new TreeMap<>();
  private final Map<String, SimulatedProcess> processes = new TreeMap<>();

  static ClusterConfig createConfig(int timeline) {
    return ConfigTrees.fromTree(
        ConfigTrees.toTree(SimulatedClusters.createConfig(1, 1, 100)).put("timeline", timeline));
  }

  /**
   * Starts {@code names} with {@code timeline} in their files, and runs until they have settled.
   */
  void startStandbys(int timeline, List<String> names) {
    startStandbys(createConfig(timeline), names);
  }

  void startStandbys(ClusterConfig config, List<String> names) {
    for (String name : names) {
      processes.put(
          name,
          simulation
              .getHost(name)
              .startProcess(
                  name,
                  platform ->
                      standbys.put(name, Standby.start(platform, config, name, RESERVE_OPTIONS))));
    }
    simulation.runFor(SETTLING_DURATION);
  }

  void killProcesses(List<String> names) {
    names.forEach(name -> processes.get(name).kill());
  }

  void restartProcesses(List<String> names) {
    killProcesses(names);
    startStandbys(1, names);
  }

  NodeReport createReport(String name) {
    return standbys.get(name).createReport(true);
  }

  /** Lets the standby {@code name} recover without {@code absentName}. */
  void acceptAbsence(ClusterConfig config, String name, String absentName) {
    awaitCommand(
        platform ->
            new WatermarkReader(platform, config)
                .getNodes()
                .get(SimulatedClusters.STANDBYS.indexOf(name))
                .sendQuery(new AcceptAbsence(absentName), NodeReport.class, SETTLING_DURATION));
  }

  void awaitCommand(Function<Platform, CompletableFuture<?>> command) {
    CompletableFuture<Platform> started = new CompletableFuture<>();
    CompletableFuture<?> result = started.thenCompose(command::apply);
    var process = simulation.getHost("operator").startProcess("operator", started::complete);
    simulation.runUntil("the command has ended", result::isDone, Scenario.TIMEOUT);
    var _ = result.join();
    process.kill();
  }

  FrameStore openStore(String name) throws IOException {
    return new FrameStore(
        simulation.getHost(name).getDisk().openDirectly(),
        SimulatedClusters.getDataDirectory(name),
        1 << 20);
  }

  /** Powers {@code names} off, and stores that they have announced the cuts up to {@code epoch}. */
  void storeAnnouncedCuts(List<String> names, long epoch, Retention retention) throws IOException {
    for (String name : names) {
      simulation.getHost(name).losePower();
      Map<String, Long> peerWatermarks = new TreeMap<>();
      names.forEach(peer -> peerWatermarks.put(peer, epoch));
      peerWatermarks.remove(name);
      try (FrameStore store = openStore(name)) {
        store.appendMetadata(
            new NodeState(
                1, new Watermark(1, IntervalSet.ofRange(1, epoch), null), false, peerWatermarks),
            Topology.fromConfig(createConfig(1)),
            retention);
        store.commit();
      }
    }
  }
}
