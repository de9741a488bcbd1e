package io.crosscut.agent;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.agent.closure.ClosedMarkerWriter;
import io.crosscut.agent.divergence.EvidenceSender;
import io.crosscut.agent.election.Election;
import io.crosscut.agent.election.TakeoverElection;
import io.crosscut.agent.election.WriterElection;
import io.crosscut.agent.generation.GenerationController;
import io.crosscut.agent.generation.RunningGeneration;
import io.crosscut.agent.marker.MarkerPlacer;
import io.crosscut.agent.marker.MarkerWriter;
import io.crosscut.agent.shipping.DamagedBlobs;
import io.crosscut.agent.shipping.FrameSender;
import io.crosscut.agent.shipping.ReplicaGroups;
import io.crosscut.agent.source.AdoptionFile;
import io.crosscut.agent.source.ClosureAdapter;
import io.crosscut.agent.source.SealController;
import io.crosscut.agent.source.SourceAccess;
import io.crosscut.agent.source.SourceContext;
import io.crosscut.connector.source.CommittedSource;
import io.crosscut.connector.source.EpochKey;
import io.crosscut.platform.Message;
import io.crosscut.protocol.config.NodeConfig.AgentConfig;
import io.crosscut.protocol.epoch.EpochFeed;
import io.crosscut.protocol.message.ClosureProtocol;
import io.crosscut.protocol.message.ClosureProtocol.ClosureDelayed;
import io.crosscut.protocol.message.ClosureProtocol.WriterBusy;
import io.crosscut.protocol.message.EpochRecord;
import io.crosscut.protocol.message.ShippingProtocol.AgentReport;
import io.crosscut.protocol.message.ShippingProtocol.AgentState;
import io.crosscut.protocol.message.ShippingProtocol.SeedProgress;
import io.crosscut.protocol.topology.HistoryBreak;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.protocol.topology.Topology;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The parts of an agent that run only in its active process, once the source is ready. It passes
 * the coordinators' messages to them, and reports their state.
 */
final class ActiveAgent implements EpochFeed.Listener {
  private static final Logger LOGGER = LoggerFactory.getLogger(ActiveAgent.class);
  private static final long RETRY_INTERVAL_NANOS = MILLISECONDS.toNanos(100);
  private static final long INSPECTION_INTERVAL_NANOS = SECONDS.toNanos(10);

  private final SourceContext context;
  private final SourceAccess access;
  private final String sourceName;
  private final boolean startedWithEmptyJournal;
  private final ReplicaGroups groups;
  private final SealController seal;
  private final Election election;
  private final EpochFeed feed;
  private final MarkerWriter markerWriter;
  private final GenerationController generations;
  private @Nullable String sourceMismatch;
  private @Nullable Topology deferredTopology;
  private List<Long> sealRequestIds = List.of();

  ActiveAgent(SourceContext context, AgentConfig self, ReplicaGroups groups) {
    this.context = context;
    this.groups = groups;
    access = context.access();
    sourceName = self.source();
    startedWithEmptyJournal = context.journal().getLastEpoch() == 0;
    // The journal's markers expose any later loss.
    if (startedWithEmptyJournal && !requireNonNullElse(self.promotedEmpty(), false)) {
      context
          .source()
          .enablePromotedDataCheck(
              new AdoptionFile(context.platform().disk(), context.config(), self));
    }
    seal = new SealController(context, groups);
    EvidenceSender.startSender(context, groups);

    feed =
        new EpochFeed(
            context.platform(), context.config(), self, context.journal().getLastEpoch(), this);
    ClosureAdapter closure = context.source().getClosure();
    if (closure == null) {
      election = new WriterElection(context, groups, this::advanceState);
      markerWriter =
          new MarkerPlacer(context, feed::checkSourceEpoch, this::pollSource, this::handleFailure);
    } else {
      ClosedMarkerWriter closedMarkers =
          new ClosedMarkerWriter(
              context,
              closure,
              feed::broadcastMessage,
              this::pollSource,
              this::advanceState,
              this::handleFailure);
      election =
          new TakeoverElection(context, groups, closedMarkers, this::isSeeding, this::advanceState);
      markerWriter = closedMarkers;
    }
    generations =
        new GenerationController(context, groups, election, seal, markerWriter, feed::sendChange);
    context.platform().loop().scheduleRepeatedly(FrameSender.INTERVAL_NANOS, this::runTimers);
    context.platform().loop().scheduleRepeatedly(RETRY_INTERVAL_NANOS, this::advanceState);
    if (context.source().inspectsServer()) {
      scheduleInspection();
    }
  }

  /**
   * Calls {@link SealController#updateSeal}. The next report confirms a seal request only if the
   * source has the standbys' markers, because an old disk lacks the seal and may have taken writes.
   */
  void updateSeal() {
    List<Long> requestIds = seal.updateSeal(election);
    sealRequestIds =
        election.isElected() && getSendingEpoch() > 0 && findDivergence().isEmpty()
            ? requestIds
            : List.of();
  }

  AgentReport createReport(long roundTripNanos) {
    return new AgentReport(
            getState(),
            findRefusal()
                .or(this::findDivergence)
                .or(this::findSourceFailure)
                .or(this::findDamage)
                .or(() -> election.findWaitingReplacement().filter(_ -> access.isStalled()))
                .orElse(""),
            markerWriter.getMarkerEpoch(),
            getSendingEpoch(),
            feed.getUnopenedEpoch(),
            roundTripNanos,
            context.progress().sentBytes,
            findSeedProgress().orElse(null),
            sealRequestIds,
            election.listRefusedCopies())
        .withSourceFindings(context.progress().untrackedWriteCount, election.isSourceEmpty());
  }

  @Override
  public void readSourceEpoch(LongConsumer callback) {
    access.submit(context.source()::getHighestEpoch, callback::accept, () -> callback.accept(0));
  }

  @Override
  public void readKey(Consumer<EpochKey> callback) {
    access.submitDespiteDivergence(
        context.source()::findEpochKey, key -> key.ifPresent(callback), () -> {});
  }

  @Override
  public void installKey(EpochKey key, Consumer<Boolean> callback) {
    // First, so that the standbys can verify each proof that the service signs with it.
    groups
        .listConnectedGroups()
        .forEach(group -> group.getLinks().forEach(link -> link.shareKey(key)));
    access.submitDespiteDivergence(
        () -> context.source().installEpochKey(key), callback, () -> callback.accept(false));
  }

  @Override
  public void onTopology(Topology topology) {
    topology
        .findSourceOfAgent(context.hello().timeline(), context.hello().name())
        .ifPresent(source -> followSource(topology, source));
  }

  /** An agent with another source cannot be elected, and its remedy may need a commit. */
  @Override
  public boolean isWriter() {
    return sourceMismatch != null || election.representsSource();
  }

  @Override
  public void onSourceHint(SourceHistory source) {
    if (generations.getHistory() != null) {
      return;
    }
    if (!source.getName().equals(sourceName)) {
      refuseSource(source);
    } else if (groups.isConfigured(source.placement().getGroup())) {
      groups.followSource(source);
      election.followSource(source);
    }
  }

  @Override
  public void onRecords(List<EpochRecord> records) {
    markerWriter.acceptRecords(records);
  }

  @Override
  public void onSubscribed(Consumer<Message> coordinator) {
    if (markerWriter instanceof ClosedMarkerWriter closedMarkers) {
      closedMarkers.handleSubscription(coordinator);
    }
  }

  @Override
  public void onClosureMessage(ClosureProtocol message, Consumer<Message> coordinator) {
    if (message instanceof ClosureDelayed(long delayNanos)
        && election instanceof TakeoverElection takeover) {
      takeover.recordClosureDelay(delayNanos);
    } else if (message instanceof WriterBusy && election instanceof TakeoverElection takeover) {
      takeover.recordBusyWriter();
    } else if (markerWriter instanceof ClosedMarkerWriter closedMarkers) {
      closedMarkers.handleMessage(message, coordinator);
    }
  }

  private void followSource(Topology topology, SourceHistory source) {
    if (!source.getName().equals(sourceName)) {
      refuseSource(source);
      return;
    }
    sourceMismatch = null;
    if (generations.getHistory() == null && !groups.isConfigured(source.placement().getGroup())) {
      deferTopology(topology, source);
      return;
    }
    deferredTopology = null;
    context.progress().topologyEpoch = topology.epoch();
    context
        .source()
        .setCommittedSource(
            new CommittedSource(
                source.definition(),
                source.streamFirstEpochs(),
                topology.listCurrentSources().stream().map(SourceHistory::definition).toList(),
                requiresPromotedData(topology, source)));
    groups.followSource(source);
    election.followSource(source);
    generations.followSource(source);
  }

  /**
   * A promotion creates the first sources of each timeline after the first. A separate backup lacks
   * the preceding timeline, which names them, so it requires promoted data of all its first sources
   * until they have a marker.
   */
  private boolean requiresPromotedData(Topology topology, SourceHistory source) {
    if (source.timeline() == 1
        || (context.source().getClosure() != null && source.generations().size() > 1)
        || !source.breaks().stream().allMatch(HistoryBreak::isFromCopy)) {
      return false;
    }
    List<SourceHistory> predecessors = topology.listSourcesAt(source.getFirstEpoch() - 1);
    return predecessors.isEmpty()
        ? startedWithEmptyJournal && source.generations().size() == 1
        : predecessors.stream()
            .anyMatch(
                predecessor ->
                    predecessor.timeline() < source.timeline()
                        && predecessor.getName().equals(source.getName()));
  }

  /** Keeps the records and snapshots of {@code sourceName} from being stored as another source. */
  private void refuseSource(SourceHistory assigned) {
    sourceMismatch =
        ("[[agent]] '%s' has source '%s', but the topology assigns it '%s'; set source = \"%3$s\""
             + " and restart it, or reassign it with an empty data_directory and 'crosscut topology"
             + " apply'")
            .formatted(assigned.agent(), sourceName, assigned.getName());
    LOGGER.error("{}", sourceMismatch);
    election.followSource(null);
    generations.followSource(null);
  }

  /** The edited configuration can reach this host after the topology that adds its source. */
  private void deferTopology(Topology topology, SourceHistory source) {
    if (deferredTopology == null) {
      LOGGER.warn(
          "the topology assigns {} to group {}, which the configuration lacks; no cut is saved"
              + " until its [[standby]] tables are added",
          source.getName(),
          source.placement().getGroup());
    }
    deferredTopology = topology;
  }

  private void runTimers() {
    if (deferredTopology != null) {
      onTopology(deferredTopology);
    }
    generations.runTimers();
  }

  private void advanceState() {
    generations.advanceState();
  }

  /** A failed seeding does not count, because another host's may succeed. */
  private boolean isSeeding() {
    return (generations.isStartingGeneration() && generations.findSeedingFailure().isEmpty())
        || findSeedProgress().isPresent();
  }

  /** The size of a snapshot is unknown until it is open. */
  private Optional<SeedProgress> findSeedProgress() {
    return generations.isCopyingServer() && access.findFailure().isEmpty()
        ? Optional.of(new SeedProgress(0, 0))
        : generations.findRunningGeneration().map(RunningGeneration::getSeedProgress);
  }

  /** A server can reload its settings without closing a connection. */
  private void scheduleInspection() {
    context
        .platform()
        .loop()
        .schedule(
            INSPECTION_INTERVAL_NANOS,
            () ->
                access.submitDespiteDivergence(
                    () -> {
                      context.source().verifyServerSettings();
                      return true;
                    },
                    _ -> scheduleInspection(),
                    this::scheduleInspection));
  }

  private void pollSource() {
    generations.findRunningGeneration().ifPresent(RunningGeneration::pollSource);
  }

  private void handleFailure() {
    generations.handleFailure();
  }

  private AgentState getState() {
    if (findRefusal().isPresent()) {
      return sourceMismatch != null || election.isRefused()
          ? AgentState.REFUSED
          : AgentState.OUTVOTED;
    }
    if (findDivergence().isPresent()) {
      return AgentState.DIVERGED;
    }
    if (findSourceFailure().isPresent()) {
      return AgentState.SOURCE_FAILING;
    }
    if (generations.getHistory() == null) {
      return AgentState.NOT_IN_TOPOLOGY;
    }
    if (!election.runsGeneration()) {
      return AgentState.CANDIDATE;
    }
    if (findDamage().isPresent()) {
      return AgentState.SOURCE_DAMAGED;
    }
    if (generations.isCopyingServer()) {
      return AgentState.STARTING_GENERATION;
    }
    if (access.isStalled()) {
      return AgentState.DISK_STALLED;
    }
    if (!election.isElected()) {
      return AgentState.RESUMING;
    }
    if (generations.isStartingGeneration()) {
      return AgentState.STARTING_GENERATION;
    }
    if (markerWriter.isAwaitingAnnouncement()) {
      return AgentState.EPOCH_NOT_ANNOUNCED;
    }
    return getSendingEpoch() > 0 ? AgentState.SHIPPING : AgentState.RESUMING;
  }

  private long getSendingEpoch() {
    return generations.findRunningGeneration().map(RunningGeneration::getSendingEpoch).orElse(0L);
  }

  private Optional<String> findRefusal() {
    return Optional.ofNullable(sourceMismatch).or(election::findRefusal);
  }

  /** Only an elected process reports its own divergence: any other may be an old image. */
  private Optional<String> findDivergence() {
    SourceHistory history = generations.getHistory();
    return history != null && history.state() == SourceHistory.State.DIVERGED
        ? history.findCurrentBreak().map(HistoryBreak::detail)
        : access.getDivergence().filter(_ -> election.isElected());
  }

  private Optional<String> findSourceFailure() {
    return generations
        .findSeedingFailure()
        .filter(_ -> !access.isFailing())
        .or(access::findFailure)
        .map(failure -> failure + election.findWaitingReplacement().map("; "::concat).orElse(""));
  }

  private Optional<String> findDamage() {
    SourceHistory history = generations.getHistory();
    Set<DamagedBlobs> blobs = context.progress().damagedBlobs;
    return history != null && !blobs.isEmpty()
        ? Optional.of(DamagedBlobs.describeDamage(blobs, history.definition().streams()))
        : access
            .getDamage()
            .map(
                cause ->
                    cause
                        + "; repair the service's files or restore it, and run 'crosscut reseed'");
  }
}
