package io.crosscut.kafkaclient;

import io.crosscut.externalclient.DependencyAccumulator;
import io.crosscut.externalclient.DependencyContext;
import io.crosscut.externalclient.DependencyToken;
import io.crosscut.externalclient.ItemDependency;
import io.crosscut.externalclient.PositionDependency;
import org.jspecify.annotations.Nullable;

/** What one transaction has written, and which dependencies its records store. Thread-safe. */
final class TransactionTracker {
  private final DependencyAccumulator storedDependencies = new DependencyAccumulator();
  private boolean hasRecords;
  private boolean hasOffsets;
  private boolean isCommitStarted;
  private @Nullable ItemDependency commitDependency;

  synchronized void recordSend(DependencyToken token) {
    hasRecords = true;
    token.dependencies().forEach(storedDependencies::addDependency);
  }

  synchronized void recordOffsets() {
    hasOffsets = true;
  }

  /** A partition's records are acknowledged in order, so the first call has a first record. */
  synchronized void recordAcknowledgement(PositionDependency position) {
    storedDependencies.addDependency(position);
    if (commitDependency == null) {
      commitDependency =
          KafkaDependencies.createCommitDependency(position.streamId(), position.position() - 1);
    }
  }

  /**
   * Returns whether the transaction needs one more record, to store {@code token} or to give its
   * commit a name. Returns false when a commit is repeated after a timeout.
   */
  synchronized boolean startCommit(DependencyToken token) {
    if (isCommitStarted) {
      return false;
    }
    isCommitStarted = true;
    return hasRecords
        ? !token.isComplete()
            || !token.dependencies().stream().allMatch(storedDependencies::impliesDependency)
        : hasOffsets;
  }

  synchronized void recordCommit(DependencyContext context) {
    if (commitDependency != null) {
      context.addDependency(commitDependency);
    } else if (hasRecords) {
      context.recordOmission();
    }
  }
}
