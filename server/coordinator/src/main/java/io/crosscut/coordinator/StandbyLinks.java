package io.crosscut.coordinator;

import static java.util.Objects.requireNonNull;

import io.crosscut.platform.Clock;
import io.crosscut.platform.Message;
import io.crosscut.platform.Platform;
import io.crosscut.protocol.audit.AuditLog;
import io.crosscut.protocol.audit.AuditReplica;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.NodeConfig.StandbyConfig;
import io.crosscut.protocol.message.AuditProtocol;
import io.crosscut.protocol.message.ClockReading;
import io.crosscut.protocol.message.EpochProtocol.CoordinatorReport;
import io.crosscut.protocol.message.EpochProtocol.StandbyBeacon;
import io.crosscut.protocol.message.SessionProtocol.Hello;
import io.crosscut.protocol.message.TopologyProtocol.RequestTopology;
import io.crosscut.protocol.message.TopologyProtocol.TopologyUpdate;
import io.crosscut.protocol.session.Dialer;
import io.crosscut.protocol.session.Endpoint;
import io.crosscut.protocol.topology.CatalogDecisions;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.protocol.topology.Topology;
import io.crosscut.protocol.topology.TopologyVersion;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/** The connections to the standbys, and what their beacons prove about their clocks. */
final class StandbyLinks {
  private static final long MAX_QUEUED_BYTES = 4 << 10;

  /**
   * The least delayed beacon gives the best bound, but one from before a pause of the standby's
   * host overstates its clock. So only this many of the newest count.
   */
  private static final int BEACON_WINDOW_SIZE = 5;

  /** The drift margin of a beacon that is this much older than two others adds 60 ms to the age. */
  private static final long MAX_BEACON_LAG_NANOS = Duration.ofSeconds(30).toNanos();

  private static final long OVERLOAD_REPORT_TIMEOUT_NANOS = Duration.ofSeconds(5).toNanos();

  /**
   * A standby's clock had reached {@code reading} when the local one showed {@code
   * receivedAtNanos}.
   */
  private record ClockBound(ClockReading reading, long receivedAtNanos) {
    ClockReading extrapolateReading(long nowNanos) {
      return new ClockReading(
          reading.node(),
          reading.bootId(),
          reading.monotonicNanos() + ClockReading.subtractDriftMargin(nowNanos - receivedAtNanos));
    }
  }

  private final Clock clock;
  private final BackupBinding binding;
  private final AgentSubscriptions agents;
  private final Map<String, Dialer> dialers = new TreeMap<>();
  private final Map<String, StandbyBeacon> beacons = new TreeMap<>();
  private final Map<String, Deque<ClockBound>> clockBounds = new TreeMap<>();
  private final Map<String, RelayedSessions> relays = new TreeMap<>();
  private final Set<String> standbysToQuery = new TreeSet<>();
  private long highestEpoch;
  private Topology reportedTopology = Topology.NONE;
  private CatalogDecisions reportedDecisions = CatalogDecisions.NONE;
  private Topology publishedTopology = Topology.NONE;

  StandbyLinks(
      Platform platform,
      ClusterConfig config,
      Hello self,
      AgentSubscriptions agents,
      BackupBinding binding,
      AuditLog auditLog) {
    this.binding = binding;
    this.agents = agents;
    clock = platform.clock();
    for (StandbyConfig standby : config.listStandbys(ClusterConfig.CATALOG_GROUP)) {
      AuditReplica auditReplica =
          auditLog.addReplica(message -> requireNonNull(dialers.get(standby.name())).send(message));
      Dialer dialer =
          new Dialer(
              platform,
              Endpoint.ofStandby(standby.name(), standby.getAddressFromPrimary()),
              self,
              new Dialer.Listener() {
                @Override
                public void onConnected() {
                  auditReplica.onConnected();
                }

                @Override
                public void onMessage(Message message) {
                  if (message instanceof AuditProtocol) {
                    auditReplica.onMessage(message);
                  } else {
                    handleMessage(standby.name(), message);
                  }
                }

                @Override
                public void onDisconnected() {
                  auditReplica.onDisconnected();
                  requireNonNull(relays.get(standby.name())).closeSessions();
                }
              });
      dialers.put(standby.name(), dialer);
      relays.put(standby.name(), new RelayedSessions(platform.loop(), agents, dialer));
    }
  }

  void sendReport(CoordinatorReport report) {
    dialers.keySet().forEach(standby -> sendMessage(standby, report));
  }

  /** Sends {@code topology} to each standby that has an older one, now and after each beacon. */
  void publishTopology(Topology topology) {
    if (topology.isNewerThan(publishedTopology)) {
      publishedTopology = topology;
      beacons.forEach(this::updateTopology);
    }
  }

  /** Returns the newest topology that a standby has sent. */
  Topology getReportedTopology() {
    return reportedTopology;
  }

  /** Returns the union of the decisions that the backup's standbys have sent. */
  CatalogDecisions getReportedDecisions() {
    return reportedDecisions;
  }

  /** Returns whether no beacon shows a newer topology than {@code known}, and else requests it. */
  boolean pollTopology(Topology known) {
    standbysToQuery.clear();
    beacons.forEach(
        (standby, beacon) -> {
          if (new TopologyVersion(beacon.topologyTimeline(), beacon.topologyEpoch())
              .isNewerThan(known.getVersion())) {
            standbysToQuery.add(standby);
          }
        });
    return standbysToQuery.isEmpty();
  }

  /**
   * Returns for each standby that has sent a beacon the greatest reading that its clock has
   * certainly reached. Omits a standby whose beacons lag by over {@link #MAX_BEACON_LAG_NANOS}.
   */
  List<ClockReading> listClockReadings() {
    long nowNanos = clock.getMonotonicNanos();
    return clockBounds.values().stream()
        .filter(bounds -> !isLagging(bounds.getLast()))
        .map(
            bounds ->
                bounds.stream()
                    .map(bound -> bound.extrapolateReading(nowNanos))
                    .max(Comparator.comparingLong(ClockReading::monotonicNanos))
                    .orElseThrow())
        .toList();
  }

  private boolean isLagging(ClockBound bound) {
    return clockBounds.values().stream()
            .filter(
                other ->
                    other.getLast().receivedAtNanos - bound.receivedAtNanos > MAX_BEACON_LAG_NANOS)
            .count()
        >= ClusterConfig.QUORUM;
  }

  /** Describes the standbys whose highest epoch no beacon has covered since {@code sinceNanos}. */
  List<String> listUnreportedStandbys(long sinceNanos) {
    Stream<String> catalogNodes =
        dialers.keySet().stream()
            .filter(
                name -> {
                  Deque<ClockBound> bounds = clockBounds.get(name);
                  return bounds == null || bounds.getLast().receivedAtNanos - sinceNanos < 0;
                });
    Stream<String> otherNodes =
        beacons.values().stream()
            .limit(1)
            .flatMap(beacon -> beacon.incompleteGroups().stream())
            .filter(
                group ->
                    beacons.values().stream()
                        .allMatch(beacon -> beacon.incompleteGroups().contains(group)))
            .map(group -> "all standbys of group " + group);
    return Stream.concat(catalogNodes, otherNodes).toList();
  }

  /** Returns the first unsaved epoch if two standbys are short of CPU. */
  OptionalLong findOverloadedEpoch() {
    long nowNanos = clock.getMonotonicNanos();
    LongSummaryStatistics epochs =
        clockBounds.entrySet().stream()
            .filter(
                entry ->
                    nowNanos - entry.getValue().getLast().receivedAtNanos
                        < OVERLOAD_REPORT_TIMEOUT_NANOS)
            .mapToLong(entry -> requireNonNull(beacons.get(entry.getKey())).overloadedAtEpoch())
            .filter(epoch -> epoch > 0)
            .summaryStatistics();
    return epochs.getCount() >= ClusterConfig.QUORUM
        ? OptionalLong.of(epochs.getMax())
        : OptionalLong.empty();
  }

  boolean hasBeaconMajority() {
    return clockBounds.size() > dialers.size() / 2;
  }

  long getHighestEpoch() {
    return highestEpoch;
  }

  private void sendMessage(String standby, Message message) {
    Dialer dialer = requireNonNull(dialers.get(standby));
    if (dialer.getQueuedBytes() < MAX_QUEUED_BYTES) {
      dialer.send(message);
    }
  }

  private void updateTopology(String standby, StandbyBeacon beacon) {
    if (binding.tryAdmitStandby(beacon, this::hasAgentWithEarlierEpochs)
        && publishedTopology
            .getVersion()
            .isNewerThan(new TopologyVersion(beacon.topologyTimeline(), beacon.topologyEpoch()))) {
      sendMessage(standby, new TopologyUpdate(publishedTopology));
    }
  }

  /** See {@link BackupBinding#tryAdmitStandby}. */
  private Optional<Boolean> hasAgentWithEarlierEpochs() {
    if (publishedTopology.equals(Topology.NONE)) {
      return Optional.empty();
    }
    return Optional.of(
        publishedTopology.listCurrentSources().stream()
            .map(SourceHistory::agent)
            .anyMatch(agents::hasEarlierEpochs));
  }

  private void handleMessage(String standby, Message message) {
    if (message instanceof TopologyUpdate(Topology topology)) {
      reportedTopology = reportedTopology.getNewest(topology);
    } else if (message instanceof StandbyBeacon beacon) {
      beacons.put(standby, beacon);
      updateTopology(standby, beacon);
      if (beacon.decisions() != null
          && binding.tryAdmitStandby(beacon, this::hasAgentWithEarlierEpochs)) {
        reportedDecisions = reportedDecisions.mergeWith(beacon.decisions());
      }
      if (standbysToQuery.remove(standby)) {
        sendMessage(standby, new RequestTopology());
      }
      highestEpoch = Math.max(highestEpoch, beacon.highestEpoch());
      Deque<ClockBound> bounds = clockBounds.computeIfAbsent(standby, _ -> new ArrayDeque<>());
      bounds.removeIf(bound -> !bound.reading.bootId().equals(beacon.reading().bootId()));
      bounds.addLast(new ClockBound(beacon.reading(), clock.getMonotonicNanos()));
      if (bounds.size() > BEACON_WINDOW_SIZE) {
        bounds.removeFirst();
      }
    } else {
      requireNonNull(relays.get(standby)).handleMessage(message);
    }
  }
}
