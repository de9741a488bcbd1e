package io.crosscut.client;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The imports of a process's scopes whose epochs no reply has reached. Each orders the writes of
 * the whole process if a service finds it authentic. Thread-safe. See
 * journal/verify-imports-at-a-limit.md.
 */
final class ScopeImports {
  /** Leaves one element of {@link #listImports} for the reply. */
  private static final int MAX_UNVERIFIED_COUNT = CausalContext.MAX_SCOPE_IMPORT_COUNT - 1;

  /**
   * Compares the fields on which a verdict depends: the epoch, and its MAC in the logical counter
   * and the low byte of the physical time. So the authentic imports of one epoch are one element.
   */
  private static final Comparator<HybridTimestamp> EPOCH_AND_MAC =
      Comparator.comparingLong(HybridTimestamp::epoch)
          .thenComparingLong(timestamp -> timestamp.physicalMicros() & 0xFF)
          .thenComparingInt(HybridTimestamp::logicalCounter);

  private final GreatestTimestamp greatest;
  private final @Nullable ImportVerifier verifier;

  /** Guarded by this. */
  private final NavigableSet<HybridTimestamp> unverified = new TreeSet<>(EPOCH_AND_MAC);

  private volatile List<HybridTimestamp> snapshot = List.of();

  ScopeImports(GreatestTimestamp greatest, @Nullable ImportVerifier verifier) {
    this.greatest = greatest;
    this.verifier = verifier;
  }

  /**
   * Returns a reply that covers the removed authentic imports, and the others, by ascending epoch.
   */
  List<HybridTimestamp> listImports() {
    return snapshot;
  }

  /**
   * Adds the timestamps of one token. If they do not fit into the tokens of this process, or if
   * their token has omitted some, all imports are verified first.
   *
   * @param maxOmittedEpoch see {@link CausalToken#findMaxOmittedEpoch}
   * @throws UnverifiedImportException without any change, instead of dropping an import
   */
  void addImports(List<HybridTimestamp> timestamps, long maxOmittedEpoch) {
    List<HybridTimestamp> added = timestamps.stream().filter(this::isAfterReplies).toList();
    if (added.isEmpty()) {
      return;
    }
    if (verifier == null) {
      keepGreatestImports(added);
      return;
    }
    if (tryAddImports(added, maxOmittedEpoch, CausalToken.FULL_IMPORT_COUNT - 1)) {
      return;
    }
    List<HybridTimestamp> checked = new ArrayList<>(snapshot);
    checked.addAll(added);
    try {
      resolveImports(checked, verifier.verifyImports(checked, maxOmittedEpoch));
    } catch (UnverifiedImportException e) {
      if (!tryAddImports(added, maxOmittedEpoch, MAX_UNVERIFIED_COUNT)) {
        throw e;
      }
    }
  }

  /** See {@link CausalContext#resolveScopeImports}. */
  synchronized void resolveImports(List<HybridTimestamp> checked, HybridTimestamp verified) {
    greatest.addReply(verified);
    int previousCount = unverified.size();
    checked.forEach(unverified::remove);
    if (unverified.size() < previousCount) {
      publishSnapshot();
    }
  }

  private synchronized boolean tryAddImports(
      List<HybridTimestamp> added, long maxOmittedEpoch, int maxCount) {
    if (maxOmittedEpoch > greatest.getGreatestReply().epoch()) {
      return false;
    }
    long count =
        unverified.stream().filter(this::isAfterReplies).count()
            + added.stream().filter(timestamp -> !unverified.contains(timestamp)).count();
    if (count > maxCount) {
      return false;
    }
    if (unverified.addAll(added)) {
      publishSnapshot();
    }
    return true;
  }

  /**
   * A context without a verifier has no service client, so its imports only reach its tokens. Those
   * carry the greatest imports, and the least of these bounds all that are removed here.
   */
  private synchronized void keepGreatestImports(List<HybridTimestamp> added) {
    unverified.addAll(added);
    while (unverified.size() > MAX_UNVERIFIED_COUNT) {
      unverified.pollFirst();
    }
    publishSnapshot();
  }

  private boolean isAfterReplies(HybridTimestamp timestamp) {
    return timestamp.epoch() > greatest.getGreatestReply().epoch();
  }

  private void publishSnapshot() {
    HybridTimestamp reply = greatest.getGreatestReply();
    unverified.removeIf(timestamp -> timestamp.epoch() <= reply.epoch());
    snapshot = Stream.concat(Stream.of(reply), unverified.stream()).toList();
  }
}
