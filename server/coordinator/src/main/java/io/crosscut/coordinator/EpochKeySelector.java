package io.crosscut.coordinator;

import io.crosscut.connector.source.EpochKey;
import io.crosscut.coordinator.IncarnationStart.Baseline;
import io.crosscut.protocol.message.EpochProtocol.EpochKeyStored;
import java.util.Comparator;
import java.util.Optional;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The leader's choice of the {@link EpochKey} that it commits with an epoch. */
final class EpochKeySelector {
  private static final Comparator<EpochKey> BY_AGE =
      Comparator.comparing(EpochKey::isEnforced).thenComparingLong(EpochKey::firstEnforcedEpoch);

  private final AgentSubscriptions agents;
  private final RandomGenerator random;

  EpochKeySelector(AgentSubscriptions agents, RandomGenerator random) {
    this.agents = agents;
    this.random = random;
  }

  /**
   * Generates a key only if the timeline has none. A log that may have lost it starts a new
   * incarnation, for which every agent has just reported its copy.
   *
   * @param committed the log's key for this timeline
   */
  EpochKey selectKey(@Nullable EpochKey committed, Baseline baseline, boolean startsIncarnation) {
    if (committed != null && !startsIncarnation) {
      return committed;
    }
    Optional<EpochKey> shown =
        baseline.agentNames().stream()
            .flatMap(agents::streamStoredKeys)
            .map(EpochKeyStored::key)
            .max(BY_AGE);
    return committed != null && committed.isEnforced() && !baseline.discardsRecords()
        ? committed
        : shown.or(() -> Optional.ofNullable(committed)).orElseGet(() -> EpochKey.generate(random));
  }

  /** Returns whether every service attaches MACs of {@code key} to its replies. */
  boolean isUsedByAllServices(EpochKey key, Baseline baseline) {
    return key.isEnforced()
        || baseline.agentNames().stream()
            .allMatch(
                agent ->
                    agents
                        .streamStoredKeys(agent)
                        .anyMatch(stored -> stored.isInUse() && stored.key().hasSecretOf(key)));
  }
}
