package io.crosscut.systemtests.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.crosscut.admin.WatermarkReader;
import io.crosscut.platform.Platform;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.message.CatalogProtocol.NodeReport;
import io.crosscut.protocol.message.SessionProtocol.Hello;
import io.crosscut.protocol.message.ShippingProtocol.AgentState;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.simulation.SimulatedHost;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Finds the sources that both the topology and their agent's report show as diverged. */
final class DivergenceObserver {
  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(50);

  private final SimulatedSystem system;
  private final Map<Integer, WatermarkReader> readersByGroup = new HashMap<>();
  private final Map<Integer, List<NodeReport>> reportsByGroup = new HashMap<>();

  DivergenceObserver(SimulatedSystem system, SimulatedHost host) {
    this.system = system;
    host.startProcess(
        "divergence-observer",
        platform ->
            platform.loop().scheduleRepeatedly(POLL_INTERVAL_NANOS, () -> pollGroups(platform)));
  }

  List<ExpectedSource> listDivergedSources() {
    return streamDivergedHistories()
        .filter(
            source ->
                reportsByGroup.getOrDefault(source.placement().getGroup(), List.of()).stream()
                    .flatMap(report -> report.sources().stream())
                    .anyMatch(
                        report ->
                            report.source().equals(source.getName())
                                && report.agent() != null
                                && report.agent().state() == AgentState.DIVERGED))
        .map(source -> system.checker.expected.getSource(source.timeline(), source.getName()))
        .toList();
  }

  private Stream<SourceHistory> streamDivergedHistories() {
    return system.checker.expected.getTopology().sources().stream()
        .filter(
            source ->
                source.timeline() == system.getPrimary().config.getTimeline()
                    && source.state() == SourceHistory.State.DIVERGED);
  }

  private void pollGroups(Platform platform) {
    ClusterConfig config = system.getPrimary().config;
    List<Integer> groups =
        streamDivergedHistories().map(source -> source.placement().getGroup()).distinct().toList();
    reportsByGroup.keySet().retainAll(groups);
    for (int group : groups) {
      var _ =
          readersByGroup
              .computeIfAbsent(
                  group,
                  _ ->
                      new WatermarkReader(
                          platform, Hello.createOperator(config), config.listStandbys(group)))
              .readWatermark(0, Duration.ZERO)
              .thenAccept(reading -> reportsByGroup.put(group, reading.reports()));
    }
  }
}
