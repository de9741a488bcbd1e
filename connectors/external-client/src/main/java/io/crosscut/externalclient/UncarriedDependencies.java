package io.crosscut.externalclient;

import io.crosscut.externalclient.DependencyLog.Entry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The dependencies of a context that no acknowledged write has stored. Not thread-safe. */
final class UncarriedDependencies {
  private final Map<ExternalDependency, Entry> entriesByKey = new HashMap<>();
  private final DependencyLog log = new DependencyLog();
  private long maxEncodedBytes;

  boolean impliesDependency(ExternalDependency dependency) {
    Entry known = entriesByKey.get(DependencyLog.getKey(dependency));
    return known != null && known.impliesDependency(dependency);
  }

  /**
   * Requires that the set does not imply {@code dependency}, and that {@code sequence} exceeds that
   * of every earlier call. Returns false, without a change, if the set would exceed its size limit.
   */
  boolean addDependency(ExternalDependency dependency, long sequence) {
    ExternalDependency key = DependencyLog.getKey(dependency);
    Entry lower = entriesByKey.get(key);
    if (lower == null) {
      long byteCount = maxEncodedBytes + DependencyAccumulator.computeMaxBytes(dependency);
      if (byteCount > DependencyContext.MAX_DEPENDENCY_BYTES) {
        return false;
      }
      maxEncodedBytes = byteCount;
    } else {
      log.removeEntry(lower);
    }
    Entry entry = new Entry(dependency, sequence, 0, 0);
    entriesByKey.put(key, entry);
    log.appendEntry(entry);
    return true;
  }

  /** Returns the removed ones. A position that was raised after {@code sequence} stays. */
  List<ExternalDependency> removeThroughSequence(long sequence) {
    List<ExternalDependency> removed = new ArrayList<>();
    Entry oldest;
    while ((oldest = log.findOldestEntry()) != null && oldest.sequence <= sequence) {
      log.removeEntry(oldest);
      entriesByKey.remove(DependencyLog.getKey(oldest.dependency));
      maxEncodedBytes -= DependencyAccumulator.computeMaxBytes(oldest.dependency);
      removed.add(oldest.dependency);
    }
    return removed;
  }

  int getDependencyCount() {
    return entriesByKey.size();
  }

  /** The result has nulls. */
  @Nullable Entry[] copyEntries() {
    return log.copyEntriesAfter(0);
  }
}
