package io.crosscut.kafkaclient;

import io.crosscut.externalclient.DependencyAccumulator;
import io.crosscut.externalclient.DependencyContext;
import io.crosscut.externalclient.DependencyToken;
import io.crosscut.externalclient.ItemDependency;
import io.crosscut.externalclient.ObservationTimes;
import io.crosscut.externalclient.PositionDependency;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;

/**
 * What one transaction has written, and which dependencies its records store. It keeps the topics
 * apart, because any of them may not be backed up. Thread-safe.
 */
final class TransactionTracker {
  private final Map<String, DependencyAccumulator> storedDependenciesByTopic = new HashMap<>();
  private final Map<String, DependencyToken> lastTokensByTopic = new HashMap<>();
  private final DependencyAccumulator writtenPositions = new DependencyAccumulator();
  private final Map<String, ItemDependency> commitDependenciesByTopic = new HashMap<>();
  private boolean hasOffsets;
  private boolean isCommitStarted;

  synchronized void recordSend(String topic, DependencyToken token) {
    if (token.equals(lastTokensByTopic.put(topic, token))) {
      return;
    }
    DependencyAccumulator stored =
        storedDependenciesByTopic.computeIfAbsent(topic, key -> new DependencyAccumulator());
    token.dependencies().forEach(stored::addDependency);
  }

  synchronized void recordOffsets() {
    hasOffsets = true;
  }

  /** A partition's records are acknowledged in order, so a topic's first call has a first one. */
  synchronized void recordAcknowledgement(String topic, PositionDependency position) {
    writtenPositions.addDependency(position);
    commitDependenciesByTopic.computeIfAbsent(
        topic,
        key ->
            KafkaDependencies.createCommitDependency(position.streamId(), position.position() - 1));
  }

  /**
   * Returns whether the transaction needs a record in {@link KafkaDependencies#COMMIT_TOKEN_TOPIC}.
   * Offsets always do, because they can be all that the backup has of the transaction. A commit
   * that is repeated after a timeout accepts no record.
   *
   * @param tokensByTopic returns the token that one more record of a topic would have
   */
  synchronized boolean needsTokenRecord(Function<String, DependencyToken> tokensByTopic) {
    return !isCommitStarted
        && (hasOffsets
            || storedDependenciesByTopic.entrySet().stream()
                .anyMatch(
                    entry -> !isStored(tokensByTopic.apply(entry.getKey()), entry.getValue())));
  }

  /** Call it only once the token record, if there is one, has been flushed. */
  synchronized void recordCommitStart() {
    isCommitStarted = true;
  }

  synchronized boolean hasTokenRecord() {
    return storedDependenciesByTopic.containsKey(KafkaDependencies.COMMIT_TOKEN_TOPIC);
  }

  synchronized void recordCommit(DependencyContext context) {
    // One name suffices if its topic is certain to be backed up.
    ItemDependency named = commitDependenciesByTopic.get(KafkaDependencies.COMMIT_TOKEN_TOPIC);
    if (named != null) {
      context.addDependency(named);
      return;
    }
    commitDependenciesByTopic.values().forEach(context::addDependency);
    if (commitDependenciesByTopic.size() < storedDependenciesByTopic.size()) {
      context.recordOmission();
    }
  }

  private boolean isStored(DependencyToken token, DependencyAccumulator stored) {
    return token.isComplete()
        && token.dependencies().stream()
            .allMatch(
                dependency ->
                    ObservationTimes.isTime(dependency)
                        || stored.impliesDependency(dependency)
                        || writtenPositions.impliesDependency(dependency));
  }
}
