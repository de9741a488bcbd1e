package io.crosscut.agent;

import static io.crosscut.protocol.config.ClusterConfig.QUORUM;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.message.ShippingProtocol.Acknowledgement;
import io.crosscut.protocol.message.ShippingProtocol.SeedProgress;
import io.crosscut.protocol.topology.Generation;
import io.crosscut.protocol.topology.Placement;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.protocol.topology.TopologyChange.FinishMove;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Places the markers of one generation, ships its deltas, and ships its base if it is new. */
final class RunningGeneration {
  /** Long enough for standbys to complete a base from each other's frames. */
  private static final long MISSING_BASE_TIMEOUT_NANOS = SECONDS.toNanos(3);

  private final SourceContext context;
  private final ReplicaGroups groups;
  private final MarkerPlacer placer;
  private final Generation generation;
  private final DeltaRouter router;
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
      MarkerPlacer placer,
      SourceHistory source,
      IntervalSet.Range journalEpochs,
      @Nullable OpenSnapshot seed,
      Runnable failureListener) {
    this.context = context;
    this.groups = groups;
    this.placer = placer;
    generation = source.generations().getLast();
    router = new DeltaRouter(context, source, journalEpochs.first(), groups, failureListener);
    placer.start(journalEpochs.last());
    if (seed != null) {
      seeder =
          new Seeder(
              context,
              source.getCurrentSequence().getSeedBase(),
              seed,
              groups.openConnections(source.placement().getGroupAt(generation.firstEpoch())),
              failureListener);
    }
  }

  long getFirstEpoch() {
    return generation.firstEpoch();
  }

  /** See {@link DeltaRouter#getSendingEpoch}. */
  long getSendingEpoch() {
    return router.getSendingEpoch();
  }

  @Nullable SeedProgress getSeedProgress() {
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

  void pollSource() {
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
    missingBaseNanos = isBaseMissing() ? missingBaseNanos + FrameSender.INTERVAL_NANOS : 0;
  }

  void close() {
    placer.stop();
    router.close();
    closeSeeder();
  }

  private boolean isBaseMissing() {
    return seeder == null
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
