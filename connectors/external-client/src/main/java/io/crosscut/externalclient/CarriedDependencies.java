package io.crosscut.externalclient;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * The dependencies that an acknowledged write has stored in a destination which may not be backed
 * up. Each other destination gets them once, until they expire. Not thread-safe.
 *
 * <p>An expired dependency is remembered until it is evicted. Otherwise two processes that exchange
 * tokens would renew each other's copy for ever, also one of a lost write.
 */
final class CarriedDependencies {
  private record Entry(
      ExternalDependency dependency, long sequence, long destinationId, long carriedAtNanos) {}

  private final int maxRememberedBytes;
  private final int maxExportedBytes;

  /** In the order of their sequence numbers. */
  private final Map<ExternalDependency, Entry> entriesByKey = new LinkedHashMap<>();

  private final NavigableMap<Long, Entry> liveEntriesBySequence = new TreeMap<>();
  private long rememberedBytes;

  CarriedDependencies(int maxRememberedBytes, int maxExportedBytes) {
    this.maxRememberedBytes = maxRememberedBytes;
    this.maxExportedBytes = maxExportedBytes;
  }

  /** {@code sequence} exceeds that of every earlier call. */
  void addDependency(
      ExternalDependency dependency, long sequence, long destinationId, long nowNanos) {
    ExternalDependency key = getKey(dependency);
    Entry known = entriesByKey.get(key);
    if (known != null) {
      // A lower position than an expired one is of a log that was rewound or created again.
      if (known.dependency.equals(dependency)
          || (liveEntriesBySequence.containsKey(known.sequence)
              && impliesDependency(known.dependency, dependency))) {
        return;
      }
      forgetEntry(known);
    }
    Entry entry = new Entry(dependency, sequence, destinationId, nowNanos);
    entriesByKey.put(key, entry);
    liveEntriesBySequence.put(sequence, entry);
    rememberedBytes += DependencyAccumulator.computeMaxBytes(dependency);
    while (rememberedBytes > maxRememberedBytes) {
      forgetEntry(entriesByKey.values().iterator().next());
    }
  }

  /** Expires what {@code dependency} implies. */
  void expireDependency(ExternalDependency dependency) {
    Entry known = entriesByKey.get(getKey(dependency));
    if (known != null && impliesDependency(dependency, known.dependency)) {
      liveEntriesBySequence.remove(known.sequence);
    }
  }

  void expireThroughSequence(long sequence) {
    liveEntriesBySequence.headMap(sequence, true).clear();
  }

  /** Returns whether any dependency has expired. */
  boolean expireCarriedBefore(long timeNanos) {
    int previousCount = liveEntriesBySequence.size();
    Iterator<Entry> entries = liveEntriesBySequence.values().iterator();
    while (entries.hasNext() && entries.next().carriedAtNanos - timeNanos < 0) {
      entries.remove();
    }
    return liveEntriesBySequence.size() < previousCount;
  }

  void visitAll(Consumer<ExternalDependency> visitor) {
    liveEntriesBySequence.values().forEach(entry -> visitor.accept(entry.dependency));
  }

  /** Visits those after {@code storedSequence} that another destination has stored. */
  void visitUnstored(
      long destinationId, long storedSequence, Consumer<ExternalDependency> visitor) {
    for (Entry entry : liveEntriesBySequence.tailMap(storedSequence, false).values()) {
      if (entry.destinationId != destinationId) {
        visitor.accept(entry.dependency);
      }
    }
  }

  /** Visits as many of the newest as fit into {@code maxExportedBytes}. */
  void visitExported(Consumer<ExternalDependency> visitor) {
    long byteCount = 0;
    for (Entry entry : liveEntriesBySequence.descendingMap().values()) {
      byteCount += DependencyAccumulator.computeMaxBytes(entry.dependency);
      if (byteCount > maxExportedBytes) {
        return;
      }
      visitor.accept(entry.dependency);
    }
  }

  private void forgetEntry(Entry entry) {
    entriesByKey.remove(getKey(entry.dependency));
    liveEntriesBySequence.remove(entry.sequence);
    rememberedBytes -= DependencyAccumulator.computeMaxBytes(entry.dependency);
  }

  /** Requires that both have the same key. */
  private static boolean impliesDependency(ExternalDependency left, ExternalDependency right) {
    return !(left instanceof PositionDependency position)
        || position.position() >= ((PositionDependency) right).position();
  }

  /** All positions of one log have the same key. */
  private static ExternalDependency getKey(ExternalDependency dependency) {
    return dependency instanceof PositionDependency position
        ? new PositionDependency(position.streamId(), position.history(), 0)
        : dependency;
  }
}
