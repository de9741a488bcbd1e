package io.crosscut.agent;

import static io.crosscut.protocol.config.ClusterConfig.QUORUM;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.connector.source.EpochKey;
import io.crosscut.connector.source.Marker;
import io.crosscut.protocol.config.NodeConfig.AgentConfig;
import io.crosscut.protocol.epoch.EpochFeed;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.marker.MarkerEntry;
import io.crosscut.protocol.marker.MarkerJournal;
import io.crosscut.protocol.message.EpochRecord;
import io.crosscut.protocol.message.ShippingProtocol.Acknowledgement;
import io.crosscut.protocol.message.ShippingProtocol.AgentState;
import io.crosscut.protocol.message.ShippingProtocol.NewestMarker;
import io.crosscut.protocol.message.ShippingProtocol.RefusedCopy;
import io.crosscut.protocol.message.ShippingProtocol.SeedProgress;
import io.crosscut.protocol.topology.Generation;
import io.crosscut.protocol.topology.HistoryBreak;
import io.crosscut.protocol.topology.Placement;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.protocol.topology.Topology;
import io.crosscut.protocol.topology.TopologyChange;
import io.crosscut.protocol.topology.TopologyChange.FinishMove;
import io.crosscut.protocol.topology.TopologyChange.ReportBreak;
import io.crosscut.protocol.topology.TopologyChange.StartGeneration;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the agent follow its source's entry in the topology. It is in one of these states:
 *
 * <ul>
 *   <li>running the newest generation: placing markers, shipping, and perhaps seeding;
 *   <li>needing a generation ({@code seedCause}), which waits until two standbys have confirmed
 *       that the source has lost nothing;
 *   <li>requesting a generation for an open snapshot ({@code openSnapshot});
 *   <li>diverged: reporting the break, then waiting for an operator's request to reseed;
 *   <li>refused, because another process is the writer or the source is not the topology's.
 * </ul>
 *
 * <p>Until the {@link WriterElection} has chosen this process, it only places markers.
 */
final class GenerationController implements EpochFeed.Listener {
  private static final Logger LOGGER = LoggerFactory.getLogger(GenerationController.class);
  private static final long RETRY_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

  /** Long enough for standbys to complete a base from each other's frames. */
  private static final long MISSING_BASE_TIMEOUT_NANOS = SECONDS.toNanos(3);

  private final SourceContext context;
  private final SourceAccess access;
  private final ReplicaGroups groups;
  private final SealController seal;
  private final MarkerPlacer placer;
  private final EpochFeed feed;
  private final WriterElection election;
  private final String sourceName;
  private @Nullable String sourceMismatch;
  private @Nullable SourceHistory history;
  private @Nullable Topology deferredTopology;
  private long adoptedGeneration;
  private @Nullable DeltaRouter router;
  private @Nullable Seeder seeder;
  private Generation.@Nullable Cause seedCause;
  private @Nullable OpenSnapshot openSnapshot;
  private long missingBaseNanos;
  private boolean busy;

  /**
   * The source is new or has lost its disk, so it does not know whether a switchover has sealed it.
   */
  private boolean sealUnknown;

  /** The source must be ready. */
  GenerationController(SourceContext context, AgentConfig self, ReplicaGroups groups) {
    this.context = context;
    seal = new SealController(context, groups);
    sealUnknown = context.journal().getLastEpoch() == 0;
    this.groups = groups;
    access = context.access();
    sourceName = self.source();
    election = new WriterElection(context, groups, this::advanceState);
    feed =
        new EpochFeed(
            context.platform(), context.config(), self, context.journal().getLastEpoch(), this);
    placer =
        new MarkerPlacer(context, feed::checkSourceEpoch, this::pollSource, this::handleFailure);
    context.platform().loop().scheduleRepeatedly(FrameSender.INTERVAL_NANOS, this::runTimers);
    context.platform().loop().scheduleRepeatedly(RETRY_INTERVAL_NANOS, this::advanceState);
  }

  /**
   * Acts like {@link SealController#updateSeal}, but confirms no request before the standbys'
   * markers are found in the source's history. An older disk lacks the seal, and may have taken
   * writes.
   */
  List<Long> updateSeal() {
    if (election.isRefused()) {
      return List.of();
    }
    List<Long> requestIds = seal.updateSeal();
    return election.isElected() && getSendingEpoch() > 0 && findDivergence().isEmpty()
        ? requestIds
        : List.of();
  }

  AgentState getState() {
    if (findRefusal().isPresent()) {
      return sourceMismatch != null || election.isRefused()
          ? AgentState.REFUSED
          : AgentState.OUTVOTED;
    }
    if (findDivergence().isPresent()) {
      return AgentState.DIVERGED;
    }
    if (history == null) {
      return AgentState.NOT_IN_TOPOLOGY;
    }
    if (findDamage().isPresent()) {
      return AgentState.SOURCE_DAMAGED;
    }
    if (access.isStalled()) {
      return AgentState.DISK_STALLED;
    }
    if (!election.isElected()) {
      return AgentState.RESUMING;
    }
    if (seedCause != null || openSnapshot != null) {
      return AgentState.STARTING_GENERATION;
    }
    if (placer.isAwaitingAnnouncement()) {
      return AgentState.EPOCH_NOT_ANNOUNCED;
    }
    return getSendingEpoch() > 0 ? AgentState.SHIPPING : AgentState.RESUMING;
  }

  Optional<String> findRefusal() {
    return Optional.ofNullable(sourceMismatch).or(election::findRefusal);
  }

  List<RefusedCopy> listRefusedCopies() {
    return election.listRefusedCopies();
  }

  /** A process that is not elected may be an old image of a healthy source. */
  Optional<String> findDivergence() {
    return history != null && history.state() == SourceHistory.State.DIVERGED
        ? history.findCurrentBreak().map(HistoryBreak::detail)
        : access.getDivergence().filter(_ -> election.isElected());
  }

  Optional<String> findDamage() {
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

  long getUnopenedEpoch() {
    return feed.getUnopenedEpoch();
  }

  long getMarkerEpoch() {
    return placer.getMarkerEpoch();
  }

  long getSendingEpoch() {
    return router == null ? 0 : router.getSendingEpoch();
  }

  @Nullable SeedProgress getSeedProgress() {
    return seeder == null ? null : seeder.getProgress();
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
    access.submitDespiteDivergence(
        () -> context.source().installEpochKey(key), callback, () -> callback.accept(false));
  }

  @Override
  public void onTopology(Topology topology) {
    topology
        .findSourceOfAgent(context.hello().timeline(), context.hello().name())
        .ifPresent(
            source -> {
              if (!source.getName().equals(sourceName)) {
                refuseSource(source);
                return;
              }
              sourceMismatch = null;
              if (history == null && !groups.isConfigured(source.placement().getGroup())) {
                deferTopology(topology, source);
                return;
              }
              deferredTopology = null;
              history = source;
              context.progress().topologyEpoch = topology.epoch();
              context.progress().streamCount = source.streamFirstEpochs().size();
              groups.followSource(source);
              election.followSource(source);
              if (!sealUnknown) {
                admitStreams(source);
              }
              advanceState();
            });
  }

  @Override
  public boolean mayPromise() {
    return !election.isRefused();
  }

  @Override
  public void onRecords(List<EpochRecord> records) {
    placer.acceptRecords(records);
  }

  /**
   * Neither this agent's records nor a snapshot may be stored under the name of {@code assigned}.
   */
  private void refuseSource(SourceHistory assigned) {
    sourceMismatch =
        ("[[agent]] '%s' has source '%s', but the topology assigns it '%s'; set source = \"%3$s\""
             + " and restart it, or reassign it with an empty data_directory and 'crosscut topology"
             + " apply'")
            .formatted(assigned.agent(), sourceName, assigned.getName());
    LOGGER.error("{}", sourceMismatch);
    history = null;
    adoptedGeneration = 0;
    election.followSource(null);
    stopGeneration();
    discardSnapshot();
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

  private void admitStreams(SourceHistory source) {
    access.submitDespiteDivergence(
        () -> {
          context
              .source()
              .admitStreams(
                  source.streamFirstEpochs().size(), source.streamFirstEpochs().getLast());
          return true;
        },
        _ -> {},
        () -> {});
  }

  private void advanceState() {
    SourceHistory source = history;
    if (source == null || busy) {
      return;
    }
    if (election.isRefused()) {
      stopGeneration();
      discardSnapshot();
      return;
    }
    election.listChanges().forEach(feed::sendChange);
    if (sealUnknown) {
      if (!election.isElected() || (!seal.sealIfRequested() && !seal.isKnownUnrequested())) {
        return;
      }
      sealUnknown = false;
      admitStreams(source);
    }
    followHistory(source);
    groups.closeUnusedGroups();
  }

  private void followHistory(SourceHistory source) {
    Generation generation = source.generations().getLast();
    Optional<String> divergence = access.getDivergence();
    boolean unreportedBreak = divergence.isPresent() && !source.isCurrentGenerationBroken();
    if (unreportedBreak || source.state() == SourceHistory.State.DIVERGED) {
      stopGeneration();
      discardSnapshot();
      // The generation continues if the break is withdrawn.
      adoptedGeneration = 0;
      if (unreportedBreak && election.isElected()) {
        reportBreak(source, divergence.orElseThrow());
      }
    } else if (openSnapshot != null && openSnapshot.id() == generation.snapshotId()) {
      adoptGeneration(source, openSnapshot);
    } else if (openSnapshot != null) {
      sendChange(
          new StartGeneration(
              source.getName(),
              generation.firstEpoch(),
              openSnapshot.cause(),
              openSnapshot.id(),
              openSnapshot.highestEpoch()));
    } else if (source.state() == SourceHistory.State.RESEED_REQUESTED) {
      openSnapshot(source, Generation.Cause.OPERATOR_REQUEST);
    } else if (adoptedGeneration != generation.firstEpoch()) {
      adoptGeneration(source, null);
    } else if (seedCause != null) {
      openSnapshot(source, seedCause);
    } else if (groups.isReseedRequested()) {
      openSnapshot(source, Generation.Cause.STANDBYS_FULL);
    } else if (DamagedBlobs.needsReseed(context.progress().damagedBlobs) || groups.isBaseLost()) {
      openSnapshot(source, Generation.Cause.DAMAGED_DATA);
    } else if (router != null) {
      Placement placement = source.placement();
      router.followPlacement(placement);
      // The operator of a switchover may not know the target group.
      if (router.isTargetReady(!generation.startsEmpty()) && seal.isKnownUnrequested()) {
        sendChange(
            new FinishMove(
                source.getName(),
                generation.firstEpoch(),
                placement.assignments().getLast().firstEpoch(),
                placement.targetGroup()));
      }
    }
  }

  private void sendChange(TopologyChange change) {
    if (election.isElected()) {
      feed.sendChange(change);
    }
  }

  /** Runs the newest generation if the journal belongs to it or can start it. */
  private void adoptGeneration(SourceHistory source, @Nullable OpenSnapshot seed) {
    Generation generation = source.generations().getLast();
    stopGeneration();
    adoptedGeneration = generation.firstEpoch();
    seedCause = null;
    busy = true;
    access.submit(
        () -> prepareJournal(generation, seed),
        prepared -> {
          busy = false;
          if (prepared.isEmpty()) {
            seedCause =
                generation.startsEmpty()
                    ? Generation.Cause.EXISTING_DATA
                    : Generation.Cause.SEEDING_INTERRUPTED;
          } else if (history != null && history.generations().getLast().equals(generation)) {
            router =
                new DeltaRouter(
                    context, history, prepared.get().first(), groups, this::handleFailure);
            placer.start(prepared.get().last());
            seeder =
                seed == null
                    ? null
                    : new Seeder(
                        context,
                        source.getCurrentSequence().getSeedBase(),
                        seed,
                        groups.openConnections(
                            source.placement().getGroupAt(generation.firstEpoch())),
                        this::handleFailure);
            openSnapshot = null;
          }
          discardSnapshot();
          advanceState();
        },
        () -> busy = false);
  }

  /**
   * Runs on the source thread. Returns the oldest epoch to resume at and the last marker's epoch.
   */
  private Optional<IntervalSet.Range> prepareJournal(
      Generation generation, @Nullable OpenSnapshot seed) throws IOException {
    MarkerJournal journal = context.journal();
    long firstEpoch = generation.firstEpoch();
    if (seed != null) {
      Marker marker = seed.snapshot().getMarker(firstEpoch - 1);
      journal.append(List.of(new MarkerEntry(firstEpoch, marker, null, 0)));
      // Until the commit, a restarted agent would have continued the previous generation.
      context.source().retainFrom(marker);
    } else if (context.createGuard().isJournalLost()) {
      return Optional.empty();
    } else if (journal.getGeneration() != firstEpoch) {
      if (!generation.startsEmpty()
          || journal.getLastEntry() != null
          || context.source().needsSnapshot()) {
        return Optional.empty();
      }
      journal.startEmptyGeneration(firstEpoch);
    }
    return Optional.of(
        new IntervalSet.Range(
            context.createGuard().getOldestResumeEpoch(), journal.getLastEpoch()));
  }

  /** A new generation would hide a break, so the source is first compared with two standbys. */
  private void openSnapshot(SourceHistory source, Generation.Cause ownCause) {
    stopGeneration();
    seedCause = ownCause;
    boolean requested = groups.isReseedRequested();
    Generation.Cause cause = requested ? Generation.Cause.STANDBYS_FULL : ownCause;
    List<ReplicaGroup> responsible = groups.listResponsibleGroups();
    if (!election.isElected()
        || (!requested && !responsible.getLast().hasUncongestedQuorum())
        || !responsible.getFirst().canDetectRollback(source.getFirstEpoch())
        || !responsible.stream().skip(1).allMatch(ReplicaGroup::hasRecoveredQuorum)) {
      return;
    }
    List<NewestMarker> markers = source.isCurrentGenerationBroken() ? null : listNewestMarkers();
    long id = context.platform().random().nextLong(1, Long.MAX_VALUE);
    busy = true;
    access.submitDespiteDivergence(
        () -> OpenSnapshot.open(context, id, cause, markers),
        opened -> {
          LOGGER.warn(
              "seeding about {} bytes of {} (cause: {}); no cut is saved until two standbys have"
                  + " them",
              opened.estimatedBytes(),
              source.getName(),
              cause);
          busy = false;
          seedCause = null;
          openSnapshot = opened;
          advanceState();
        },
        () -> busy = false);
  }

  private List<NewestMarker> listNewestMarkers() {
    return groups.listResponsibleGroups().stream()
        .flatMap(group -> group.listAcknowledgements().stream())
        .map(Acknowledgement::newestMarker)
        .toList();
  }

  private void reportBreak(SourceHistory source, String detail) {
    List<NewestMarker> markers = listNewestMarkers();
    if (markers.size() >= QUORUM) {
      long lastClosedEpoch =
          markers.stream().mapToLong(NewestMarker::savedEpoch).reduce(0, Math::max);

      lastClosedEpoch =
          Math.min(lastClosedEpoch, election.findLastIntactEpoch().orElse(lastClosedEpoch));
      feed.sendChange(
          new ReportBreak(
              source.getName(),
              source.generations().getLast().firstEpoch(),
              Math.max(lastClosedEpoch, source.getFirstEpoch() - 1),
              detail + CopyTracker.describeReporter(groups.getProcess().location)));
    }
  }

  private void runTimers() {
    if (deferredTopology != null) {
      onTopology(deferredTopology);
    }
    if (sealUnknown) {
      advanceState();
    }
    if (router != null) {
      router.runTimers();
    }
    if (seeder != null && (seeder.isFinished() || groups.findSavedEpoch() >= adoptedGeneration)) {
      seeder.close();
      seeder = null;
    } else if (seeder != null) {
      seeder.runTimers();
    }
    missingBaseNanos = isBaseMissing() ? missingBaseNanos + FrameSender.INTERVAL_NANOS : 0;
    if (missingBaseNanos >= MISSING_BASE_TIMEOUT_NANOS) {
      seedCause = Generation.Cause.SEEDING_INTERRUPTED;
    }
  }

  private boolean isBaseMissing() {
    if (router == null
        || seeder != null
        || requireNonNull(history).generations().getLast().startsEmpty()) {
      return false;
    }
    return groups.listResponsibleGroups().stream()
        .map(ReplicaGroup::listAcknowledgements)
        .allMatch(
            acks -> acks.size() >= QUORUM && acks.stream().noneMatch(Acknowledgement::hasBase));
  }

  private void pollSource() {
    if (router != null) {
      router.pollSource();
    }
  }

  private void handleFailure() {
    seedCause = Generation.Cause.BACKLOG_DROPPED;
    advanceState();
  }

  private void stopGeneration() {
    placer.stop();
    if (router != null) {
      router.close();
      router = null;
    }
    if (seeder != null) {
      seeder.close();
      seeder = null;
    }
  }

  private void discardSnapshot() {
    if (openSnapshot != null) {
      OpenSnapshot.closeSnapshot(access, openSnapshot.snapshot());
      openSnapshot = null;
    }
  }
}
