package io.crosscut.systemtests.simulation;

import static io.crosscut.systemtests.simulation.Checks.requireTrue;

import io.crosscut.simulation.SimulatedClusters;
import io.crosscut.simulation.SimulatedHost;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/**
 * Runs {@code simulation.hostCount} sources of 10 streams, 10 to a replica group, and reports the
 * traffic.
 */
final class ScaleRun extends Scenario {
  /**
   * The messages per second that the busiest host of a role has sent and received, and the most
   * bytes.
   */
  record Traffic(long messagesPerS, long bytesPerS) {}

  /** One step of the schedule. */
  record Phase(Duration maxLossWindow, Map<String, Traffic> trafficByRole) {}

  private static final int STREAMS_PER_SOURCE = 10;
  private static final int SOURCES_PER_GROUP = 10;
  private static final Duration PHASE_DURATION = Duration.ofSeconds(1);

  private final Map<String, List<String>> hostsByRole = new LinkedHashMap<>();
  private final Map<String, Phase> phases = new LinkedHashMap<>();

  private final boolean sendsDependencies;

  ScaleRun(boolean sendsDependencies) {
    this.sendsDependencies = sendsDependencies;
  }

  public static void main(String[] arguments) {
    new ScaleRun(/* sendsDependencies= */ false)
        .runPhases(Math.toIntExact(SeedRunner.readNumber("hostCount", 1000)));
  }

  /** Prints and returns the phases by name. */
  Map<String, Phase> runPhases(int hostCount) {
    requireTrue(
        hostCount > SOURCES_PER_GROUP,
        "simulation.hostCount is %d; expected more than %d",
        hostCount,
        SOURCES_PER_GROUP);
    int groupCount = Math.ceilDiv(hostCount, SOURCES_PER_GROUP);
    ClusterLayout layout =
        new ClusterLayout(
            STREAMS_PER_SOURCE,
            groupCount,
            IntStream.range(0, hostCount)
                .mapToObj(index -> 1 + index / SOURCES_PER_GROUP)
                .toList());
    System.out.printf(
        Locale.ROOT,
        "%d streams on %d hosts, %d replica groups%n",
        hostCount * STREAMS_PER_SOURCE,
        hostCount,
        groupCount);
    startSystem(
        SystemParameters.createBuilder()
            .withSourceCount(hostCount)
            .withActiveSourceCount(hostCount)
            .withClientCount(groupCount)
            .withMaxThinkTimeMs(10)
            .withLinkBytesPerSecond(10_000_000_000L)
            .build(),
        layout,
        3);
    system.getPrimary().sendsDependencies = sendsDependencies;
    hostsByRole.put("coordinator", system.getPrimary().coordinatorHosts);
    hostsByRole.put("catalog standby", SimulatedClusters.STANDBYS);
    hostsByRole.put(
        "other standby",
        layout.listStandbys().stream().skip(SimulatedClusters.STANDBYS.size()).toList());
    hostsByRole.put(
        "agent", system.getPrimary().sources.stream().map(source -> source.name).toList());
    simulation.getNetwork().setSerializationEnabled(true);

    measurePhase("steady", () -> simulation.runFor(PHASE_DURATION));
    measurePhase("move", () -> moveSource(getSource(0), groupCount));
    measurePhase("leader restart", this::restartLeader);
    return phases;
  }

  private void restartLeader() {
    system
        .getPrimary()
        .coordinators
        .forEach(
            (name, coordinator) -> {
              if (coordinator.createReport().state().equals("leader")) {
                system.getNode(name).getProcess().kill();
              }
            });
    simulation.runFor(PHASE_DURATION.dividedBy(2));
    system.listNodes().forEach(SimulatedNode::startIfStopped);
    simulation.runFor(PHASE_DURATION.dividedBy(2));
  }

  private void measurePhase(String name, Runnable action) {
    List<SimulatedHost> hosts = system.listHosts().stream().map(simulation::getHost).toList();
    hosts.forEach(SimulatedHost::resetMessageCounts);
    system.checker.resetMaxLossWindow();
    long startNanos = simulation.getNowNanos();
    action.run();
    Duration duration = Duration.ofNanos(simulation.getNowNanos() - startNanos);

    System.out.printf(
        Locale.ROOT,
        "%s: %d ms, maximum loss window %d ms%n",
        name,
        duration.toMillis(),
        getMaxLossWindow().toMillis());
    Map<String, Traffic> trafficByRole = new LinkedHashMap<>();
    hostsByRole.forEach(
        (role, names) -> {
          Traffic traffic =
              new Traffic(
                  findMaxRate(names, SimulatedHost::getMessageCount, duration),
                  findMaxRate(names, SimulatedHost::getMessageBytes, duration));
          trafficByRole.put(role, traffic);
          System.out.printf(
              Locale.ROOT,
              "  busiest %-16s%,8d messages/s%,14d bytes/s%n",
              role,
              traffic.messagesPerS(),
              traffic.bytesPerS());
        });
    phases.put(name, new Phase(getMaxLossWindow(), trafficByRole));
  }

  private long findMaxRate(
      List<String> hosts, ToLongFunction<SimulatedHost> counter, Duration duration) {
    return hosts.stream().map(simulation::getHost).mapToLong(counter).max().orElseThrow()
        * 1000
        / duration.toMillis();
  }
}
