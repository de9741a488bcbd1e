package io.crosscut.connector.source;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Keeps the dependency with the greatest position of each history. Not thread-safe. */
public final class DependencySet {
  /** {@code runId} is the upper half of a fingerprint, which changes when a service restarts. */
  private record HistoryKey(String source, long runId, long connectionId) {}

  /** Further connections share one entry for each run of a service. */
  static final int MAX_CONNECTION_COUNT = 4096;

  private final Map<HistoryKey, Dependency> dependencies = new LinkedHashMap<>();

  public void addDependency(Dependency added) {
    long runId = added.proof().fingerprint() >>> Integer.SIZE;
    HistoryKey key = new HistoryKey(added.source(), runId, added.connectionId());
    if (dependencies.size() >= MAX_CONNECTION_COUNT && !dependencies.containsKey(key)) {
      key = new HistoryKey(added.source(), runId, 0);
    }
    dependencies.merge(
        key,
        added,
        (known, _) -> added.proof().position() > known.proof().position() ? added : known);
  }

  /** Removes and returns all dependencies. */
  public List<Dependency> takeDependencies() {
    if (dependencies.isEmpty()) {
      return List.of();
    }
    List<Dependency> taken = List.copyOf(dependencies.values());
    dependencies.clear();
    return taken;
  }
}
