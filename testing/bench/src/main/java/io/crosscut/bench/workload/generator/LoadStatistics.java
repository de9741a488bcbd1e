package io.crosscut.bench.workload.generator;

import io.crosscut.bench.workload.Operation;
import io.crosscut.bench.workload.check.LatencyHistogram;
import io.crosscut.bench.workload.check.Percentiles;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** The counters and latencies of one worker, or their sum. The worker's monitor guards them. */
final class LoadStatistics {

  /** Counts of writes by service. */
  private static final class Traffic {
    long rows;
    long messages;
    long objects;
    long payloadBytes;

    void addWrites(Operation operation, long writeCount, long byteCount) {
      switch (operation) {
        case DB_PUT, DB_DELETE, DB_TRANSFER -> rows += writeCount;
        case OBJECT_PUT, OBJECT_DELETE -> objects += writeCount;
        case QUEUE_PUBLISH -> messages += writeCount;
        case DB_GET, OBJECT_GET, QUEUE_COMMIT_OFFSET -> {}
      }
      payloadBytes += byteCount;
    }

    void addAll(Traffic other) {
      rows += other.rows;
      messages += other.messages;
      objects += other.objects;
      payloadBytes += other.payloadBytes;
    }

    LoadReport.Rates divideBy(double seconds) {
      return new LoadReport.Rates(
          rows / seconds, messages / seconds, objects / seconds, payloadBytes / seconds);
    }
  }

  /** The warm-up, the measured time, or the time after the end of load. */
  private record Phase(Traffic offered, Traffic achieved, Histogram writeLatencyMicros) {
    Phase() {
      this(new Traffic(), new Traffic(), new Histogram(3));
    }

    void addAll(Phase other) {
      offered.addAll(other.offered);
      achieved.addAll(other.achieved);
      writeLatencyMicros.add(other.writeLatencyMicros);
    }
  }

  private final LoadContext context;
  private final Phase warmUp = new Phase();
  private final Phase measured = new Phase();
  private final Phase afterEnd = new Phase();
  private final LongArrayList writeCountsByStream = new LongArrayList();
  private final LongArrayList offeredBySlot = new LongArrayList();
  private final LongArrayList completedBySlot = new LongArrayList();
  private final LongArrayList completedDuringLoadBySlot = new LongArrayList();
  private final long[] startedCounts;
  private final long[] droppedCounts;
  private final List<Histogram> chainLatencyMicros;
  private long failedOperationCount;
  private @Nullable String firstFailure;

  LoadStatistics(LoadContext context) {
    this.context = context;

    startedCounts = new long[context.workload.chains().size()];
    droppedCounts = new long[startedCounts.length];
    chainLatencyMicros = context.workload.chains().stream().map(_ -> new Histogram(3)).toList();
  }

  /** Counts writes that the schedule expects at {@code nanos}; negative counts withdraw them. */
  void addOffered(Operation operation, long writeCount, long byteCount, long nanos) {
    getPhase(nanos).offered().addWrites(operation, writeCount, byteCount);
    addToSlot(offeredBySlot, operation, writeCount, nanos);
  }

  /** Counts a step that was offered at {@code expectedNanos} and has ended as {@code end} says. */
  void addFinishedStep(Operation operation, int writeCount, long expectedNanos, Progress end) {
    if (end.isCancelled()) {
      addToSlot(offeredBySlot, operation, -writeCount, expectedNanos);
      return;
    }
    addToSlot(completedBySlot, operation, writeCount, expectedNanos);
    if (end.nanos() < context.getEndNanos()) {
      addToSlot(completedDuringLoadBySlot, operation, writeCount, expectedNanos);
    }
  }

  WriteCounts getWriteCounts(double scheduledUntilS) {
    return new WriteCounts(
        offeredBySlot.toLongArray(),
        completedBySlot.toLongArray(),
        completedDuringLoadBySlot.toLongArray(),
        scheduledUntilS);
  }

  void addAcknowledged(Operation operation, int stream, long byteCount, long dueNanos, long nanos) {
    if (nanos >= context.getStartNanos()) {
      Phase phase = getPhase(nanos);
      phase.achieved().addWrites(operation, 1, byteCount);
      phase.writeLatencyMicros().recordValue(Math.max(0, nanos - dueNanos) / 1000);
      writeCountsByStream.size(Math.max(writeCountsByStream.size(), stream + 1));
      writeCountsByStream.set(stream, getWriteCount(stream) + 1);
    }
  }

  void addInstance(int chain, boolean isDropped) {
    (isDropped ? droppedCounts : startedCounts)[chain]++;
  }

  void addFinishedInstance(int chain, long latencyNanos) {
    chainLatencyMicros.get(chain).recordValue(Math.max(0, latencyNanos) / 1000);
  }

  void addFailure(Throwable failure) {
    if (failedOperationCount++ == 0) {
      firstFailure = failure.toString();
    }
  }

  void addAll(LoadStatistics other) {
    warmUp.addAll(other.warmUp);
    measured.addAll(other.measured);
    afterEnd.addAll(other.afterEnd);
    for (int chain = 0; chain < startedCounts.length; chain++) {
      startedCounts[chain] += other.startedCounts[chain];
      droppedCounts[chain] += other.droppedCounts[chain];
      chainLatencyMicros.get(chain).add(other.chainLatencyMicros.get(chain));
    }
    failedOperationCount += other.failedOperationCount;
    firstFailure = firstFailure == null ? other.firstFailure : firstFailure;
  }

  long getWriteCount(int stream) {
    return stream < writeCountsByStream.size() ? writeCountsByStream.getLong(stream) : 0;
  }

  /** Returns {@code counters} plus those of this worker. */
  LoadCounters addCountersTo(LoadCounters counters) {
    Traffic total = new Traffic();
    List.of(warmUp, measured, afterEnd).forEach(phase -> total.addAll(phase.achieved()));
    return new LoadCounters(
        counters.rows() + total.rows,
        counters.messages() + total.messages,
        counters.objects() + total.objects,
        counters.payloadBytes() + total.payloadBytes,
        counters.finishedInstances()
            + chainLatencyMicros.stream().mapToLong(Histogram::getTotalCount).sum());
  }

  /** Returns the summary of a load that lasted {@code loadNanos}. */
  LoadSummary createSummary(long loadNanos) {
    boolean isShort = loadNanos <= context.getWarmUpNanos();
    Phase phase = isShort ? warmUp : measured;
    double seconds = Math.max(1, isShort ? loadNanos : loadNanos - context.getWarmUpNanos()) / 1e9;
    List<LoadReport.ChainReport> chains =
        IntStream.range(0, startedCounts.length)
            .mapToObj(
                chain ->
                    new LoadReport.ChainReport(
                        context.workload.chains().get(chain).name(),
                        startedCounts[chain],
                        chainLatencyMicros.get(chain).getTotalCount(),
                        droppedCounts[chain],
                        Percentiles.fromMicros(chainLatencyMicros.get(chain))))
            .toList();
    LoadReport report =
        new LoadReport(
            seconds,
            phase.offered().divideBy(seconds),
            phase.achieved().divideBy(seconds),
            Percentiles.fromMicros(phase.writeLatencyMicros()),
            chains,
            failedOperationCount,
            firstFailure);
    return new LoadSummary(
        report,
        LatencyHistogram.encode(phase.writeLatencyMicros()),
        chainLatencyMicros.stream().map(LatencyHistogram::encode).toList());
  }

  /** Without a history, memory must not grow with the run. */
  private void addToSlot(LongArrayList counts, Operation operation, long writeCount, long nanos) {
    if (context.recorder.hasHistory()
        && nanos < context.getEndNanos()
        && !operation.isRead()
        && operation != Operation.QUEUE_COMMIT_OFFSET) {
      int slot = (int) ((nanos - context.getStartNanos()) / WriteCounts.SLOT_NANOS);
      while (counts.size() <= slot) {
        counts.add(0);
      }
      counts.set(slot, counts.getLong(slot) + writeCount);
    }
  }

  private Phase getPhase(long nanos) {
    if (nanos >= context.getEndNanos()) {
      return afterEnd;
    }
    return nanos - context.getStartNanos() < context.getWarmUpNanos() ? warmUp : measured;
  }
}
