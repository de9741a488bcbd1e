package io.crosscut.standin.service;

import java.util.function.BooleanSupplier;

/**
 * Detects whether a server is in use. Until then it may be an idle clone, and must write no record
 * of its own, which the backup would flag like a client's write. Thread-safe.
 */
public final class UsageDetector {
  private final BooleanSupplier hasAgent;
  private final BooleanSupplier isHistoryConfirmed;
  private volatile boolean hasReceivedRequest;

  /** {@code isHistoryConfirmed} tells whether the agent has been the writer in this boot. */
  public UsageDetector(BooleanSupplier hasAgent, BooleanSupplier isHistoryConfirmed) {
    this.hasAgent = hasAgent;
    this.isHistoryConfirmed = isHistoryConfirmed;
  }

  void recordRequest() {
    if (!hasReceivedRequest) {
      hasReceivedRequest = true;
    }
  }

  boolean isInUse() {
    return hasReceivedRequest || isHistoryConfirmed.getAsBoolean() || !hasAgent.getAsBoolean();
  }
}
