package io.crosscut.standby;

import static java.util.Objects.requireNonNull;

import io.crosscut.connector.source.EpochKey;
import io.crosscut.platform.AccessRole;
import io.crosscut.platform.Clock;
import io.crosscut.platform.Connection;
import io.crosscut.platform.Disk;
import io.crosscut.platform.EventLoop;
import io.crosscut.platform.Message;
import io.crosscut.platform.Platform;
import io.crosscut.platform.Role;
import io.crosscut.platform.storage.DataDirectory;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.NodeConfig.StandbyConfig;
import io.crosscut.protocol.frame.Frames;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.message.AuditProtocol.ShareAuditEntries;
import io.crosscut.protocol.message.CatalogProtocol.AcceptAbsence;
import io.crosscut.protocol.message.CatalogProtocol.Answer;
import io.crosscut.protocol.message.CatalogProtocol.AuditEntries;
import io.crosscut.protocol.message.CatalogProtocol.CheckProofs;
import io.crosscut.protocol.message.CatalogProtocol.DeclareRead;
import io.crosscut.protocol.message.CatalogProtocol.NodeReport;
import io.crosscut.protocol.message.CatalogProtocol.ReadAuditLog;
import io.crosscut.protocol.message.CatalogProtocol.ReadDeltas;
import io.crosscut.protocol.message.CatalogProtocol.ReadFrames;
import io.crosscut.protocol.message.CatalogProtocol.ReadLastDelta;
import io.crosscut.protocol.message.CatalogProtocol.ReadLocalReport;
import io.crosscut.protocol.message.CatalogProtocol.ReadReport;
import io.crosscut.protocol.message.CatalogProtocol.ReadStart;
import io.crosscut.protocol.message.CatalogProtocol.ReadTails;
import io.crosscut.protocol.message.CatalogProtocol.ReadTopology;
import io.crosscut.protocol.message.CatalogProtocol.Reply;
import io.crosscut.protocol.message.CatalogProtocol.Request;
import io.crosscut.protocol.message.CatalogProtocol.StoredTopology;
import io.crosscut.protocol.message.CatalogProtocol.Verify;
import io.crosscut.protocol.message.ClockReading;
import io.crosscut.protocol.message.ConsensusProtocol;
import io.crosscut.protocol.message.DecisionProtocol;
import io.crosscut.protocol.message.DecisionProtocol.DecisionReply;
import io.crosscut.protocol.message.DecisionProtocol.DecisionRequest;
import io.crosscut.protocol.message.DecisionProtocol.Outcome;
import io.crosscut.protocol.message.DecisionProtocol.Unavailable;
import io.crosscut.protocol.message.EvidenceProtocol.ShareEpochKey;
import io.crosscut.protocol.message.GroupProtocol.GroupProgress;
import io.crosscut.protocol.message.GroupProtocol.ListSequences;
import io.crosscut.protocol.message.GroupProtocol.SequenceList;
import io.crosscut.protocol.message.ProtocolMessage;
import io.crosscut.protocol.message.ReplicationProtocol.ExpiryCheck;
import io.crosscut.protocol.message.ReplicationProtocol.ExpiryCheckResult;
import io.crosscut.protocol.message.ReplicationProtocol.FloorProposal;
import io.crosscut.protocol.message.ReplicationProtocol.MissingCuts;
import io.crosscut.protocol.message.ReplicationProtocol.PeerAddresses;
import io.crosscut.protocol.message.ReplicationProtocol.PeerState;
import io.crosscut.protocol.message.ReplicationProtocol.RepairRequest;
import io.crosscut.protocol.message.ReplicationProtocol.SequenceEnd;
import io.crosscut.protocol.message.ReplicationProtocol.StoredCutRange;
import io.crosscut.protocol.message.SessionProtocol.Hello;
import io.crosscut.protocol.message.ShippingProtocol.Frame;
import io.crosscut.protocol.message.ShippingProtocol.TimelineSealed;
import io.crosscut.protocol.message.TopologyProtocol.TopologyUpdate;
import io.crosscut.protocol.message.Watermark;
import io.crosscut.protocol.message.WriterProtocol.MarkerWitnessed;
import io.crosscut.protocol.message.WriterProtocol.ShareMarkers;
import io.crosscut.protocol.message.WriterProtocol.WitnessMarker;
import io.crosscut.protocol.session.Acceptor;
import io.crosscut.protocol.session.RefusalException;
import io.crosscut.protocol.topology.Topology;
import io.crosscut.protocol.writer.WriterRegistry;
import io.crosscut.standby.audit.AuditService;
import io.crosscut.standby.catalog.ArchiveTracker;
import io.crosscut.standby.catalog.CatalogService;
import io.crosscut.standby.compaction.Compactor;
import io.crosscut.standby.compaction.DeferredDeletionDisk;
import io.crosscut.standby.compaction.DiskBudget;
import io.crosscut.standby.compaction.PeerBases;
import io.crosscut.standby.coordination.CoordinatorService;
import io.crosscut.standby.cut.CatalogLinks;
import io.crosscut.standby.cut.GroupService;
import io.crosscut.standby.dependency.DependencyChecker;
import io.crosscut.standby.divergence.AlertService;
import io.crosscut.standby.divergence.ClosedCutTracker;
import io.crosscut.standby.divergence.EndedTimelineSessions;
import io.crosscut.standby.ingest.AgentService;
import io.crosscut.standby.ingest.LinkScheduler;
import io.crosscut.standby.ingest.StoreWriter;
import io.crosscut.standby.ingest.WitnessedMarkers;
import io.crosscut.standby.read.ReadService;
import io.crosscut.standby.read.ReportService;
import io.crosscut.standby.recovery.BackupIdFile;
import io.crosscut.standby.recovery.DeferredSession;
import io.crosscut.standby.recovery.GroupMembership;
import io.crosscut.standby.recovery.HistoryAnnouncingNetwork;
import io.crosscut.standby.recovery.PeerAdmission;
import io.crosscut.standby.recovery.PeerInstances;
import io.crosscut.standby.recovery.RecoveryGate;
import io.crosscut.standby.recovery.RecoveryIdFile;
import io.crosscut.standby.recovery.RollbackDetector;
import io.crosscut.standby.replication.GroupPaths;
import io.crosscut.standby.replication.MoveLinks;
import io.crosscut.standby.replication.Peer;
import io.crosscut.standby.replication.Repairer;
import io.crosscut.standby.replication.SharedDiskPolicy;
import io.crosscut.standby.retention.ExpiryChecker;
import io.crosscut.standby.retention.FloorSelector;
import io.crosscut.standby.retention.LostHolds;
import io.crosscut.standby.scrub.LossDetector;
import io.crosscut.standby.scrub.Scrubber;
import io.crosscut.standby.store.ContinuityKeys;
import io.crosscut.standby.store.ReserveDisk;
import io.crosscut.standby.store.StoreLayout;
import java.io.Closeable;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A standby node: connects its parts, and routes each message by the role of its sender. */
public final class Standby {
  private static final Logger LOGGER = LoggerFactory.getLogger(Standby.class);

  private final ClusterConfig config;
  private final EventLoop loop;
  private final Clock clock;
  private final String nodeName;

  /** Referenced, because collecting the lock would release it. */
  @SuppressWarnings("unused")
  private final Closeable directoryLock;

  private final StoreWriter writer;
  private final DiskBudget budget;
  private final Scrubber scrubber;
  private final ReadService readService;
  private final AlertService alerts;
  private final EndedTimelineSessions endedTimelines;
  private final Repairer repairer;
  private final SharedDiskPolicy sharedDisk;
  private final BackupIdFile backupIdFile;
  private final PeerAdmission admission;
  private final PeerInstances instances;
  private final RecoveryGate gate;
  private final RollbackDetector rollbackDetector;
  private final LossDetector losses;
  private final ExpiryChecker expiryChecker;
  private final AgentService agents;
  private final CoordinatorService coordinators;
  private final ReportService reportService;
  private final CatalogService catalog;
  private final AuditService audit;
  private final GroupService groups;
  private final MoveLinks moveLinks;
  private final DependencyChecker dependencyChecker;
  private final Optional<CatalogLinks> catalogLinks;
  private final Map<String, Peer> peers = new LinkedHashMap<>();
  private Watermark sharedWatermark = Watermark.NONE;
  private List<StoredCutRange> sharedClaims = List.of();

  private Standby(
      Platform platform,
      Disk plainDisk,
      ReserveDisk reserve,
      ClusterConfig config,
      StandbyConfig self)
      throws IOException {
    this.config = config;
    loop = platform.loop();
    clock = platform.clock();
    nodeName = self.name();

    directoryLock =
        DataDirectory.lock(platform.disk(), self.dataDirectory(), config.getIdentity(self));
    GroupMembership.claimGroup(platform.disk(), self);
    StoreLayout layout = new StoreLayout(self.dataDirectory());
    DeferredDeletionDisk disk = new DeferredDeletionDisk(platform.disk(), layout);
    writer =
        new StoreWriter(
            replaceDisk(platform, disk),
            layout,
            config.clusterId(),
            self,
            config.getTimeline(),
            this::publishDurableState);
    budget = new DiskBudget(platform, self, config.getEpochInterval(), writer);
    reserve.startRefills(platform.loop(), budget::getUsedBytes);
    scrubber = new Scrubber(platform, layout, writer);
    readService = new ReadService(platform, layout, writer, scrubber);
    alerts =
        new AlertService(
            platform,
            config.clusterId(),
            self.dataDirectory(),
            writer,
            readService,
            this::getWriters);
    endedTimelines = new EndedTimelineSessions(writer, readService, alerts);
    repairer = new Repairer(platform, writer, budget);
    sharedDisk = new SharedDiskPolicy(platform, config, self, writer, peers.values());
    PeerBases peerBases =
        new PeerBases(
            platform.loop(),
            writer,
            budget,
            (query, callback) -> peers.values().forEach(peer -> peer.readStart(query, callback)),
            repairer::listPeerLayers);
    Compactor compactor =
        new Compactor(platform, disk, layout, writer, readService, scrubber, budget, peerBases);

    List<String> peerNames = config.listPeers(self).stream().map(StandbyConfig::name).toList();
    backupIdFile = new BackupIdFile(plainDisk, self.dataDirectory());
    instances = new PeerInstances(plainDisk, config, self);
    RecoveryIdFile recoveries =
        new RecoveryIdFile(plainDisk, self.dataDirectory(), platform.random());
    admission = new PeerAdmission(writer, backupIdFile, recoveries, nodeName, peerNames);
    Platform peerPlatform =
        new Platform(
            platform.clock(),
            platform.loop(),
            new HistoryAnnouncingNetwork(platform.network(), admission),
            platform.disk(),
            platform.random());
    gate =
        new RecoveryGate(
            platform.loop(), writer, admission, peerNames, this::hasReportsOfOtherGroups);
    rollbackDetector = new RollbackDetector(clock, config.getEpochInterval());
    losses =
        new LossDetector(
            platform,
            self.name(),
            writer,
            gate,
            alerts::listOwnAlerts,
            this::createExpiryCheckResult,
            this::sendLossReport);
    expiryChecker =
        new ExpiryChecker(
            platform, layout, writer, compactor, this::listExpiryChecks, losses::publishChanges);
    LostHolds lostHolds = new LostHolds(writer, losses, repairer, compactor);
    platform.loop().scheduleRepeatedly(LostHolds.INTERVAL_NANOS, lostHolds::updateLostBases);
    FloorSelector floorSelector = new FloorSelector(platform.clock(), writer, losses);
    LinkScheduler scheduler = new LinkScheduler(clock);
    groups =
        new GroupService(
            platform,
            writer,
            backupIdFile,
            scheduler,
            this::listSealedTimelines,
            floorEpoch -> budget.isFull() && compactor.isCompactionCostEffective(floorEpoch),
            floorSelector);
    WitnessedMarkers witnessedMarkers =
        new WitnessedMarkers(
            plainDisk,
            ContinuityKeys.getStoreKey(config.clusterId(), self),
            writer.getMetadata().isDiskCurrent());
    LongSupplier highestEpoch =
        () ->
            Math.max(
                writer.getDurableState().findHighestEpoch(),
                witnessedMarkers.findHighestEpoch(writer.getTimeline()));
    GroupPaths paths = new GroupPaths(clock, nodeName, peers.values(), repairer::isCatchingUp);
    agents =
        new AgentService(
            platform,
            self.dataDirectory(),
            writer,
            gate,
            budget,
            readService,
            alerts,
            scheduler,
            losses,
            witnessedMarkers,
            peers.values(),
            paths,
            (frame, needsForwarding) -> {
              if (acceptFrame(frame) && needsForwarding) {
                paths.forwardFrame(frame);
              }
            });
    coordinators =
        new CoordinatorService(
            platform,
            self.name(),
            writer,
            gate,
            groups,
            backupIdFile,
            highestEpoch,
            alerts::listOwnAlerts,
            this::acceptAuditEntries);
    Hello hello = Hello.create(config, Role.STANDBY, self.name());
    catalog =
        new CatalogService(
            peerPlatform,
            plainDisk,
            config,
            self,
            hello,
            new StandbyCatalogHost(
                writer, gate, compactor, agents, groups, losses, alerts, floorSelector));
    backupIdFile.bindDirectory(catalog.getLogGroupId());
    audit = new AuditService(platform, plainDisk, config, self, catalog::isLeader);
    reportService =
        new ReportService(
            platform,
            config,
            self.name(),
            writer,
            gate,
            backupIdFile,
            recoveries,
            agents,
            coordinators,
            budget,
            compactor,
            catalog,
            losses,
            alerts,
            peers.values());
    config
        .listPeers(self)
        .forEach(
            standby ->
                peers.put(
                    standby.name(),
                    new Peer(
                        peerPlatform,
                        standby,
                        hello,
                        repairer::acceptReply,
                        agents.getMarkerWitness()::acceptReply)));
    moveLinks = new MoveLinks(peerPlatform, config, hello, writer, repairer);
    dependencyChecker = new DependencyChecker(peerPlatform, config, hello, writer, readService);
    catalogLinks =
        self.getGroup() == ClusterConfig.CATALOG_GROUP
            ? Optional.empty()
            : Optional.of(
                new CatalogLinks(
                    peerPlatform,
                    config,
                    hello,
                    writer,
                    backupIdFile,
                    scheduler,
                    compactor,
                    highestEpoch));
    Acceptor.listen(platform, self.address(), hello, this::openSession);
    platform
        .loop()
        .scheduleRepeatedly(
            Peer.STATE_INTERVAL_NANOS,
            () -> {
              witnessedMarkers.repairDeletedFile();
              shareState();
            });
  }

  /** Recovers the node's store and starts serving. Call it on the event loop. */
  public static Standby start(
      Platform platform, ClusterConfig config, String name, ReserveDisk.Options reserveOptions)
      throws IOException {
    StandbyConfig self = config.getStandby(name);
    ReserveDisk reserve =
        new ReserveDisk(platform.disk(), new StoreLayout(self.dataDirectory()), reserveOptions);
    return new Standby(replaceDisk(platform, reserve), platform.disk(), reserve, config, self);
  }

  private static Platform replaceDisk(Platform platform, Disk disk) {
    return new Platform(
        platform.clock(), platform.loop(), platform.network(), disk, platform.random());
  }

  /**
   * Applies added replica groups, and an edited {@code retention_s} and {@code disk_limit_bytes},
   * on the event loop.
   */
  public void updateConfig(ClusterConfig edited, StandbyConfig editedSelf) {
    instances.updateConfig(edited);
    catalog.updateConfig(edited);
    budget.updateConfig(editedSelf);
    moveLinks.updateConfig(edited);
    dependencyChecker.updateConfig(edited);
  }

  /** Returns whether this node leads the catalog log. Call it on the event loop. */
  public boolean leadsCatalog() {
    return catalog.isLeader();
  }

  /** Returns the receiver of the archiver's reports. Use it on the event loop. */
  public ArchiveTracker getArchiveTracker() {
    return catalog.getArchiveTracker();
  }

  /** Returns this node's view, as for a {@link ReadReport}. Call it on the event loop. */
  public NodeReport createReport(boolean detailed) {
    return reportService.createReport(detailed, 0);
  }

  private void publishDurableState() {
    dependencyChecker.checkStoredCuts();
    if (!writer.getCutSaver().getClaims().equals(sharedClaims)
        || !writer.getDurableState().getWatermark().equals(sharedWatermark)) {
      shareState();
    }
    reportService.answerSatisfiedWaiters();
    catalogLinks.ifPresent(CatalogLinks::publishConfirmation);
    groups.publishWatermark();
  }

  private void shareState() {
    backupIdFile.bindDirectory(catalog.getLogGroupId());
    admission.updatePromotions(catalog.listPromotions());
    sharedWatermark = writer.getDurableState().getWatermark();
    sharedClaims = writer.getCutSaver().getClaims();
    long closedEpoch = ClosedCutTracker.findClosedEpoch(writer.getDurableState());
    FloorProposal floor = groups.createFloorProposal();
    PeerAddresses addresses = instances.describeAddresses();
    ClockReading reading = new ClockReading(nodeName, clock.getBootId(), clock.getMonotonicNanos());
    rollbackDetector.updateRunningTime();
    sharedDisk.updatePause();
    for (Peer peer : peers.values()) {
      peer.sendAddresses(addresses);
      if (isPeerIgnored(peer.getName()) || admission.hasDroppedPromotion()) {
        writer.getCutSaver().removeNode(peer.getName());
      } else {
        peer.sendMarkers(agents.getMarkerWitness()::listNewestMarkers);
        peer.sendKeys(alerts.listKeys());
        peer.sendState(
            writer.getDurableState(),
            sharedClaims,
            closedEpoch,
            repairer.isCatchingUp(),
            sharedDisk.isSaturated(),
            floor,
            reading,
            peers.values());
      }
    }
  }

  /** Returns whether each other group with a share of the newest cut has sent its alerts. */
  private boolean hasReportsOfOtherGroups() {
    long savedEpoch = writer.getDurableState().getWatermark().epoch();
    Set<Integer> reportingGroups = losses.listReportsByGroup().keySet();
    return writer.getView().getEpochsByGroup().entrySet().stream()
        .filter(share -> share.getValue().contains(savedEpoch))
        .map(Map.Entry::getKey)
        .allMatch(group -> group == writer.getView().getGroup() || reportingGroups.contains(group));
  }

  private boolean isOtherPeerResponsive(Peer peer) {
    return peers.values().stream()
        .filter(other -> !other.equals(peer) && !other.isUnresponsive())
        .anyMatch(other -> writer.getCutSaver().getPeerStates().containsKey(other.getName()));
  }

  private boolean isPeerIgnored(String peerName) {
    return instances.isIgnored(
        peerName, reporter -> !requireNonNull(peers.get(reporter)).isUnresponsive());
  }

  private void acceptAuditEntries(ShareAuditEntries shared, Connection connection) {
    audit.acceptSharedEntries(shared, connection);
  }

  private WriterRegistry getWriters() {
    return agents.getWriters();
  }

  private List<ExpiryCheck> listExpiryChecks() {
    return catalogLinks
        .map(CatalogLinks::listExpiryChecks)
        .orElseGet(groups::listExpiryChecks)
        .toList();
  }

  private ExpiryCheckResult createExpiryCheckResult() {
    return expiryChecker.createResult();
  }

  private void sendLossReport(ProtocolMessage report) {
    catalogLinks.ifPresent(links -> links.sendLossReport(report));
    peers.values().forEach(peer -> peer.sendLossReport(report));
  }

  private List<Integer> listSealedTimelines() {
    return admission.hasDroppedPromotion() ? List.of() : catalog.listSealedTimelines();
  }

  private boolean isSealed(int timeline) {
    return listSealedTimelines().contains(timeline)
        || catalogLinks.filter(links -> links.isSealed(timeline)).isPresent();
  }

  private Optional<Acceptor.Session> openSession(Hello remote, Connection connection)
      throws RefusalException {
    if (remote.role() == Role.AGENT && isSealed(remote.timeline())) {
      connection.send(new TimelineSealed());
    }
    if (remote.role() == Role.AGENT || remote.role() == Role.COORDINATOR) {
      Acceptor.requireTimeline(
          remote, writer.getTimeline(), endedTimelines.openRefusedSession(remote, connection));
      admission.admitService(remote);
      if (!gate.hasPeerState() && writer.getMetadata().hasTimeline()) {
        // The markers in a directory of another backup would show a break.
        return Optional.of(new DeferredSession(loop, connection, gate::hasPeerState));
      }
      reportService.recordVersion(remote);
    } else if (remote.role() == Role.STANDBY) {
      admission.admitStandby(remote);
    }
    return switch (remote.role()) {
      case AGENT ->
          Optional.of(
              coordinators
                  .getRelay()
                  .wrapAgentSession(
                      remote.name(), connection, agents.openSession(remote, connection)));
      case STANDBY -> Optional.of(new StandbySession(remote, connection));
      case COORDINATOR ->
          config.coordinators().stream()
              .filter(coordinator -> coordinator.name().equals(remote.name()))
              .findFirst()
              .map(_ -> coordinators.openSession(remote, connection));
      case OPERATOR -> Optional.of(audit.wrapSession(connection, new OperatorSession(connection)));
      case STANDIN, LINK -> Optional.empty();
    };
  }

  /** Returns whether the peer is a node or an administrator. */
  private static boolean isTrusted(Connection connection) {
    return connection
        .getPeerIdentity()
        .filter(peer -> peer.role() == Role.OPERATOR && !peer.hasAccess(AccessRole.ADMIN))
        .isEmpty();
  }

  private void answerRequest(Request request, Connection connection) {
    boolean isForeign =
        admission.isForeignDirectory()
            || admission.hasDroppedPromotion()
            || ((backupIdFile.isOtherBackup(request.backupId())
                    || admission.isDroppedByReader(request.promotions()))
                && !(request.query() instanceof ReadLocalReport));
    if (isForeign && !(request.query() instanceof ReadReport)) {
      // Two backups can have sequences of the same name. The reader turns to another node.
      connection.close();
      return;
    }
    Consumer<Answer> reply = answer -> connection.send(new Reply(request.id(), answer));
    switch (request.query()) {
      case ReadReport query ->
          reportService.answerQuery(query, request.backupId(), isTrusted(connection), reply);
      case ReadLocalReport _ -> reply.accept(reportService.createLocalReport());
      case AcceptAbsence(String peer) -> {
        if (gate.tryAcceptAbsence(peer)) {
          catalog.acceptAbsence(peer);
        }
        reply.accept(reportService.createLocalReport());
      }
      case ReadTopology _ ->
          reply.accept(new StoredTopology(writer.getDurableState().getTopology()));
      case ReadAuditLog _ -> reply.accept(new AuditEntries(audit.listEntries()));
      // The operator's session has recorded it.
      case DeclareRead _ -> reply.accept(new AuditEntries(List.of()));
      case CheckProofs query -> readService.checkProofs(query, reply);
      case ReadStart query -> reply.accept(readService.findStart(query));
      case ReadDeltas query ->
          readService.scheduleRead(
              connection, request.id(), sender -> readService.readDeltas(query, sender));
      case ReadLastDelta(SequenceId sequence) ->
          readService.scheduleRead(
              connection,
              request.id(),
              sender ->
                  readService.readDeltas(
                      new ReadDeltas(
                          sequence,
                          writer
                              .getDurableState()
                              .getSequence(sequence)
                              .getStoredEpochs()
                              .getLast(),
                          1),
                      sender));
      case ReadTails query -> reply.accept(agents.readTails(query));
      case ReadFrames query ->
          readService.scheduleRead(
              connection, request.id(), sender -> readService.readFrames(query, sender));
      case Verify query -> reply.accept(scrubber.verifyStore(query, repairer.getRepairedBytes()));
    }
  }

  /** Stores {@code frame} if there is space, and returns whether it is intact. */
  private boolean acceptFrame(Frame frame) {
    if (!Frames.hasValidChecksum(frame)) {
      LOGGER.warn(
          "dropping damaged frame {} of {} from {}", frame.index(), frame.set(), frame.sequence());
      return false;
    }
    if (!budget.isFull()) {
      writer.offerFrame(frame);
    }
    return true;
  }

  private final class OperatorSession implements AuditService.OperatorHandler {
    private final Connection connection;

    OperatorSession(Connection connection) {
      this.connection = connection;
    }

    @Override
    public void onMessage(Message message) {
      if (message instanceof Request request) {
        answerRequest(request, connection);
      } else if (message instanceof DecisionRequest request) {
        executeDecision(request, _ -> {});
      } else if (message instanceof DecisionProtocol) {
        connection.close();
      }
    }

    @Override
    public void executeDecision(DecisionRequest request, Consumer<Outcome> listener) {
      if (backupIdFile.isOtherBackup(request.backupId())) {
        connection.send(
            new DecisionReply(request.id(), new Unavailable("belongs to another backup")));
      } else if (admission.hasDroppedPromotion()) {
        connection.send(
            new DecisionReply(request.id(), new Unavailable("has a dropped promotion")));
      } else {
        catalog.executeRequest(request, connection, listener);
      }
    }

    @Override
    public void onClose() {
      readService.cancelReads(connection);
    }
  }

  /** A connection from a standby of any group. */
  private final class StandbySession implements Acceptor.Session {
    private Hello remote;
    private final String name;
    private final Connection connection;
    private boolean carriesState;
    private Optional<Acceptor.Session> catalogSession = Optional.empty();

    StandbySession(Hello remote, Connection connection) {
      this.remote = remote;
      name = remote.name();
      this.connection = connection;
    }

    @Override
    public void onMessage(Message message) {
      if (message instanceof Hello repeated && repeated.history() != null) {
        repeatAdmission(remote.addHistory(repeated.history()));
        return;
      }
      // A promotion drops no audit entry, and a node that is recovering records requests too.
      if (message instanceof ShareAuditEntries shared) {
        audit.acceptSharedEntries(shared, connection);
        return;
      }
      if (!(message instanceof Request) && !admission.isAdmitted(remote)) {
        connection.close();
        return;
      }
      switch (message) {
        case Frame frame -> {
          Optional.ofNullable(peers.get(name)).ifPresent(Peer::recordActivity);
          acceptFrame(frame);
        }
        case TopologyUpdate(Topology topology) -> writer.getMetadata().adoptTopology(topology);
        case PeerAddresses addresses when peers.containsKey(name) ->
            instances.mergeAddresses(name, addresses);
        case PeerState _, WitnessMarker _, ShareMarkers _ when isPeerIgnored(name) -> {}
        case WitnessMarker request when peers.containsKey(name) -> {
          if (agents.getMarkerWitness().tryWitnessMarker(request)) {
            connection.send(new MarkerWitnessed(request.requestId()));
          }
        }
        case ShareEpochKey(EpochKey key) when peers.containsKey(name) -> alerts.addKey(key);
        case ShareMarkers shared when peers.containsKey(name) ->
            agents.getMarkerWitness().acceptSharedMarkers(shared.markers());
        case ConsensusProtocol _ when isPeerIgnored(name) -> connection.close();
        case ConsensusProtocol _ -> {
          catalogSession = catalogSession.or(() -> catalog.openPeerSession(name, connection));
          catalogSession.ifPresentOrElse(session -> session.onMessage(message), connection::close);
        }
        case PeerState state when peers.containsKey(name) ->
            acceptState(requireNonNull(peers.get(name)), state);
        case DecisionRequest request
            when peers.containsKey(name)
                && request.operation().isLeaseOperation()
                && !request.needsForwarding() ->
            catalog.executeRequest(request, connection, _ -> {});
        case RepairRequest request -> readService.scheduleRepairRead(connection, request);
        case MissingCuts report -> {
          alerts.acceptReport(report);
          losses.acceptReport(name, report);
        }
        case GroupProgress progress when catalogLinks.isEmpty() -> {
          if (gate.hasPeerState()) {
            groups.acceptProgress(name, connection, progress);
          }
        }
        case ListSequences(List<String> sources) ->
            connection.send(
                new SequenceList(
                    writer.getDurableState().listSequenceEnds().stream()
                        .filter(end -> sources.contains(end.sequence().source()))
                        .toList()));
        case Request request when !(request.query() instanceof AcceptAbsence) ->
            answerRequest(request, connection);
        default -> connection.close();
      }
    }

    private void repeatAdmission(Hello updated) {
      remote = updated;
      try {
        admission.admitStandby(remote);
      } catch (RefusalException _) {
        connection.close();
      }
    }

    private void acceptState(Peer peer, PeerState state) {
      if (!carriesState
          && rollbackDetector.isRollbackSuspected(
              name, state, writer.getDurableState().getState(), isOtherPeerResponsive(peer))) {
        gate.restartRecovery();
      }
      rollbackDetector.recordState(name, state);
      carriesState = true;
      gate.acceptPeerState(name, remote.timeline(), state);
      List<SequenceEnd> sequences = peer.listSequences(state);
      if (!sharedDisk.isLaggingSource(peer)) {
        repairer.updateSource(
            peer, sequences, state.forwardingDelayNanos(), state.otherForwardingDelayNanos());
      }
      peer.acceptState(state);
      groups.acceptPeerState(name, state);
    }

    @Override
    public void onClose() {
      catalogSession.ifPresent(Acceptor.Session::onClose);
      groups.removeConnection(name, connection);
      readService.cancelReads(connection);
      if (carriesState) {
        writer.getCutSaver().removeNode(name);
      }
    }
  }
}
