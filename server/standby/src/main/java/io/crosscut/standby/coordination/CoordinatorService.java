package io.crosscut.standby.coordination;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.crosscut.platform.Clock;
import io.crosscut.platform.Connection;
import io.crosscut.platform.Message;
import io.crosscut.platform.Platform;
import io.crosscut.protocol.message.AuditProtocol.ShareAuditEntries;
import io.crosscut.protocol.message.ClockReading;
import io.crosscut.protocol.message.EpochProtocol.CoordinatorReport;
import io.crosscut.protocol.message.EpochProtocol.StandbyBeacon;
import io.crosscut.protocol.message.SessionProtocol.Hello;
import io.crosscut.protocol.message.TopologyProtocol.RequestTopology;
import io.crosscut.protocol.message.TopologyProtocol.TopologyUpdate;
import io.crosscut.protocol.session.Acceptor;
import io.crosscut.protocol.topology.CatalogDecisions;
import io.crosscut.protocol.topology.LossAlert;
import io.crosscut.protocol.topology.Topology;
import io.crosscut.standby.cut.GroupService;
import io.crosscut.standby.ingest.StoreWriter;
import io.crosscut.standby.read.RecentReports;
import io.crosscut.standby.recovery.BackupIdFile;
import io.crosscut.standby.recovery.RecoveryGate;
import io.crosscut.standby.store.DurableState;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Sends clock readings to the coordinators, and receives their reports and the topology. */
public final class CoordinatorService {
  private static final long BEACON_INTERVAL_NANOS = MILLISECONDS.toNanos(100);
  private static final long MAX_QUEUED_BYTES = 64 << 10;

  /** Finding the decisions takes a pass over all sources, so only every tenth beacon has them. */
  private static final int DECISION_BEACON_INTERVAL = 10;

  private final Clock clock;
  private final String nodeName;
  private final StoreWriter writer;
  private final RecoveryGate gate;
  private final GroupService groups;
  private final BackupIdFile backupIdFile;
  private final LongSupplier highestKnownEpoch;
  private final Set<CoordinatorSession> sessions = new LinkedHashSet<>();
  private final SubscriptionRelay relay = new SubscriptionRelay();
  private final RecentReports<CoordinatorReport> reports;
  private final Supplier<List<LossAlert>> standbyAlerts;
  private final BiConsumer<ShareAuditEntries, Connection> auditListener;
  private final OverloadDetector overload;
  private long beaconCount;

  public CoordinatorService(
      Platform platform,
      String nodeName,
      StoreWriter writer,
      RecoveryGate gate,
      GroupService groups,
      BackupIdFile backupIdFile,
      LongSupplier highestKnownEpoch,
      Supplier<List<LossAlert>> standbyAlerts,
      BiConsumer<ShareAuditEntries, Connection> auditListener) {
    this.auditListener = auditListener;
    this.highestKnownEpoch = highestKnownEpoch;
    this.backupIdFile = backupIdFile;
    this.groups = groups;
    this.standbyAlerts = standbyAlerts;
    clock = platform.clock();
    this.nodeName = nodeName;
    this.writer = writer;
    this.gate = gate;
    overload = new OverloadDetector(BEACON_INTERVAL_NANOS, clock.getMonotonicNanos());
    reports = new RecentReports<>(clock);
    platform.loop().scheduleRepeatedly(BEACON_INTERVAL_NANOS, this::sendBeacons);
  }

  public Acceptor.Session openSession(Hello coordinator, Connection connection) {
    CoordinatorSession session = new CoordinatorSession(coordinator, connection);
    sessions.add(session);
    return relay.wrapCoordinatorSession(coordinator.name(), connection, session);
  }

  public SubscriptionRelay getRelay() {
    return relay;
  }

  public Map<String, CoordinatorReport> getReports() {
    return reports.listRecent();
  }

  /**
   * Sends no beacon while this node's disk may be old. Coordinators that have lost their log
   * continue after the highest epoch of the beacons.
   */
  private void sendBeacons() {
    overload.recordRun(clock.getMonotonicNanos());
    Topology topology = writer.getView().getTopology();
    long highestEpoch = Math.max(highestKnownEpoch.getAsLong(), groups.getHighestEpoch());
    StandbyBeacon beacon =
        new StandbyBeacon(
            new ClockReading(nodeName, clock.getBootId(), clock.getMonotonicNanos()),
            Math.max(highestEpoch, topology.epoch()),
            topology.timeline(),
            topology.epoch(),
            groups.listIncompleteGroups(topology),
            backupIdFile.getBackupId(),
            ++beaconCount % DECISION_BEACON_INTERVAL == 0 ? findNewDecisions() : null,
            overload.isOverloaded() ? writer.getDurableState().getWatermark().epoch() + 1 : 0);
    for (CoordinatorSession session : sessions) {
      if (session.isFenced()) {
        session.connection.close();
      } else if (gate.isOpen() && session.connection.getQueuedBytes() < MAX_QUEUED_BYTES) {
        if (!session.topologySent) {
          session.topologySent = true;
          session.connection.send(new TopologyUpdate(topology));
        }
        session.connection.send(beacon);
      }
    }
  }

  private @Nullable CatalogDecisions findNewDecisions() {
    DurableState state = writer.getDurableState();
    CatalogDecisions committed = state.getTopology().decisions();
    CatalogDecisions found =
        DecisionCollector.collectDecisions(
            state.getTopology(), state.getRetention(), state.getWatermark(), standbyAlerts.get());
    return committed.mergeWith(found).equals(committed) ? null : found;
  }

  private final class CoordinatorSession implements Acceptor.Session {
    final Hello coordinator;
    final Connection connection;
    boolean topologySent;

    CoordinatorSession(Hello coordinator, Connection connection) {
      this.coordinator = coordinator;
      this.connection = connection;
    }

    boolean isFenced() {
      return coordinator.timeline() != writer.getTimeline();
    }

    @Override
    public void onMessage(Message message) {
      switch (message) {
        case CoordinatorReport report -> reports.addReport(coordinator.name(), report);
        case TopologyUpdate(Topology topology) when !isFenced() ->
            writer.getMetadata().adoptTopology(topology);
        case ShareAuditEntries shared -> auditListener.accept(shared, connection);
        case RequestTopology() -> topologySent = false;
        default -> connection.close();
      }
    }

    @Override
    public void onClose() {
      sessions.remove(this);
    }
  }
}
