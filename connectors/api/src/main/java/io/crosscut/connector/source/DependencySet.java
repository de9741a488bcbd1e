package io.crosscut.connector.source;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Keeps the dependency with the greatest position of each history, and records whether it had to
 * drop another one. Not thread-safe.
 */
public final class DependencySet {
  /** {@code runId} is the upper half of a fingerprint, which changes when a service restarts. */
  private record HistoryKey(String source, long runId, long connectionId) {}

  static final int MAX_CONNECTION_COUNT = 4096;

  private final int maxConnectionCount;
  private final Map<HistoryKey, Dependency> dependencies = new LinkedHashMap<>();

  private boolean isComplete = true;

  public DependencySet() {
    this(MAX_CONNECTION_COUNT);
  }

  /**
   * Creates a set in which the connections after the first {@code maxConnectionCount} share one
   * entry for each run of a service, which makes it incomplete.
   */
  public DependencySet(int maxConnectionCount) {
    this.maxConnectionCount = maxConnectionCount;
  }

  public void addDependencies(Dependencies added) {
    added.listed().forEach(this::addDependency);
    isComplete &= added.isComplete();
  }

  public void markIncomplete() {
    isComplete = false;
  }

  public void addDependency(Dependency added) {
    long runId = added.proof().fingerprint() >>> Integer.SIZE;
    HistoryKey key = new HistoryKey(added.source(), runId, added.connectionId());
    if (dependencies.size() >= maxConnectionCount && !dependencies.containsKey(key)) {
      key = new HistoryKey(added.source(), runId, 0);
      isComplete = false;
    }
    dependencies.merge(
        key,
        added,
        (known, _) -> added.proof().position() > known.proof().position() ? added : known);
  }

  /** Removes the entry of the history of {@code later}, if it has a lesser position. */
  public void removePredecessor(Dependency later) {
    dependencies.computeIfPresent(
        new HistoryKey(
            later.source(), later.proof().fingerprint() >>> Integer.SIZE, later.connectionId()),
        (_, known) -> known.proof().position() < later.proof().position() ? null : known);
  }

  /** Removes and returns all dependencies. */
  public Dependencies takeDependencies() {
    if (dependencies.isEmpty() && isComplete) {
      return Dependencies.NONE;
    }
    Dependencies taken = new Dependencies(List.copyOf(dependencies.values()), isComplete);
    dependencies.clear();
    isComplete = true;
    return taken;
  }
}
