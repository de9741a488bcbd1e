package io.crosscut.standby.compaction;

import static java.util.concurrent.TimeUnit.MINUTES;

import io.crosscut.platform.Clock;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.standby.ingest.StoreWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Chooses the bases to build so that they fit into the free space. If the expired deltas are too
 * large for one step, all sources first get an intermediate base at a common epoch, which frees the
 * shared log up to there.
 */
final class CompactionPlanner {
  /**
   * One base to build.
   *
   * @param base {@code neededBase}, or an intermediate base before it
   * @param input the base from which the job starts
   * @param availableBytes the free space when the job was planned
   * @param mayMerge whether the job may rewrite layers
   */
  record Plan(
      SequenceId base,
      SequenceId neededBase,
      SequenceId input,
      long availableBytes,
      boolean mayMerge) {}

  /** The last of {@code count} consecutive jobs of a generation that ran out of space. */
  private record Failure(Plan plan, int count, long atNanos) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(CompactionPlanner.class);

  /** A byte of a delta can appear in a sorted run and in the new base. */
  private static final long SPACE_PER_DELTA_BYTE = 2;

  /** A smaller step than the limit divided by this would not free a segment. */
  private static final long MAX_STEPS_PER_LIMIT = 64;

  private static final long STEP_DIVISOR_AFTER_FAILURE = 4;

  /**
   * The last attempt is for the needed base itself, which deletes may have made smaller than any
   * intermediate one. The one before it rewrites no layer.
   */
  private static final int MAX_ATTEMPT_COUNT = 5;

  private static final long BLOCKED_RETRY_NANOS = MINUTES.toNanos(10);

  private final Clock clock;
  private final StoreWriter writer;
  private final DiskBudget budget;
  private final Map<SequenceId, Plan> runningPlans = new HashMap<>();
  private final Map<SequenceId, Failure> failures = new HashMap<>();

  /** The epoch of the intermediate bases; {@code Long.MAX_VALUE} if none are needed. */
  private long stepEpoch = Long.MAX_VALUE;

  CompactionPlanner(Clock clock, StoreWriter writer, DiskBudget budget) {
    this.clock = clock;
    this.writer = writer;
    this.budget = budget;
  }

  boolean hasRunningJobs() {
    return !runningPlans.isEmpty();
  }

  boolean hasRunningJob(SequenceId generation) {
    return runningPlans.containsKey(generation);
  }

  boolean hasFailed(SequenceId generation) {
    return failures.containsKey(generation);
  }

  /** Returns whether {@code neededBase} is known not to fit into the present free space. */
  boolean isBlocked(SequenceId neededBase) {
    Failure failure = failures.get(neededBase.getDeltas());
    return failure != null
        && failure.count() >= MAX_ATTEMPT_COUNT
        && failure.plan().neededBase().equals(neededBase)
        && budget.getAvailableBytes() <= failure.plan().availableBytes() + getMinStepBytes()
        && clock.getMonotonicNanos() - failure.atNanos() < BLOCKED_RETRY_NANOS;
  }

  /** Returns the jobs to start now. Each counts as running until {@link #finishJob}. */
  List<Plan> planJobs(ExpiryRules rules, int maxJobCount) {
    List<SequenceId> buildableBases = rules.listBuildableBases();
    failures.keySet().retainAll(buildableBases.stream().map(SequenceId::getDeltas).toList());
    List<SequenceId> bases = buildableBases.stream().filter(base -> !isBlocked(base)).toList();
    if (bases.isEmpty()) {
      stepEpoch = Long.MAX_VALUE;
      return List.of();
    }
    long oldestEpoch = rules.findInputBase(bases.getFirst()).baseEpoch();
    if (!hasRunningJobs()) {
      long fittingEpoch = findFittingEpoch(rules, bases, oldestEpoch);
      if (stepEpoch == Long.MAX_VALUE
          || stepEpoch <= oldestEpoch
          || (fittingEpoch == Long.MAX_VALUE && failures.isEmpty())) {
        stepEpoch = fittingEpoch;
      }
    }
    List<Plan> plans = new ArrayList<>();
    for (SequenceId base : bases) {
      SequenceId input = rules.findInputBase(base);
      if (input.baseEpoch() < stepEpoch
          && !hasRunningJob(base.getDeltas())
          && runningPlans.size() < maxJobCount
          && (!hasRunningJobs() || fitsBesideRunningJobs(input, oldestEpoch))) {
        Plan plan = createPlan(base, input, rules.findNextBoundary(base));
        runningPlans.put(base.getDeltas(), plan);
        plans.add(plan);
      }
    }
    return plans;
  }

  void finishJob(Plan plan, boolean outOfSpace) {
    SequenceId generation = plan.base().getDeltas();
    runningPlans.remove(generation);
    if (!outOfSpace) {
      failures.remove(generation);
      return;
    }
    int count = countFailures(generation) + 1;
    failures.put(generation, new Failure(plan, count, clock.getMonotonicNanos()));
    if (count < MAX_ATTEMPT_COUNT) {
      long startEpoch = plan.input().baseEpoch();
      stepEpoch =
          startEpoch
              + Math.ceilDiv(plan.base().baseEpoch() - startEpoch, STEP_DIVISOR_AFTER_FAILURE);
    } else {
      LOGGER.error(
          "cannot compact source {} up to epoch {}: its new base does not fit into {} free bytes;"
              + " add disk space or raise disk_limit_bytes",
          generation.source(),
          plan.neededBase().baseEpoch(),
          plan.availableBytes());
    }
  }

  private Plan createPlan(SequenceId neededBase, SequenceId input, long boundaryEpoch) {
    int failureCount = countFailures(input.getDeltas());
    // A held input stays, so the step after an intermediate merge needs space for a third copy.
    boolean lacksThirdCopy =
        writer.getDurableState().getRetention().listBaseEpochs().contains(input.baseEpoch())
            && budget.getAvailableBytes() < 2 * getBaseBytes(input);
    boolean isDirect =
        failureCount == MAX_ATTEMPT_COUNT - 1 || (failureCount == 0 && lacksThirdCopy);
    long epoch = isDirect ? neededBase.baseEpoch() : Math.min(stepEpoch, boundaryEpoch);
    return new Plan(
        neededBase.getBaseAt(epoch),
        neededBase,
        input,
        budget.getAvailableBytes(),
        failureCount != MAX_ATTEMPT_COUNT - 2);
  }

  private int countFailures(SequenceId generation) {
    Failure failure = failures.get(generation);
    return failure == null ? 0 : failure.count() % MAX_ATTEMPT_COUNT;
  }

  /** Returns the newest epoch for which each source's job fits, or {@code Long.MAX_VALUE}. */
  private long findFittingEpoch(ExpiryRules rules, List<SequenceId> bases, long oldestEpoch) {
    long availableBytes = budget.getAvailableBytes();
    // A base that does not fit twice is not merged.
    long spareBytes =
        availableBytes
            - bases.stream()
                .mapToLong(rules::getInputBytes)
                .filter(inputBytes -> inputBytes < availableBytes)
                .max()
                .orElse(0);
    long maxBytes =
        writer.getDeltaBytesThrough(oldestEpoch)
            + Math.max(spareBytes / SPACE_PER_DELTA_BYTE, getMinStepBytes());
    long fittingEpoch = oldestEpoch + 1;
    long excessEpoch = getFloorEpoch();
    if (spareBytes <= 0 || writer.getDeltaBytesThrough(excessEpoch) <= maxBytes) {
      return Long.MAX_VALUE;
    }
    while (excessEpoch - fittingEpoch > 1) {
      long epoch = fittingEpoch + (excessEpoch - fittingEpoch) / 2;
      if (writer.getDeltaBytesThrough(epoch) <= maxBytes) {
        fittingEpoch = epoch;
      } else {
        excessEpoch = epoch;
      }
    }
    return fittingEpoch;
  }

  private boolean fitsBesideRunningJobs(SequenceId input, long oldestEpoch) {
    long deltaBytes =
        writer.getDeltaBytesThrough(Math.min(stepEpoch, getFloorEpoch()))
            - writer.getDeltaBytesThrough(oldestEpoch);
    return runningPlans.values().stream().mapToLong(plan -> getBaseBytes(plan.input())).sum()
            + getBaseBytes(input)
            + SPACE_PER_DELTA_BYTE * deltaBytes
        <= budget.getAvailableBytes();
  }

  private long getBaseBytes(SequenceId base) {
    return writer.getDurableState().getChainBytes(base.getDeltas(), base.baseEpoch());
  }

  private long getFloorEpoch() {
    return writer.getDurableState().getRetention().floorEpoch();
  }

  private long getMinStepBytes() {
    return budget.getLimitBytes() / MAX_STEPS_PER_LIMIT;
  }
}
