package io.crosscut.bench.run;

import static java.util.Objects.requireNonNull;

import io.crosscut.bench.link.LinkSettings;
import io.crosscut.bench.workload.check.CutWrites;
import io.crosscut.bench.workload.check.Interval;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * A lower bound on the worst loss window of any sender that ships the same cuts over the same link.
 *
 * <p>A cut is saved only after its bytes and those of all earlier cuts have crossed, and no byte
 * can be sent before a write of its cut was issued. A sender that keeps the link busy with exactly
 * those cuts finishes first. It is a different sender for each cut, so no order of sending can do
 * better.
 */
final class BandwidthBound {
  /** The compressed bytes that a cut adds, and the times of its writes. */
  record CutLoad(long byteCount, CutWrites writes) {}

  private final NavigableMap<Long, LinkSettings> settingsByNanos;

  /** For each key of {@link #settingsByNanos}, the bytes that the link can have carried by then. */
  private final NavigableMap<Long, Double> capacityByNanos = new TreeMap<>();

  /** The inverse. Where the link is down, it has the latest time. */
  private final NavigableMap<Double, Long> nanosByCapacity = new TreeMap<>();

  /** The disjoint ranges of that capacity which the cuts so far use, as ends by starts. */
  private final NavigableMap<Double, Double> usedRanges = new TreeMap<>();

  private BandwidthBound(NavigableMap<Long, LinkSettings> settingsByNanos) {
    this.settingsByNanos = settingsByNanos;
    for (long nanos : settingsByNanos.keySet()) {
      double capacity = capacityByNanos.isEmpty() ? 0 : computeCapacity(nanos);
      capacityByNanos.put(nanos, capacity);
      nanosByCapacity.put(capacity, nanos);
    }
  }

  /**
   * Returns the bound within {@code measured}.
   *
   * @param cuts oldest first
   * @param settingsByNanos each applies until the next. Before the first, the link has no limit
   */
  static double computeMaxMs(
      List<CutLoad> cuts, NavigableMap<Long, LinkSettings> settingsByNanos, Interval measured) {
    BandwidthBound link = new BandwidthBound(settingsByNanos);
    long worstNanos = 0;
    for (CutLoad cut : cuts) {
      CutWrites writes = cut.writes();
      if (writes.firstIssuedNanos() >= settingsByNanos.firstKey()) {
        long sentNanos =
            Math.max(
                writes.lastIssuedNanos(),
                link.reserveCapacity(writes.firstIssuedNanos(), cut.byteCount()));
        long savedNanos =
            sentNanos < measured.toNanos() ? link.computeArrivalNanos(sentNanos) : sentNanos;
        if (savedNanos > measured.fromNanos()) {
          worstNanos =
              Math.max(
                  worstNanos,
                  Math.min(savedNanos, measured.toNanos()) - writes.firstAcknowledgedNanos());
        }
      }
    }
    return worstNanos / 1e6;
  }

  /**
   * Uses the earliest free capacity from {@code fromNanos} on, and returns when all used capacity
   * ends.
   */
  private long reserveCapacity(long fromNanos, long byteCount) {
    double start = computeCapacity(fromNanos);
    Map.Entry<Double, Double> previous = usedRanges.floorEntry(start);
    start = previous != null && previous.getValue() >= start ? previous.getKey() : start;
    double end = start + byteCount;
    for (Double next = usedRanges.ceilingKey(start);
        next != null && next <= end;
        next = usedRanges.ceilingKey(start)) {
      end += requireNonNull(usedRanges.remove(next)) - next;
    }
    if (end > start) {
      usedRanges.put(start, end);
    }
    if (usedRanges.isEmpty()) {
      return fromNanos;
    }
    double lastEnd = usedRanges.lastEntry().getValue();
    Map.Entry<Double, Long> change = nanosByCapacity.lowerEntry(lastEnd);
    // The quotient is infinite if the link stays down.
    double remainingNanos = (lastEnd - change.getKey()) / getBytesPerNano(change.getValue());
    return remainingNanos > Long.MAX_VALUE / 2.0
        ? Long.MAX_VALUE
        : change.getValue() + Math.round(remainingNanos);
  }

  /** A sender may also wait for a shorter round trip. */
  private long computeArrivalNanos(long sentNanos) {
    long arrivalNanos = Long.MAX_VALUE;
    for (Map.Entry<Long, LinkSettings> change :
        settingsByNanos.tailMap(settingsByNanos.floorKey(sentNanos), true).entrySet()) {
      if (change.getValue().up()) {
        arrivalNanos =
            Math.min(
                arrivalNanos,
                Math.max(sentNanos, change.getKey())
                    + Math.round(change.getValue().rttMs() / 2 * 1e6));
      }
    }
    return arrivalNanos;
  }

  private double computeCapacity(long nanos) {
    Map.Entry<Long, Double> change = capacityByNanos.floorEntry(nanos);
    return change.getValue() + (nanos - change.getKey()) * getBytesPerNano(change.getKey());
  }

  private double getBytesPerNano(long nanos) {
    LinkSettings settings = settingsByNanos.floorEntry(nanos).getValue();
    return settings.up() ? settings.mbitS() / 8000 : 0;
  }
}
