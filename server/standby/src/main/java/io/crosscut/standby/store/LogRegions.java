package io.crosscut.standby.store;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;

/** For each of a few hundred regions of a log, the newest epoch that has a frame there. */
final class LogRegions {
  private static final long REGIONS_PER_LOG = 256;

  private final NavigableMap<Long, Long> newestEpochsByPosition;

  LogRegions(Map<Long, Long> savedState) {
    newestEpochsByPosition = new ConcurrentSkipListMap<>(savedState);
  }

  Map<Long, Long> saveState() {
    return new TreeMap<>(newestEpochsByPosition);
  }

  /** Notes that the oldest frame of a delta is at {@code position}. */
  void addDelta(long epoch, long position) {
    Long start = newestEpochsByPosition.floorKey(position);
    newestEpochsByPosition.merge(
        start != null
                && position - start
                    <= (position - newestEpochsByPosition.firstKey()) / REGIONS_PER_LOG
            ? start
            : position,
        epoch,
        Math::max);
  }

  /** Returns a position before which no complete delta above {@code epoch} has a frame. */
  long findTrimPosition(long epoch) {
    long position = 0;
    for (Map.Entry<Long, Long> region : newestEpochsByPosition.entrySet()) {
      position = region.getKey();
      if (region.getValue() > epoch) {
        break;
      }
    }
    return position;
  }

  /** Returns the bytes that only the deltas up to {@code epoch} need. Any thread may call it. */
  long getBytesThrough(long epoch) {
    Map.Entry<Long, Long> first = newestEpochsByPosition.firstEntry();
    return first == null ? 0 : findTrimPosition(epoch) - first.getKey();
  }

  void trimBefore(long position) {
    newestEpochsByPosition.headMap(position).clear();
  }
}
