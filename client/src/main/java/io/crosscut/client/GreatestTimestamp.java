package io.crosscut.client;

import static java.util.Objects.requireNonNull;

import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicReference;

/**
 * The maximum of the timestamps of replies and of imported tokens. Only a service can detect that
 * an import is forged, so imports are kept apart until a reply passes them. Removing a forged one
 * then leaves the maximum of the others. Thread-safe.
 */
final class GreatestTimestamp {
  /** Beyond this the least import is dropped, which matters only if all others are forged. */
  private static final int MAX_IMPORT_COUNT = 1024;

  private final AtomicReference<HybridTimestamp> greatestReply =
      new AtomicReference<>(HybridTimestamp.ZERO);

  /** Guarded by this. */
  private final NavigableSet<HybridTimestamp> imports = new TreeSet<>();

  private volatile HybridTimestamp greatestImport = HybridTimestamp.ZERO;

  HybridTimestamp getTimestamp() {
    // An import is removed only after a reply has passed it, so it is read first.
    return HybridTimestamp.max(greatestImport, getGreatestReply());
  }

  void addReply(HybridTimestamp timestamp) {
    if (timestamp.compareTo(getGreatestReply()) > 0) {
      greatestReply.accumulateAndGet(timestamp, HybridTimestamp::max);
    }
  }

  void addImport(HybridTimestamp timestamp) {
    if (timestamp.compareTo(getGreatestReply()) > 0) {
      synchronized (this) {
        imports.headSet(getGreatestReply(), true).clear();
        imports.add(timestamp);
        if (imports.size() > MAX_IMPORT_COUNT) {
          imports.pollFirst();
        }
        greatestImport = imports.last();
      }
    }
  }

  synchronized void removeImport(HybridTimestamp timestamp) {
    imports.remove(timestamp);
    greatestImport = imports.isEmpty() ? HybridTimestamp.ZERO : imports.last();
  }

  private HybridTimestamp getGreatestReply() {
    return requireNonNull(greatestReply.get());
  }
}
