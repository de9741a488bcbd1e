package io.crosscut.bench.workload.check;

import io.crosscut.bench.workload.Operation;
import io.crosscut.bench.workload.history.Dependency;
import io.crosscut.bench.workload.history.History;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;

/**
 * Checks closure and atomicity of a sequence of nested cuts in one pass over the history: no write
 * may enter the sequence before any of its direct or indirect predecessors.
 */
final class ClosureCheck {
  /**
   * The first cut of a write whose presence cannot be determined. It neither causes nor suffers a
   * violation.
   */
  static final int UNKNOWN = -1;

  private final History history;
  private final HistoryIndex index;
  private final long[] epochs;
  private final IntUnaryOperator firstCuts;
  private final IntUnaryOperator certainCuts;
  private final IntPredicate isVisible;
  private final Violations violations;

  /** For each step, the predecessor that enters the sequence last, or -1. */
  private final int[] lastPredecessors;

  /** The same, among the step's predecessors and its own writes. */
  private final int[] lastWrites;

  /**
   * Creates a check of the cuts {@code epochs}.
   *
   * @param firstCuts maps a write to the index of the first cut that can have it, {@code
   *     epochs.length} or {@link #UNKNOWN}
   * @param certainCuts the same, for the first cut that certainly has it
   * @param isVisible whether a write's payload was restored, so that its references can dangle
   */
  ClosureCheck(
      History history,
      HistoryIndex index,
      long[] epochs,
      IntUnaryOperator firstCuts,
      IntUnaryOperator certainCuts,
      IntPredicate isVisible,
      Violations violations) {
    this.history = history;
    this.index = index;
    this.epochs = epochs;
    this.firstCuts = firstCuts;
    this.certainCuts = certainCuts;
    this.isVisible = isVisible;
    this.violations = violations;
    lastPredecessors = new int[history.getStepCount()];
    lastWrites = new int[history.getStepCount()];
  }

  CheckedCounts checkSteps() {
    long writeCount = 0;
    long dependencyCount = 0;
    for (int step = 0; step < lastWrites.length; step++) {
      long[] predecessors = history.getPredecessors(step);
      int lastPredecessor = -1;
      long predecessorCount = 0;
      for (long dependency : predecessors) {
        lastPredecessor = selectLater(lastPredecessor, findLastWrite(dependency));
        if (!Dependency.isReference(dependency)) {
          predecessorCount +=
              Dependency.getType(dependency) == Dependency.Type.STEP
                  ? Math.max(1, history.getStepWriteCount(Dependency.getIndex(dependency)))
                  : 1;
        }
      }
      lastPredecessors[step] = lastPredecessor;
      int presentCount = checkWrites(step, predecessors);
      writeCount += presentCount;
      dependencyCount += presentCount * predecessorCount;
    }
    return new CheckedCounts(epochs.length, writeCount, dependencyCount);
  }

  /** Returns how many writes of {@code step} are in some cut. */
  private int checkWrites(int step, long[] predecessors) {
    int requiredCut = getFirstCut(lastPredecessors[step]);
    int firstWrite = history.getFirstWrite(step);
    int endWrite = firstWrite + history.getStepWriteCount(step);
    int lastWrite = -1;
    int latestCut = UNKNOWN;
    int earliestCut = epochs.length;
    int presentCount = 0;
    for (int write = firstWrite; write < endWrite; write++) {
      if (getFirstCut(write) > latestCut) {
        latestCut = getFirstCut(write);
        lastWrite = write;
      }
      int cut = certainCuts.applyAsInt(write);
      if (cut != UNKNOWN && cut < epochs.length) {
        presentCount++;
        earliestCut = Math.min(earliestCut, cut);
        if (cut < requiredCut) {
          reportMissingPredecessor(write, cut, predecessors);
        }
      }
    }
    if (earliestCut < latestCut && history.getLabel(step).operation() == Operation.DB_TRANSFER) {
      long epoch = epochs[earliestCut];
      int absentRow = lastWrite;
      violations.addViolation(
          ViolationType.PARTIAL_TRANSFER,
          () ->
              "cut " + epoch + " has part of a transfer without " + history.formatWrite(absentRow));
    }
    lastWrites[step] = selectLater(lastPredecessors[step], lastWrite);
    return presentCount;
  }

  private void reportMissingPredecessor(int write, int cut, long[] predecessors) {
    int danglingTarget = isVisible.test(write) ? findDanglingTarget(write, cut, predecessors) : -1;
    int missing = danglingTarget >= 0 ? danglingTarget : lastPredecessors[history.getStep(write)];
    ViolationType type = ViolationType.MISSING_PREDECESSOR;
    if (danglingTarget >= 0) {
      type = ViolationType.DANGLING_REFERENCE;
    } else if (history.getOperation(write) == Operation.QUEUE_COMMIT_OFFSET) {
      type = ViolationType.OFFSET_BEYOND_EFFECTS;
    }
    violations.addViolation(
        type,
        () ->
            "cut "
                + epochs[cut]
                + " has "
                + history.formatWrite(write)
                + " without "
                + history.formatWrite(missing));
  }

  /**
   * Returns a write that the payload of {@code write} refers to and that {@code cut} lacks, or -1.
   */
  private int findDanglingTarget(int write, int cut, long[] predecessors) {
    int operationIndex = write - history.getFirstWrite(history.getStep(write));
    for (long dependency : predecessors) {
      if (Dependency.isReference(dependency)) {
        int target = Dependency.getIndex(dependency);
        if (Dependency.getType(dependency) == Dependency.Type.STEP) {
          target =
              history.getFirstWrite(target) + operationIndex % history.getStepWriteCount(target);
        }
        if (getFirstCut(target) > cut) {
          return target;
        }
      }
    }
    return -1;
  }

  /**
   * Returns the write that enters the sequence last among those that {@code dependency} requires.
   */
  private int findLastWrite(long dependency) {
    int target = Dependency.getIndex(dependency);
    return switch (Dependency.getType(dependency)) {
      case STEP -> lastWrites[target];
      case WRITE -> includePredecessors(target);
      case ABSENCE -> includePredecessors(index.findObservedDelete(history.getAbsence(target)));
    };
  }

  private int includePredecessors(int write) {
    return write < 0 ? -1 : selectLater(write, lastPredecessors[history.getStep(write)]);
  }

  private int selectLater(int write, int otherWrite) {
    return getFirstCut(otherWrite) > getFirstCut(write) ? otherWrite : write;
  }

  private int getFirstCut(int write) {
    return write < 0 ? UNKNOWN : firstCuts.applyAsInt(write);
  }
}
