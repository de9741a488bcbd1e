package io.crosscut.agent.generation;

import static io.crosscut.protocol.config.ClusterConfig.QUORUM;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.agent.marker.MarkerWriter;
import io.crosscut.agent.seeding.OpenSnapshot;
import io.crosscut.agent.seeding.Seeder;
import io.crosscut.agent.shipping.DamagedBlobs;
import io.crosscut.agent.shipping.DeltaRouter;
import io.crosscut.agent.shipping.FrameSender;
import io.crosscut.agent.shipping.ReplicaGroup;
import io.crosscut.agent.shipping.ReplicaGroups;
import io.crosscut.agent.source.SourceContext;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.message.ShippingProtocol.Acknowledgement;
import io.crosscut.protocol.message.ShippingProtocol.SeedProgress;
import io.crosscut.protocol.topology.Generation;
import io.crosscut.protocol.topology.Placement;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.protocol.topology.TopologyChange.FinishMove;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Places the markers of one generation, ships its deltas, and ships its base if it is new. */
public final class RunningGeneration {
  /** The state of {@link #resumeSeeding}. */
  private enum Resumption {
    DUE,
    REOPENING,
    DONE
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(RunningGeneration.class);

  /** Long enough for standbys to complete a base from each other's frames. */
  private static final long MISSING_BASE_TIMEOUT_NANOS = SECONDS.toNanos(3);

  private final SourceContext context;
  private final ReplicaGroups groups;
  private final MarkerWriter markers;
  private final Generation generation;
  private final DeltaRouter router;
  private final SequenceId base;
  private final int baseGroup;
  private final Runnable failureListener;
  private Resumption resumption;
  private boolean isClosed;
  private @Nullable Seeder seeder;
  private long missingBaseNanos;

  /**
   * Starts the newest generation of {@code source}, and takes over {@code seed}.
   *
   * @param journalEpochs the oldest epoch to resume at, and the epoch of the last marker
   * @param failureListener is called if the source has diverged, or has discarded needed data
   */
  RunningGeneration(
      SourceContext context,
      ReplicaGroups groups,
      MarkerWriter markers,
      SourceHistory source,
      IntervalSet.Range journalEpochs,
      @Nullable OpenSnapshot seed,
      Runnable failureListener) {
    this.context = context;
    this.groups = groups;
    this.markers = markers;
    generation = source.generations().getLast();
    router = new DeltaRouter(context, source, journalEpochs.first(), groups, failureListener);
    markers.start(generation.firstEpoch(), journalEpochs.last());
    this.failureListener = failureListener;
    base = source.getCurrentSequence().getSeedBase();
    baseGroup = source.placement().getGroupAt(generation.firstEpoch());
    resumption = seed == null && !generation.startsEmpty() ? Resumption.DUE : Resumption.DONE;
    if (seed != null) {
      startSeeder(seed);
    }
  }

  /**
   * Continues the seeding of an earlier process, if the source still has its snapshot. The frames
   * depend on the records alone, so those that two standbys have are not sent again. Only the first
   * call has an effect.
   */
  void resumeSeeding() {
    if (resumption == Resumption.DUE) {
      resumption = Resumption.REOPENING;
      context
          .access()
          .submit(
              () -> OpenSnapshot.reopenSnapshot(context.source(), generation),
              reopened -> {
                resumption = Resumption.DONE;
                reopened.ifPresent(this::acceptReopenedSnapshot);
              },
              () -> resumption = Resumption.DONE);
    }
  }

  private void acceptReopenedSnapshot(OpenSnapshot seed) {
    if (isClosed || groups.findSavedEpoch() >= getFirstEpoch() || !groups.isConfigured(baseGroup)) {
      OpenSnapshot.closeSnapshot(context.access(), seed.snapshot());
    } else {
      LOGGER.info("resuming the seeding of generation {}", getFirstEpoch());
      startSeeder(seed);
    }
  }

  private void startSeeder(OpenSnapshot seed) {
    seeder = new Seeder(context, base, seed, groups.openConnections(baseGroup), failureListener);
  }

  long getFirstEpoch() {
    return generation.firstEpoch();
  }

  /** See {@link DeltaRouter#getSendingEpoch}. */
  public long getSendingEpoch() {
    return router.getSendingEpoch();
  }

  public @Nullable SeedProgress getSeedProgress() {
    return seeder == null ? null : seeder.getProgress();
  }

  /** Returns why no further cut can be saved without a new generation. */
  Optional<Generation.Cause> findReseedCause() {
    if (missingBaseNanos >= MISSING_BASE_TIMEOUT_NANOS) {
      return Optional.of(Generation.Cause.SEEDING_INTERRUPTED);
    }
    if (groups.isReseedRequested()) {
      return Optional.of(Generation.Cause.STANDBYS_FULL);
    }
    return DamagedBlobs.needsReseed(context.progress().damagedBlobs) || groups.isBaseLost()
        ? Optional.of(Generation.Cause.DAMAGED_DATA)
        : Optional.empty();
  }

  /** Applies the placement of {@code source}. Returns the end of its move, if that is due. */
  Optional<FinishMove> followPlacement(SourceHistory source) {
    Placement placement = source.placement();
    router.followPlacement(placement);
    return router.isTargetReady(!generation.startsEmpty())
        ? Optional.of(
            new FinishMove(
                source.getName(),
                generation.firstEpoch(),
                placement.getAssignmentEpoch(),
                placement.targetGroup()))
        : Optional.empty();
  }

  public void pollSource() {
    router.pollSource();
  }

  /** Call this every {@link FrameSender#INTERVAL_NANOS}. */
  void runTimers() {
    router.runTimers();
    if (seeder != null && (seeder.isFinished() || groups.findSavedEpoch() >= getFirstEpoch())) {
      closeSeeder();
    } else if (seeder != null) {
      seeder.runTimers();
    }
    if (seeder == null && resumption == Resumption.DONE) {
      markers.recordBaseRead();
    }
    missingBaseNanos = isBaseMissing() ? missingBaseNanos + FrameSender.INTERVAL_NANOS : 0;
  }

  void close() {
    isClosed = true;
    markers.stop();
    router.close();
    closeSeeder();
  }

  private boolean isBaseMissing() {
    return seeder == null
        && resumption == Resumption.DONE
        && !generation.startsEmpty()
        && groups.listResponsibleGroups().stream()
            .map(ReplicaGroup::listAcknowledgements)
            .allMatch(
                acks -> acks.size() >= QUORUM && acks.stream().noneMatch(Acknowledgement::hasBase));
  }

  private void closeSeeder() {
    if (seeder != null) {
      seeder.close();
      seeder = null;
    }
  }
}
