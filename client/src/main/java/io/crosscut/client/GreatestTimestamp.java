package io.crosscut.client;

import static java.util.Objects.requireNonNull;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The maximum of the timestamps of replies and of imported tokens. All contexts of a process share
 * the replies. Only a service can detect that an import is forged, so an import affects just its
 * own context and that one's scopes, until a reply passes it. Thread-safe.
 */
final class GreatestTimestamp {
  private final @Nullable GreatestTimestamp parent;
  private final AtomicReference<HybridTimestamp> greatestReply;

  /** Written under the lock of this. */
  private volatile HybridTimestamp greatestImport = HybridTimestamp.ZERO;

  /** The greatest import since the start of the last replacement. Guarded by this. */
  private HybridTimestamp greatestNewImport = HybridTimestamp.ZERO;

  /** The running {@link #replaceImports}. Guarded by this. */
  private @Nullable CompletableFuture<?> replacement;

  GreatestTimestamp(@Nullable GreatestTimestamp parent) {
    this.parent = parent;
    greatestReply =
        parent == null ? new AtomicReference<>(HybridTimestamp.ZERO) : parent.greatestReply;
  }

  HybridTimestamp getTimestamp() {
    // An import is removed only after the reply that replaces it was added, so it is read first.
    return HybridTimestamp.max(
        greatestImport, parent == null ? getGreatestReply() : parent.getTimestamp());
  }

  void addReply(HybridTimestamp timestamp) {
    if (timestamp.compareTo(getGreatestReply()) > 0) {
      greatestReply.accumulateAndGet(timestamp, HybridTimestamp::max);
    }
  }

  /** Adds the clock of a service that verifies no token, as an import of the whole process. */
  void addUnverifiedReply(HybridTimestamp timestamp) {
    if (parent == null) {
      addImport(timestamp);
    } else {
      parent.addUnverifiedReply(timestamp);
    }
  }

  void addImport(HybridTimestamp timestamp) {
    if (timestamp.compareTo(getGreatestReply()) > 0) {
      synchronized (this) {
        greatestImport = HybridTimestamp.max(greatestImport, timestamp);
        greatestNewImport = HybridTimestamp.max(greatestNewImport, timestamp);
      }
    }
  }

  /** See {@link CausalContext#replaceImports}. */
  CompletableFuture<?> replaceImports(
      HybridTimestamp refused, Supplier<CompletableFuture<HybridTimestamp>> clockReader) {
    CompletableFuture<HybridTimestamp> start = new CompletableFuture<>();
    CompletableFuture<?> result = start;
    synchronized (this) {
      if (parent == null && greatestImport.compareTo(refused) >= 0) {
        if (replacement == null) {
          greatestNewImport = HybridTimestamp.ZERO;
          replacement =
              start
                  .thenCompose(unused -> clockReader.get())
                  .whenComplete((clock, failure) -> finishReplacement(clock));
        }
        result = replacement;
      }
    }
    // Calls clockReader outside the lock.
    start.complete(refused);
    return result;
  }

  private synchronized void finishReplacement(@Nullable HybridTimestamp clock) {
    if (clock != null) {
      addReply(clock);
      greatestImport = greatestNewImport;
    }
    replacement = null;
  }

  HybridTimestamp getGreatestReply() {
    return requireNonNull(greatestReply.get());
  }
}
