package io.crosscut.bench.run;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.bench.workload.check.Interval;
import io.crosscut.bench.workload.history.History;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/**
 * Counts writes that waited on backup. A client cannot see why one write was slow, so this compares
 * each stream's latency while part of the backup is stopped with its latency while nothing is. If
 * most of a stream's writes during an outage exceed its normal p99 by more than 5 ms, those count.
 */
final class WriteStallCheck {
  private static final long MAX_WAIT_NANOS = MILLISECONDS.toNanos(5);

  /** Without an idle core, a starting JVM slows writes too, so only a longer wait is attributed. */
  static final long MAX_WAIT_WHEN_SATURATED_MS = 250;

  private static final int MIN_WRITE_COUNT = 10;

  /** How long an unanswered write extends a fault. A killed client's writes are never answered. */
  private static final long MAX_RESTART_NANOS = SECONDS.toNanos(10);

  /** The check was performed if {@code comparedWriteCount} is above 0. */
  record Result(long stalledWriteCount, long comparedWriteCount) {}

  private WriteStallCheck() {}

  /**
   * Checks the writes issued within {@code measured}.
   *
   * @param outages when a part of the backup was stopped
   * @param isSaturated whether the CPUs were saturated during an outage
   * @param serviceFaults when a fault hit a service itself, which excuses every write until that
   *     service has recovered
   */
  static Result checkWrites(
      History history,
      Interval measured,
      List<Interval> outages,
      Predicate<Interval> isSaturated,
      List<Interval> serviceFaults) {
    if (outages.isEmpty()) {
      return new Result(0, 0);
    }
    List<Interval> sourceFaults =
        serviceFaults.stream().map(fault -> extendToRecovery(history, fault)).toList();
    int streamCount = history.getStreamNames().size();
    Supplier<IntStream> writes =
        () ->
            IntStream.range(0, history.getWriteCount())
                .filter(history::isAcknowledged)
                .filter(
                    write ->
                        measured.contains(history.getIssuedNanos(write))
                            && findInterval(sourceFaults, history.getIssuedNanos(write)) < 0
                            && findInterval(sourceFaults, history.getAcknowledgedNanos(write)) < 0);
    List<Histogram> normalLatencies =
        Stream.generate(() -> new Histogram(2)).limit(streamCount).toList();
    writes
        .get()
        .filter(
            write ->
                findInterval(outages, history.getIssuedNanos(write)) < 0
                    && findInterval(outages, history.getAcknowledgedNanos(write)) < 0)
        .forEach(
            write ->
                normalLatencies
                    .get(history.getPositionStream(write))
                    .recordValue(history.getLatencyNanos(write)));
    long[] normalP99Nanos =
        normalLatencies.stream()
            .mapToLong(latencies -> latencies.getValueAtPercentile(99))
            .toArray();
    long[] maxWaitsNanos =
        outages.stream()
            .mapToLong(
                outage ->
                    isSaturated.test(outage)
                        ? MILLISECONDS.toNanos(MAX_WAIT_WHEN_SATURATED_MS)
                        : MAX_WAIT_NANOS)
            .toArray();

    long[][] writeCounts = new long[outages.size()][streamCount];
    long[][] slowCounts = new long[outages.size()][streamCount];
    writes
        .get()
        .forEach(
            write -> {
              int outage = findInterval(outages, history.getIssuedNanos(write));
              int stream = history.getPositionStream(write);
              if (outage >= 0) {
                writeCounts[outage][stream]++;
                slowCounts[outage][stream] +=
                    history.getLatencyNanos(write) > normalP99Nanos[stream] + maxWaitsNanos[outage]
                        ? 1
                        : 0;
              }
            });
    long stalledWriteCount = 0;
    long comparedWriteCount = 0;
    for (int outage = 0; outage < outages.size(); outage++) {
      for (int stream = 0; stream < streamCount; stream++) {
        long writeCount = writeCounts[outage][stream];
        if (Math.min(writeCount, normalLatencies.get(stream).getTotalCount()) >= MIN_WRITE_COUNT) {
          comparedWriteCount += writeCount;
          stalledWriteCount +=
              2 * slowCounts[outage][stream] > writeCount ? slowCounts[outage][stream] : 0;
        }
      }
    }
    return new Result(stalledWriteCount, comparedWriteCount);
  }

  /**
   * A restarted service needs time to start, so its fault lasts until it has answered its backlog.
   */
  private static Interval extendToRecovery(History history, Interval fault) {
    if (fault.toNanos() == Long.MAX_VALUE) {
      return fault;
    }
    return new Interval(
        fault.fromNanos(),
        IntStream.range(0, history.getWriteCount())
            .parallel()
            .filter(write -> fault.contains(history.getIssuedNanos(write)))
            .mapToLong(
                write ->
                    history.isAcknowledged(write)
                        ? history.getAcknowledgedNanos(write)
                        : fault.toNanos() + MAX_RESTART_NANOS)
            .reduce(fault.toNanos(), Math::max));
  }

  /**
   * Returns the last match, so that a long outage does not take the writes of a later, short one.
   */
  private static int findInterval(List<Interval> intervals, long nanos) {
    for (int index = intervals.size() - 1; index >= 0; index--) {
      if (intervals.get(index).contains(nanos)) {
        return index;
      }
    }
    return -1;
  }
}
