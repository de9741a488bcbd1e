package io.crosscut.client;

import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The imports of a process's scopes whose epochs no reply has reached. Each orders the writes of
 * the whole process if a service finds it authentic. Thread-safe.
 */
final class ScopeImports {
  private final GreatestTimestamp greatest;

  /** Guarded by this. */
  private final NavigableSet<HybridTimestamp> unverified = new TreeSet<>();

  private volatile List<HybridTimestamp> snapshot = List.of();

  ScopeImports(GreatestTimestamp greatest) {
    this.greatest = greatest;
  }

  /**
   * Returns a reply that covers the removed authentic imports, and the others, in ascending order.
   */
  List<HybridTimestamp> listImports() {
    return snapshot;
  }

  /**
   * Beyond the limit, keeps the greatest imports, of which an authentic one covers all others, and
   * the least, which forged epochs of the future cannot displace.
   */
  void addImport(HybridTimestamp timestamp) {
    if (timestamp.epoch() > greatest.getGreatestReply().epoch()) {
      synchronized (this) {
        unverified.add(timestamp);
        if (unverified.size() >= CausalContext.MAX_SCOPE_IMPORT_COUNT) {
          unverified.remove(
              unverified.descendingSet().stream()
                  .skip(CausalToken.MAX_UNVERIFIED_IMPORT_COUNT)
                  .findFirst()
                  .orElseThrow());
        }
        publishSnapshot();
      }
    }
  }

  synchronized void removeImports(List<HybridTimestamp> checked) {
    if (unverified.removeAll(new HashSet<>(checked))) {
      publishSnapshot();
    }
  }

  private void publishSnapshot() {
    HybridTimestamp reply = greatest.getGreatestReply();
    unverified.removeIf(timestamp -> timestamp.epoch() <= reply.epoch());
    snapshot = Stream.concat(Stream.of(reply), unverified.stream()).toList();
  }
}
