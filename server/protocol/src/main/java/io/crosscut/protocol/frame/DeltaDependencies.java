package io.crosscut.protocol.frame;

import io.crosscut.connector.source.Dependencies;
import io.crosscut.connector.source.Dependency;
import io.crosscut.connector.source.DependencySet;
import java.util.HashSet;
import java.util.Set;

/**
 * Collects the dependencies of one delta, without those that others imply.
 *
 * <p>If connection A has seen state p1 and then p2, and connection B has seen p2 and then p3, the
 * proof of p3 implies all three. So a connection that reaches a state which the delta already
 * depends on needs no entry. Each removed entry is implied by a strictly later state, so the last
 * of such a chain stays. See journal/kb211-dependency-traffic.md.
 */
final class DeltaDependencies {
  private record LogState(String source, long position, long fingerprint, long epoch) {}

  /** Bounds the memory of a long epoch. Forgetting a state only lists more dependencies. */
  private static final int MAX_STATE_COUNT = 1 << 14;

  private final DependencySet dependencies = new DependencySet();
  private final Set<LogState> impliedStates = new HashSet<>();

  void addDependency(Dependency added) {
    if (impliedStates.size() == MAX_STATE_COUNT) {
      impliedStates.clear();
    }
    if (impliedStates.add(
        new LogState(
            added.source(),
            added.proof().position(),
            added.proof().fingerprint(),
            added.proof().epoch()))) {
      dependencies.addDependency(added);
    } else {
      dependencies.removePredecessor(added);
    }
  }

  Dependencies takeDependencies() {
    impliedStates.clear();
    return dependencies.takeDependencies();
  }
}
