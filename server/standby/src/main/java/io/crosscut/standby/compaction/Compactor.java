package io.crosscut.standby.compaction;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.platform.Platform;
import io.crosscut.platform.Worker;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.message.ShippingProtocol.Frame;
import io.crosscut.standby.ingest.StoreWriter;
import io.crosscut.standby.read.ReadService;
import io.crosscut.standby.scrub.Scrubber;
import io.crosscut.standby.store.DurableState;
import io.crosscut.standby.store.ReserveDisk;
import io.crosscut.standby.store.StoreLayout;
import io.crosscut.standby.store.StoreReader;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Builds the bases that the floor and the holds need, and deletes what they replace. It keeps no
 * state on disk: after a crash, the same base is built again, and its stored parts are skipped
 * unless space is short.
 */
public final class Compactor {
  private static final Logger LOGGER = LoggerFactory.getLogger(Compactor.class);
  private static final long INTERVAL_NANOS = MILLISECONDS.toNanos(250);
  private static final long RETRY_DELAY_NANOS = SECONDS.toNanos(2);

  /** The peak needs about five threads. The pacer leaves them mostly idle at a lower load. */
  private static final int THREAD_COUNT = 6;

  /** Each job needs space for its sorted runs and its new base. */
  private static final int MAX_JOBS_WHEN_SHORT_OF_SPACE = 2;

  /** Lets the check before a floor take at most half as long as the compaction after it. */
  private static final double CHECK_SPEED_FACTOR = 2;

  private final Platform platform;
  private final DeferredDeletionDisk disk;
  private final SpaceReclaimer reclaimer;
  private final StoreLayout layout;
  private final StoreWriter writer;
  private final ReadService readService;
  private final Scrubber scrubber;
  private final DiskBudget budget;
  private final CompactionPacer pacer;
  private final Deque<Worker> idleThreads = new ArrayDeque<>();
  private final CompactionPlanner planner;
  private final PeerBases peerBases;
  private Set<SequenceId> lostBases = Set.of();
  private boolean deleting;

  public Compactor(
      Platform platform,
      DeferredDeletionDisk disk,
      StoreLayout layout,
      StoreWriter writer,
      ReadService readService,
      Scrubber scrubber,
      DiskBudget budget,
      PeerBases peerBases) {
    this.platform = platform;
    this.disk = disk;
    this.layout = layout;
    this.writer = writer;
    this.readService = readService;
    this.scrubber = scrubber;
    this.budget = budget;
    this.peerBases = peerBases;
    planner = new CompactionPlanner(platform.clock(), writer, budget);
    budget.setCompactionBlockedCondition(
        () ->
            new ExpiryRules(writer.getDurableState())
                .listBuildableBases().stream().allMatch(planner::isBlocked));
    IntStream.range(0, THREAD_COUNT)
        .forEach(index -> idleThreads.add(platform.loop().createWorker("compaction-" + index)));
    pacer = new CompactionPacer(platform.clock(), writer.getDurableState().deltas().byteCount());
    reclaimer = new SpaceReclaimer(platform.loop(), disk, budget, pacer);
    LayerEvictor evictor = new LayerEvictor(platform, layout, writer, budget, scrubber);
    readService.setEvictionCondition(evictor::isEvictionRequested);
    platform
        .loop()
        .scheduleRepeatedly(
            INTERVAL_NANOS,
            () -> {
              DurableState durableState = writer.getDurableState();
              pacer.updateRate(
                  durableState.deltas().byteCount(),
                  writer.getDeltaBytesThrough(durableState.getRetention().floorEpoch()),
                  budget.getUsedBytes()
                      - durableState.deltas().byteCount()
                      - reclaimer.getCountedBytes(),
                  budget.getDeltasPerSecond());
              evictor.updateEvictions(
                  () ->
                      new ExpiryRules(durableState)
                          .listBuildableBases().stream().filter(planner::isBlocked).toList());
              startWork();
            });
  }

  /** See {@link DiskBudget#isShortOfSpace}. */
  public boolean isShortOfSpace() {
    return budget.isShortOfSpace();
  }

  /** See {@link DiskBudget#isFull}. */
  public boolean isFull() {
    return budget.isFull();
  }

  /** Returns the time to allow for reading {@code byteCount} bytes before the floor moves. */
  public long computeCheckNanos(long byteCount) {
    return budget.isAlmostFull()
        ? 0
        : (long) (1e9 * byteCount / (CHECK_SPEED_FACTOR * pacer.getBytesPerSecond()));
  }

  /** Sets the bases for which no data is to be retained. */
  public void setLostBases(Set<SequenceId> bases) {
    lostBases = bases;
  }

  public boolean isCompacting() {
    return isChangingStores() || reclaimer.getCountedBytes() > 0;
  }

  private boolean isChangingStores() {
    return deleting || planner.hasRunningJobs();
  }

  /**
   * Returns whether the compaction for the previous floor has finished, and {@code floorEpoch}
   * frees enough.
   */
  public boolean isCompactionCostEffective(long floorEpoch) {
    if (writer.getRetention().floorEpoch()
        != writer.getDurableState().getRetention().floorEpoch()) {
      // Until the committed floor is durable, the data below it would justify a second rewrite.
      return false;
    }
    boolean isBehind = budget.isFull() && !writer.getDurableState().getMissingCuts().isEmpty();
    if ((!isBehind || budget.hasSavingStopped()) && budget.wouldFillWithHeldBases(floorEpoch)) {
      return false;
    }
    if (isBehind) {
      // The peers save cuts without this node, so its own disk must not stop their expiry.
      return budget.wouldExpireHalfOfCuts(floorEpoch);
    }
    ExpiryRules rules = new ExpiryRules(writer.getDurableState());
    if (rules.listBuildableBases().stream().anyMatch(planner::isBlocked)) {
      // The base at a later floor may be smaller, and other nodes may have space for it.
      return budget.wouldExpireHalfOfCuts(floorEpoch);
    }
    return !isChangingStores()
        && rules.listBuildableBases().isEmpty()
        && rules.listExpiredDeltas().isEmpty()
        && budget.isCompactionCostEffective(floorEpoch);
  }

  private void startWork() {
    if (!deleting) {
      // During a deletion, the durable state still counts the deleted files.
      reclaimer.reclaimSpace();
    }
    budget.setCompacting(isCompacting());
    if (deleting || writer.getMetadata().hasPendingTopology() || !budget.hasPolled()) {
      return;
    }
    budget.removeExpiredInputs();
    DurableState durableState = writer.getDurableState();
    ExpiryRules rules = new ExpiryRules(durableState, peerBases.createView(), lostBases);
    List<SequenceId> abandonedBases = listAbandonedBases(rules);
    if (!abandonedBases.isEmpty()) {
      deleting = true;
      writer.deleteIncompleteBases(abandonedBases, this::finishDeletion);
      return;
    }
    List<SequenceId> obsoleteBases = rules.listObsoleteBases();
    Map<SequenceId, Long> expiredDeltas = rules.listExpiredDeltas();
    if ((!obsoleteBases.isEmpty() || !expiredDeltas.isEmpty() || rules.hasUnusedLog())
        && !mustKeepExpiredData()) {
      deleting = true;
      writer.deleteData(obsoleteBases, expiredDeltas, this::finishDeletion);
      return;
    }
    if (rules.listBuildableBases().isEmpty() && expiredDeltas.isEmpty()) {
      budget.clearBaseInputs();
    }
    for (CompactionPlanner.Plan plan :
        planner.planJobs(rules, isShortOfSpace() ? MAX_JOBS_WHEN_SHORT_OF_SPACE : THREAD_COUNT)) {

      new Job(plan, durableState, idleThreads.removeFirst()).runSelectionStep();
    }
  }

  /** The archiver reads after every floor, so an almost full node cannot wait for its pauses. */
  private boolean mustKeepExpiredData() {
    return readService.isReadingExpiredData()
        && (writer.getRetention().getPolicy().archive() == null || !budget.isAlmostFull());
  }

  /** Returns the output of ended jobs whose space the next job may need for another base. */
  private List<SequenceId> listAbandonedBases(ExpiryRules rules) {
    return rules.listUnfinishedBases().stream()
        .filter(base -> !planner.hasRunningJob(base.getDeltas()))
        .filter(base -> isShortOfSpace() || planner.hasFailed(base.getDeltas()))
        .toList();
  }

  private void finishDeletion() {
    readService.releaseFiles();
    deleting = false;
    startWork();
  }

  /**
   * Selects one layer, and builds it in steps, each of which waits until its frames are durable.
   */
  private final class Job {
    private record SelectionResult(
        LayerSelector.@Nullable Selection selection,
        long readBytes,
        @Nullable IOException failure) {}

    private record StepResult(List<Frame> frames, @Nullable IOException failure) {}

    private final CompactionPlanner.Plan plan;
    private final List<SequenceId> inputChain;
    private final Worker thread;
    private final StoreReader reader = new StoreReader(platform.disk(), layout);
    private final LayerSelector selector;
    private SequenceId base;
    private @Nullable BaseBuilder builder;

    Job(CompactionPlanner.Plan plan, DurableState durableState, Worker thread) {
      this.plan = plan;
      this.thread = thread;
      base = plan.base();
      inputChain = durableState.listChain(base.getDeltas(), plan.input().baseEpoch());
      selector =
          new LayerSelector(
              base,
              durableState,
              new LayerSelector.Space(
                  budget.prefersSpaceToWrites(), plan.mayMerge() ? plan.availableBytes() : 0),
              reader);
    }

    void runSelectionStep() {
      long startedAtNanos = platform.clock().getMonotonicNanos();
      thread.submit(
          this::readInput,
          result -> {
            if (result.failure() != null) {
              handleFailure(result.failure());
            } else if (result.selection() == null) {
              scheduleStep(
                  result.readBytes() / CompactionPacer.SELECTION_COST_DIVISOR,
                  startedAtNanos,
                  this::runSelectionStep);
            } else {
              startLayer(result.selection());
            }
          });
    }

    private SelectionResult readInput() {
      long startBytes = selector.getReadBytes();
      try {
        return new SelectionResult(selector.runStep(), selector.getReadBytes() - startBytes, null);
      } catch (IOException e) {
        return new SelectionResult(null, 0, e);
      }
    }

    private void startLayer(LayerSelector.Selection selection) {
      if (!hasSameInput()) {
        endJob(0, /* outOfSpace= */ false);
        return;
      }
      base = selection.layer();
      budget.recordBaseInput(base, plan.input().baseEpoch());
      builder =
          new BaseBuilder(
              base,
              selection.lowerSamples(),
              writer.getDurableState(),
              reader,
              new MutationSorter(
                  disk,
                  layout.getScratchDirectory().resolve(base.toString()),
                  MutationSorter.DEFAULT_RUN_BYTES,
                  budget::addScratchBytes));
      runStep();
    }

    /** A layer from a peer can have replaced the input. */
    private boolean hasSameInput() {
      DurableState durableState = writer.getDurableState();
      long inputEpoch = plan.input().baseEpoch();
      return durableState
              .findStartEpoch(base.getDeltas(), base.baseEpoch())
              .equals(Optional.of(inputEpoch))
          && durableState.listChain(base.getDeltas(), inputEpoch).equals(inputChain);
    }

    private void runStep() {
      long startedAtNanos = platform.clock().getMonotonicNanos();
      thread.submit(
          this::buildFrames,
          result -> {
            IOException failure = result.failure();
            long byteCount =
                result.frames().stream().mapToLong(frame -> frame.payload().length).sum();
            if (failure != null && !ReserveDisk.isOutOfSpace(failure)) {
              handleFailure(failure);
            } else if (failure != null || budget.lacksSpaceFor(base, byteCount)) {
              endJob(0, /* outOfSpace= */ true);
            } else if (result.frames().isEmpty() && !getBuilder().isFinished()) {
              scheduleStep(getBuilder().getStepBytes(), startedAtNanos, this::runStep);
            } else {
              long previousBytes = writer.getDurableState().getBaseBytes(base);
              writer.storeFrames(
                  base,
                  result.frames(),
                  () -> finishStep(startedAtNanos, previousBytes + byteCount));
            }
          });
    }

    private BaseBuilder getBuilder() {
      return requireNonNull(builder);
    }

    private void handleFailure(IOException failure) {
      if (failure instanceof UnreadableDeltaException unreadable) {
        scrubber.prioritizeCheck(unreadable.getSequence(), unreadable.getEpoch());
      }
      if (hasSameInput()) {
        LOGGER.error(
            "cannot compact source {} up to epoch {}: {}",
            base.source(),
            base.baseEpoch(),
            failure.toString());
      }
      endJob(RETRY_DELAY_NANOS, /* outOfSpace= */ false);
    }

    /** The writer drops frames for which the file system has no space. */
    private void finishStep(long startedAtNanos, long expectedBytes) {
      DurableState durableState = writer.getDurableState();
      if (getBuilder().isFinished()
          || (durableState.getBaseBytes(base) < expectedBytes && budget.isAlmostFull())) {
        endJob(0, /* outOfSpace= */ !durableState.getSequence(base).isCompleteBase());
      } else {
        scheduleStep(getBuilder().getStepBytes(), startedAtNanos, this::runStep);
      }
    }

    private void scheduleStep(long previousBytes, long previousStartNanos, Runnable step) {
      platform
          .loop()
          .schedule(
              budget.isAlmostFull()
                  ? 0
                  : pacer.reserveDelayNanos(previousBytes, previousStartNanos),
              step);
    }

    /** A failure loses only temporary files, so it need not stop the node. */
    private StepResult buildFrames() {
      try {
        return new StepResult(getBuilder().runStep(), null);
      } catch (IOException e) {
        return new StepResult(List.of(), e);
      }
    }

    private void endJob(long delayNanos, boolean outOfSpace) {
      thread.submit(
          () -> {
            reader.close();
            if (builder != null) {
              builder.close();
            }
            return true;
          },
          _ ->
              platform
                  .loop()
                  .schedule(
                      delayNanos,
                      () -> {
                        planner.finishJob(plan, outOfSpace);
                        idleThreads.add(thread);
                        startWork();
                      }));
    }
  }
}
