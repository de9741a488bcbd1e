package io.crosscut.standin.service;

import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Detects whether a server is in use. Until then it may be an idle clone, and must write no record
 * of its own, which the backup would flag like a client's write. Thread-safe.
 */
public final class UsageDetector {
  private final BooleanSupplier hasAgent;
  private final BooleanSupplier isHistoryConfirmed;
  private final LongSupplier shippedSavedEpoch;
  private long polledSavedEpoch;
  private volatile boolean hasReceivedRequest;

  /** {@code isHistoryConfirmed} tells whether the agent has been the writer in this boot. */
  public UsageDetector(
      BooleanSupplier hasAgent,
      BooleanSupplier isHistoryConfirmed,
      LongSupplier shippedSavedEpoch) {
    this.hasAgent = hasAgent;
    this.isHistoryConfirmed = isHistoryConfirmed;
    this.shippedSavedEpoch = shippedSavedEpoch;
    polledSavedEpoch = shippedSavedEpoch.getAsLong();
  }

  /** Takes a write, or a read that waits for a record. */
  void recordRequest() {
    if (!hasReceivedRequest) {
      hasReceivedRequest = true;
    }
  }

  /**
   * Returns whether a cut with this log's marker was saved since the previous call, or the server
   * has no agent. Unlike {@link #isInUse}, this ends in a clone of the host's memory. For one
   * thread.
   */
  boolean pollBackupProgress() {
    long previousEpoch = polledSavedEpoch;
    polledSavedEpoch = shippedSavedEpoch.getAsLong();
    return !hasAgent.getAsBoolean()
        || (polledSavedEpoch == 0
            ? isHistoryConfirmed.getAsBoolean()
            : polledSavedEpoch != previousEpoch);
  }

  boolean isInUse() {
    return hasReceivedRequest || isHistoryConfirmed.getAsBoolean() || !hasAgent.getAsBoolean();
  }
}
