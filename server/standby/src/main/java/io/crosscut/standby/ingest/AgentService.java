package io.crosscut.standby.ingest;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.crosscut.connector.source.EpochKey;
import io.crosscut.connector.source.Proof;
import io.crosscut.platform.Connection;
import io.crosscut.platform.Message;
import io.crosscut.platform.Platform;
import io.crosscut.platform.codec.UnsupportedFormatException;
import io.crosscut.protocol.frame.DeltaManifest;
import io.crosscut.protocol.frame.FrameSetId;
import io.crosscut.protocol.frame.Frames;
import io.crosscut.protocol.frame.PartialSetTable;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.message.CatalogProtocol.ReadDeltas;
import io.crosscut.protocol.message.CatalogProtocol.ReadTails;
import io.crosscut.protocol.message.CatalogProtocol.Request;
import io.crosscut.protocol.message.CatalogProtocol.StoredTails;
import io.crosscut.protocol.message.CounterLimits;
import io.crosscut.protocol.message.EvidenceProtocol.LateEvidence;
import io.crosscut.protocol.message.EvidenceProtocol.ShareEpochKey;
import io.crosscut.protocol.message.SessionProtocol.Hello;
import io.crosscut.protocol.message.ShippingProtocol.Acknowledgement;
import io.crosscut.protocol.message.ShippingProtocol.AgentReport;
import io.crosscut.protocol.message.ShippingProtocol.AgentState;
import io.crosscut.protocol.message.ShippingProtocol.DirectFrame;
import io.crosscut.protocol.message.ShippingProtocol.Frame;
import io.crosscut.protocol.message.ShippingProtocol.Inventory;
import io.crosscut.protocol.message.ShippingProtocol.NewestMarker;
import io.crosscut.protocol.message.ShippingProtocol.SubscribeBase;
import io.crosscut.protocol.message.Watermark;
import io.crosscut.protocol.session.Acceptor;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.protocol.topology.TopologyVersion;
import io.crosscut.protocol.topology.UnclosedCuts;
import io.crosscut.protocol.writer.WriterRegistry;
import io.crosscut.standby.compaction.DiskBudget;
import io.crosscut.standby.divergence.AlertService;
import io.crosscut.standby.read.ReadService;
import io.crosscut.standby.read.RecentReports;
import io.crosscut.standby.recovery.RecoveryGate;
import io.crosscut.standby.replication.GroupPaths;
import io.crosscut.standby.replication.Peer;
import io.crosscut.standby.scrub.LossDetector;
import io.crosscut.standby.store.DurableState;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Receives the agents' frames and reports, and acknowledges the frames that this node stores. */
public final class AgentService {
  /** Stores and forwards the agents' frames. */
  public interface FrameReceiver {
    void acceptFrame(Frame frame, boolean needsForwarding);
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(AgentService.class);
  private static final long ACKNOWLEDGEMENT_INTERVAL_NANOS = MILLISECONDS.toNanos(25);
  private static final int ROUNDS_PER_SPARE_ACKNOWLEDGEMENT = 20;

  private static final long MAX_QUEUED_BYTES = 64 << 10;

  private final RandomGenerator random;
  private final StoreWriter writer;
  private final RecoveryGate gate;
  private final DiskBudget budget;
  private final ReadService readService;
  private final AlertService alerts;
  private final GroupPaths paths;
  private final FrameReceiver frameReceiver;
  private final Set<AgentSession> sessions = new LinkedHashSet<>();
  private final WriterRegistry writers;

  private final MarkerWitness markerWitness;
  private final LinkScheduler scheduler;
  private final LossDetector losses;
  private final RecentReports<AgentState> agentStates;
  private long acknowledgementRound;
  private long sealRequestId;

  public AgentService(
      Platform platform,
      Path dataDirectory,
      StoreWriter writer,
      RecoveryGate gate,
      DiskBudget budget,
      ReadService readService,
      AlertService alerts,
      LinkScheduler scheduler,
      LossDetector losses,
      WitnessedMarkers witnessedMarkers,
      Collection<Peer> peers,
      GroupPaths paths,
      FrameReceiver frameReceiver) {
    random = platform.random();
    agentStates = new RecentReports<>(platform.clock());
    this.writer = writer;
    this.gate = gate;
    this.budget = budget;
    this.readService = readService;
    this.alerts = alerts;
    this.paths = paths;
    this.frameReceiver = frameReceiver;
    this.scheduler = scheduler;
    this.losses = losses;
    writers = new WriterRegistry(platform, dataDirectory, new StandbyWitness());

    markerWitness = new MarkerWitness(platform.clock(), writer, writers, witnessedMarkers, peers);
    platform.loop().scheduleRepeatedly(ACKNOWLEDGEMENT_INTERVAL_NANOS, this::sendAcknowledgements);
  }

  /** Admits any agent of the timeline. It can ship once it has a source and this node's vote. */
  public Acceptor.Session openSession(Hello agent, Connection connection) {
    AgentSession session = new AgentSession(agent, connection);
    sessions.add(session);
    return session.member.wrapSession(session);
  }

  private Optional<SourceHistory> findSourceOf(Hello agent) {
    return writer.getView().findSourceOfAgent(agent.timeline(), agent.name());
  }

  public MarkerWitness getMarkerWitness() {
    return markerWitness;
  }

  public WriterRegistry getWriters() {
    return writers;
  }

  /** Returns the recent state of each agent, also of those that are not their source's writer. */
  public Map<String, AgentState> getAgentStates() {
    return agentStates.listRecent();
  }

  /** Returns the writers' recent reports, by the agents' names in the topology. */
  public Map<String, AgentReport> getReports() {
    return scheduler.getReports();
  }

  public void setSealRequested(boolean requested) {
    if (requested != (sealRequestId != 0)) {
      sealRequestId = requested ? random.nextLong(1, Long.MAX_VALUE) : 0;
    }
  }

  /** Returns whether every agent has seen the present request to seal. */
  public boolean isSealAcknowledged() {
    Map<String, AgentReport> recent = getReports();
    return sealRequestId != 0
        && writer.getView().listAssignedSources().stream()
            .allMatch(
                source -> {
                  AgentReport report = recent.get(source.agent());
                  return report != null && report.sealRequestIds().contains(sealRequestId);
                });
  }

  /**
   * Acknowledges once per interval instead of once per fsync, since saving a cut needs no
   * acknowledgement.
   */
  private void sendAcknowledgements() {
    paths.updatePaths();
    markerWitness.retryRequests();
    boolean includeSpares = acknowledgementRound++ % ROUNDS_PER_SPARE_ACKNOWLEDGEMENT == 0;
    LinkScheduler.Schedule schedule =
        scheduler.updateSchedule(
            writer.getView().listAssignedSources().stream().map(SourceHistory::agent).toList());
    for (AgentSession session : sessions) {
      if (session.isFenced()) {
        session.connection.close();
      } else if (session.subscribed
          && (includeSpares || !session.spare)
          && (session.subscribedBase == null || session.member.mayWrite())
          && session.connection.getQueuedBytes() < MAX_QUEUED_BYTES) {
        findSourceOf(session.agent)
            .ifPresent(source -> session.sendAcknowledgement(source, schedule));
      }
    }
  }

  public StoredTails readTails(ReadTails query) {
    return new StoredTails(writers.listTails(query.sequence(), query.agent()));
  }

  private final class StandbyWitness implements WriterRegistry.Witness {
    @Override
    public NewestMarker getNewestMarker(Hello agent) {
      return findSourceOf(agent).map(markerWitness::getNewestMarker).orElse(NewestMarker.NONE);
    }

    @Override
    public List<Proof> listRefusedProofs(Hello agent) {
      return findSourceOf(agent).map(alerts::listRefusedProofs).orElse(List.of());
    }

    @Override
    public @Nullable UnclosedCuts findUnclosedCuts(Hello agent) {
      return findSourceOf(agent)
          .map(
              source ->
                  readService
                      .getMissingDependencies()
                      .findUnclosedCuts(source, getAcknowledgedEpoch()))
          .orElse(null);
    }

    @Override
    public long getAcknowledgedEpoch() {
      return writer.getRetention().findAcknowledgedEpoch(writer.getView().getTopology());
    }

    @Override
    public boolean hasTopology(TopologyVersion version) {
      return !version.isNewerThan(writer.getDurableState().getTopology().getVersion());
    }

    @Override
    public void onUnreportedBreak() {

      losses.publishChanges();
    }
  }

  private final class AgentSession implements Acceptor.Session {
    /** Has the name that all agents of the source share. */
    final Hello agent;

    final String ownName;
    final Connection connection;
    final WriterRegistry.Member member;
    boolean subscribed;
    boolean spare;
    private final PartialSetTable reportedSets = new PartialSetTable();
    private boolean seeding;
    private @Nullable SequenceId subscribedBase;

    AgentSession(Hello agent, Connection connection) {
      this.agent = agent.removeAgentSuffix();
      ownName = agent.name();
      this.connection = connection;
      member = writers.openMember(this.agent, connection);
    }

    boolean isFenced() {
      return agent.timeline() != writer.getTimeline();
    }

    void sendAcknowledgement(SourceHistory source, LinkScheduler.Schedule schedule) {
      DurableState durableState = writer.getDurableState();
      SequenceId sequence = requireNonNullElse(subscribedBase, source.getCurrentSequence());
      // A node that does not store the source would delete what it acknowledged.
      boolean stored =
          writer.getView().getShare(sequence.getDeltas()).lastStoredEpoch()
              >= Math.max(1, writer.getRetention().floorEpoch());
      Watermark watermark = durableState.getWatermark();
      connection.send(
          new Acknowledgement(
              sequence,
              reportedSets.extractChanges(
                  stored ? durableState.getSequence(sequence).inventory() : Inventory.EMPTY),
              markerWitness.getNewestMarker(source),
              !durableState.listBaseEpochs(sequence.getDeltas()).isEmpty(),
              watermark.timeline() == agent.timeline() ? watermark.epoch() : 0,
              schedule.getOldestEpochOfOthers(agent.name()),
              schedule.backloggedCount(),
              !stored
                  || writer.isCongested(sequence)
                  || budget.isFull()
                  || (!sequence.isBase() && budget.isReservedForOthers(source, seeding)),
              paths.hasFailedPeer(),
              budget.getWindowBytes(),
              stored && budget.needsReseed(source),
              losses.getBaseState(sequence),
              sealRequestId,
              !gate.isOpen(),
              durableState.getTopology().epoch(),
              markerWitness.listPendingManifests(sequence),
              paths.getSlowNode(),
              paths.getForwardingDelayNanos(),
              schedule.queueingNanos(),
              writer.getWriteDelayNanos()));
    }

    @Override
    public void onMessage(Message message) {
      switch (message) {
        case Frame frame when member.mayWrite() && ownsSequence(frame.sequence()) ->
            receiveFrame(frame, true);
        case DirectFrame(Frame frame) when member.mayWrite() && ownsSequence(frame.sequence()) ->
            receiveFrame(frame, false);
        case AgentReport report -> {
          subscribed = true;
          spare = report.state() == AgentState.SPARE;
          seeding = report.seeding() != null;
          if (!spare) {
            agentStates.addReport(ownName, report.state());
          }
          if (!spare && !member.isVoteGrantedToOther()) {
            scheduler.addReport(agent.name(), report);
          }
        }
        case ShareEpochKey(EpochKey key) -> alerts.addKey(key);
        // Another standby has a promotion, which 'recover' may have dropped. If it is valid, the
        // fence closes this session, and the agent repeats the evidence on its next connection.
        case LateEvidence _ -> {}
        case SubscribeBase(SequenceId base) when ownsSequence(base) -> {
          subscribed = true;
          subscribedBase = base;
        }
        case Request(long id, ReadDeltas query, _, _) when ownsSequence(query.sequence()) ->
            readService.scheduleRead(connection, id, reply -> readService.readDeltas(query, reply));
        default -> connection.close();
      }
    }

    @Override
    public void onClose() {
      sessions.remove(this);
      readService.cancelReads(connection);
    }

    private void receiveFrame(Frame frame, boolean needsForwarding) {
      if (!isConsistent(frame)) {
        connection.close();
      } else if (frame.set().kind() == FrameSetId.Kind.MANIFEST && !frame.sequence().isBase()) {
        receiveManifest(frame, needsForwarding);
      } else {
        frameReceiver.acceptFrame(frame, needsForwarding);
      }
    }

    private void receiveManifest(Frame frame, boolean needsForwarding) {
      try {
        markerWitness.offerManifest(
            agent.name(), member, frame, () -> frameReceiver.acceptFrame(frame, needsForwarding));
      } catch (IOException e) {
        LOGGER.warn(
            "dropping the manifest of {}: {}",
            frame.sequence().describeDelta(frame.set().getEpoch()),
            e.getMessage());
      }
    }

    /** A damaged frame and a manifest of a later release are dropped, and close no connection. */
    private boolean isConsistent(Frame frame) {
      SequenceId sequence = frame.sequence();
      // Only compaction builds the other bases.
      if (sequence.isBase() && sequence.baseEpoch() != sequence.generation() - 1) {
        return false;
      }
      try {
        DeltaManifest.checkFrame(frame);
      } catch (UnsupportedFormatException _) {
        return true;
      } catch (IOException _) {
        return !Frames.hasValidChecksum(frame);
      }
      // The coordinators continue above the epoch of every stored manifest.
      return CounterLimits.isPlausible(
          frame.set().getEpoch(), writer.getView().getTopology().epoch());
    }

    private boolean ownsSequence(SequenceId sequence) {
      return !isFenced()
          && findSourceOf(agent)
              .filter(source -> source.hasIdentity(sequence.timeline(), sequence.source()))
              .isPresent();
    }
  }
}
