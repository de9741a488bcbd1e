package io.crosscut.client;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Numbers the changes of a process's dependencies, to tell which of them a service has logged.
 * Thread-safe.
 */
final class DependencyVersions {
  private final AtomicLong version = new AtomicLong();

  /** Guarded by this. */
  private long dropVersion;

  long getVersion() {
    return version.get();
  }

  /**
   * Returns the version of a new dependency. Call it under the lock of the set that gains it, so
   * that a thread that reads this version and then the set finds the dependency.
   */
  long incrementVersion() {
    return version.incrementAndGet();
  }

  /** Records that later writes have a dependency that no proof names (rule 22). */
  synchronized void recordDrop() {
    dropVersion = incrementVersion();
  }

  /** Returns the version of the last {@link #recordDrop}, or 0. */
  synchronized long getDropVersion() {
    return dropVersion;
  }
}
