package io.crosscut.bench.workload.check;

import io.crosscut.bench.workload.history.History;
import io.crosscut.standin.ServiceType;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** The times at which a faulted service had a client's write, and acknowledged none. */
public final class ServiceOutages {
  public static final ServiceOutages NONE = new ServiceOutages(List.of());

  /** A shorter time is the latency of a working service. */
  private static final long MIN_OUTAGE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Disjoint, and in ascending order. */
  private final List<Interval> intervals = new ArrayList<>();

  /** Creates the union of {@code outages}. */
  public ServiceOutages(List<Interval> outages) {
    for (Interval outage :
        outages.stream().sorted(Comparator.comparingLong(Interval::fromNanos)).toList()) {
      if (intervals.isEmpty() || intervals.getLast().toNanos() < outage.fromNanos()) {
        intervals.add(outage);
      } else {
        Interval last = intervals.removeLast();
        intervals.add(new Interval(last.fromNanos(), Math.max(last.toNanos(), outage.toNanos())));
      }
    }
  }

  /** Returns the outages of {@code service} that overlap one of {@code faults}. */
  public static List<Interval> findOutages(
      History history, ServiceType service, List<Interval> faults, long endNanos) {
    List<ServiceType> types =
        history.getStreamNames().stream().map(ServiceType::fromStream).toList();
    List<Interval> writes =
        IntStream.range(0, history.getWriteCount())
            .filter(write -> history.getStream(write) >= 0)
            .filter(write -> types.get(history.getStream(write)) == service)
            .mapToObj(
                write ->
                    new Interval(
                        history.getIssuedNanos(write),
                        Math.min(endNanos, history.getAcknowledgedNanos(write))))
            .toList();
    return findGaps(writes).stream()
        .filter(gap -> faults.stream().anyMatch(gap::overlaps))
        .toList();
  }

  /** Each of {@code writes} lasts from its issue to its acknowledgement. */
  static List<Interval> findGaps(List<Interval> writes) {
    List<Interval> sorted =
        writes.stream().sorted(Comparator.comparingLong(Interval::toNanos)).toList();
    List<Interval> gaps = new ArrayList<>();
    long oldestIssueNanos = Long.MAX_VALUE;
    for (int index = sorted.size() - 1; index >= 0; index--) {
      oldestIssueNanos = Math.min(oldestIssueNanos, sorted.get(index).fromNanos());
      long fromNanos =
          index == 0
              ? oldestIssueNanos
              : Math.max(oldestIssueNanos, sorted.get(index - 1).toNanos());
      if (sorted.get(index).toNanos() - fromNanos >= MIN_OUTAGE_NANOS) {
        gaps.add(new Interval(fromNanos, sorted.get(index).toNanos()));
      }
    }
    return gaps.reversed();
  }

  /** Returns {@code nanos} on a clock that stops during the outages. */
  public long toAvailableNanos(long nanos) {
    long availableNanos = nanos;
    for (Interval outage : intervals) {
      if (nanos > outage.fromNanos() && nanos != History.NEVER) {
        availableNanos -= Math.min(nanos, outage.toNanos()) - outage.fromNanos();
      }
    }
    return availableNanos;
  }

  public Interval toAvailableInterval(Interval interval) {
    return new Interval(
        toAvailableNanos(interval.fromNanos()), toAvailableNanos(interval.toNanos()));
  }

  /** Returns the length of the outages within {@code interval}. */
  public double measureOutageMs(Interval interval) {
    return (interval.getLengthNanos() - toAvailableInterval(interval).getLengthNanos()) / 1e6;
  }
}
