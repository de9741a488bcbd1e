package io.crosscut.externalclient;

import io.crosscut.externalclient.DependencyLog.Entry;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The dependencies that an acknowledged write has stored in a destination which may not be backed
 * up. Each other destination gets them once, until they expire. Not thread-safe.
 *
 * <p>An expired dependency is remembered until it is evicted. Otherwise two processes that exchange
 * tokens would renew each other's copy for ever, also one of a lost write.
 */
final class CarriedDependencies {
  private final int maxRememberedBytes;
  private final int maxExportedBytes;

  /** In the order of their sequence numbers. */
  private final Map<ExternalDependency, Entry> entriesByKey = new LinkedHashMap<>();

  private final DependencyLog liveEntries = new DependencyLog();
  private long rememberedBytes;

  CarriedDependencies(int maxRememberedBytes, int maxExportedBytes) {
    this.maxRememberedBytes = maxRememberedBytes;
    this.maxExportedBytes = maxExportedBytes;
  }

  /** {@code sequence} exceeds that of every earlier call. */
  void addDependency(
      ExternalDependency dependency, long sequence, long destinationId, long nowNanos) {
    ExternalDependency key = DependencyLog.getKey(dependency);
    Entry known = entriesByKey.get(key);
    if (known != null) {
      // A lower position than an expired one is of a log that was rewound or created again.
      if (known.dependency.equals(dependency)
          || (known.isInLog() && known.impliesDependency(dependency))) {
        return;
      }
      forgetEntry(known);
    }
    Entry entry = new Entry(dependency, sequence, destinationId, nowNanos);
    entriesByKey.put(key, entry);
    liveEntries.appendEntry(entry);
    rememberedBytes += DependencyAccumulator.computeMaxBytes(dependency);
    while (rememberedBytes > maxRememberedBytes) {
      forgetEntry(entriesByKey.values().iterator().next());
    }
  }

  /** Expires what {@code dependency} implies. */
  void expireDependency(ExternalDependency dependency) {
    Entry known = entriesByKey.get(DependencyLog.getKey(dependency));
    if (known != null
        && (known.dependency.equals(dependency) || !known.impliesDependency(dependency))) {
      liveEntries.removeEntry(known);
    }
  }

  void expireThroughSequence(long sequence) {
    Entry oldest;
    while ((oldest = liveEntries.findOldestEntry()) != null && oldest.sequence <= sequence) {
      liveEntries.removeEntry(oldest);
    }
  }

  /** Returns whether any dependency has expired. */
  boolean expireCarriedBefore(long timeNanos) {
    boolean hasExpired = false;
    Entry oldest;
    while ((oldest = liveEntries.findOldestEntry()) != null
        && oldest.carriedAtNanos - timeNanos < 0) {
      liveEntries.removeEntry(oldest);
      hasExpired = true;
    }
    return hasExpired;
  }

  /** The result has nulls. */
  @Nullable Entry[] copyEntriesAfter(long sequence) {
    return liveEntries.copyEntriesAfter(sequence);
  }

  /** Visits as many of the newest as fit into {@code maxExportedBytes}. */
  void visitExported(Consumer<ExternalDependency> visitor) {
    @Nullable Entry[] entries = copyEntriesAfter(0);
    long byteCount = 0;
    for (int index = entries.length - 1; index >= 0; index--) {
      Entry entry = entries[index];
      if (entry != null) {
        byteCount += DependencyAccumulator.computeMaxBytes(entry.dependency);
        if (byteCount > maxExportedBytes) {
          return;
        }
        visitor.accept(entry.dependency);
      }
    }
  }

  private void forgetEntry(Entry entry) {
    entriesByKey.remove(DependencyLog.getKey(entry.dependency));
    liveEntries.removeEntry(entry);
    rememberedBytes -= DependencyAccumulator.computeMaxBytes(entry.dependency);
  }
}
