package io.crosscut.standby;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.crosscut.core.platform.Clock;
import io.crosscut.core.platform.Connection;
import io.crosscut.core.platform.Platform;
import io.crosscut.core.protocol.ClockReading;
import io.crosscut.core.protocol.EpochProtocol.CoordinatorReport;
import io.crosscut.core.protocol.EpochProtocol.StandbyBeacon;
import io.crosscut.core.protocol.ShippingProtocol.Acknowledgement;
import io.crosscut.core.protocol.ShippingProtocol.AgentReport;
import io.crosscut.core.protocol.ShippingProtocol.AgentState;
import io.crosscut.standby.store.StoreSnapshot;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** The agents and coordinators as this standby sees them, and what it sends to them. */
final class PrimaryRegion {
  private static final long ACKNOWLEDGEMENT_INTERVAL_NANOS = MILLISECONDS.toNanos(25);
  private static final int ROUNDS_PER_SPARE_ACKNOWLEDGEMENT = 20;
  private static final long BEACON_INTERVAL_NANOS = MILLISECONDS.toNanos(100);
  private static final long REPORT_EXPIRY_NANOS = MILLISECONDS.toNanos(500);
  private static final long MAX_QUEUED_BYTES = 64 << 10;

  private record Received<T>(T report, long receivedAtNanos) {}

  private record AgentSubscription(String source, boolean spare) {}

  private final Clock clock;
  private final String nodeName;
  private final StoreWriter writer;
  private final Map<Connection, AgentSubscription> agentConnections = new LinkedHashMap<>();
  private final Set<Connection> coordinatorConnections = new LinkedHashSet<>();
  private final Map<String, Received<AgentReport>> agentReports = new TreeMap<>();
  private final Map<String, Received<CoordinatorReport>> coordinatorReports = new TreeMap<>();

  private long acknowledgementRound;

  PrimaryRegion(Platform platform, String nodeName, StoreWriter writer) {
    this.clock = platform.clock();
    this.nodeName = nodeName;
    this.writer = writer;
    platform.loop().scheduleRepeatedly(ACKNOWLEDGEMENT_INTERVAL_NANOS, this::sendAcknowledgements);
    platform.loop().scheduleRepeatedly(BEACON_INTERVAL_NANOS, this::sendBeacons);
  }

  /** Records {@code report}, and sends acknowledgements on its connection from now on. */
  void acceptAgentReport(String source, Connection connection, AgentReport report) {
    if (report.state() != AgentState.SPARE) {
      agentReports.put(source, new Received<>(report, clock.getMonotonicNanos()));
    }
    agentConnections.put(
        connection, new AgentSubscription(source, report.state() == AgentState.SPARE));
  }

  void addCoordinator(Connection connection) {
    coordinatorConnections.add(connection);
  }

  void acceptCoordinatorReport(String name, CoordinatorReport report) {
    coordinatorReports.put(name, new Received<>(report, clock.getMonotonicNanos()));
  }

  void removeConnection(Connection connection) {
    agentConnections.remove(connection);
    coordinatorConnections.remove(connection);
  }

  /** Returns the recent reports of agents, by source name. */
  Map<String, AgentReport> getAgentReports() {
    return selectRecent(agentReports);
  }

  Map<String, CoordinatorReport> getCoordinatorReports() {
    return selectRecent(coordinatorReports);
  }

  /**
   * No cut waits for an acknowledgement, so one for each interval suffices, not one for each fsync.
   */
  private void sendAcknowledgements() {
    boolean includeSpares = acknowledgementRound++ % ROUNDS_PER_SPARE_ACKNOWLEDGEMENT == 0;
    List<Map.Entry<String, AgentReport>> twoOldestSenders =
        getAgentReports().entrySet().stream()
            .filter(agent -> agent.getValue().state() == AgentState.SHIPPING)
            .sorted(Comparator.comparingLong(agent -> agent.getValue().sendingEpoch()))
            .limit(2)
            .toList();
    agentConnections.forEach(
        (connection, subscription) -> {
          if ((includeSpares || !subscription.spare())
              && connection.getQueuedBytes() < MAX_QUEUED_BYTES) {
            long oldestSendingEpoch =
                twoOldestSenders.stream()
                    .filter(agent -> !agent.getKey().equals(subscription.source()))
                    .mapToLong(agent -> agent.getValue().sendingEpoch())
                    .findFirst()
                    .orElse(Long.MAX_VALUE);

            connection.send(
                new Acknowledgement(
                    writer.getSnapshot().getSource(subscription.source()).inventory(),
                    oldestSendingEpoch,
                    writer.isCongested()));
          }
        });
  }

  private void sendBeacons() {
    StoreSnapshot snapshot = writer.getSnapshot();
    long newestMarkerEpoch =
        snapshot.sources().values().stream()
            .mapToLong(source -> source.inventory().newestMarkerEpoch())
            .reduce(snapshot.state().watermark().epoch(), Math::max);
    StandbyBeacon beacon =
        new StandbyBeacon(
            new ClockReading(nodeName, clock.getBootId(), clock.getMonotonicNanos()),
            newestMarkerEpoch == 0 ? 0 : newestMarkerEpoch + 1,
            0,
            0);
    coordinatorConnections.stream()
        .filter(connection -> connection.getQueuedBytes() < MAX_QUEUED_BYTES)
        .forEach(connection -> connection.send(beacon));
  }

  private <T> Map<String, T> selectRecent(Map<String, Received<T>> reports) {
    long nowNanos = clock.getMonotonicNanos();
    Map<String, T> recent = new TreeMap<>();
    reports.forEach(
        (name, received) -> {
          if (nowNanos - received.receivedAtNanos() < REPORT_EXPIRY_NANOS) {
            recent.put(name, received.report());
          }
        });
    return recent;
  }
}
