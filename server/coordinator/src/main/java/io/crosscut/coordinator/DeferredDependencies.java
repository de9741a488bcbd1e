package io.crosscut.coordinator;

import io.crosscut.externalclient.DependencyAccumulator;
import io.crosscut.externalclient.DependencyToken;
import io.crosscut.externalclient.ExternalDependency;
import io.crosscut.externalclient.PositionDependency;
import java.util.List;

/**
 * What the closures without a source leave to the next one with all sources.
 *
 * @param token the encoded dependencies on streams that no participant had
 * @param needsAllItems some dependencies are unknown. That closure reads every end later, which
 *     covers the positions, and must also include every item
 * @param hasUntrackedWrites dependencies were dropped, so the cut counts as untracked (rule 22)
 */
record DeferredDependencies(byte[] token, boolean needsAllItems, boolean hasUntrackedWrites) {
  static final DeferredDependencies NONE =
      new DeferredDependencies(DependencyToken.EMPTY.encodeBytes(), false, false);

  /** Every Raft entry of a closure repeats the token. */
  private static final int MAX_BYTES = 32 << 10;

  List<ExternalDependency> listDependencies() {
    return DependencyToken.decodeBytes(token).dependencies();
  }

  /** Follows a seeding, because the writes in a snapshot have no tokens. */
  DeferredDependencies requireAllItems() {
    return new DeferredDependencies(token, true, hasUntrackedWrites);
  }

  DeferredDependencies recordDroppedDependencies() {
    return new DeferredDependencies(token, true, true);
  }

  DeferredDependencies removeDependencies() {
    return new DeferredDependencies(NONE.token, needsAllItems, hasUntrackedWrites);
  }

  /** Beyond the size limit it keeps only positions, which still expose a service's lost writes. */
  DeferredDependencies addDependencies(List<ExternalDependency> added) {
    DependencyAccumulator merged = new DependencyAccumulator();
    listDependencies().forEach(merged::addDependency);
    added.forEach(merged::addDependency);
    List<ExternalDependency> all = merged.listDependencies();
    byte[] encoded = DependencyToken.createToken(all).encodeBytes();
    if (encoded.length <= MAX_BYTES) {
      return new DeferredDependencies(encoded, needsAllItems, hasUntrackedWrites);
    }
    byte[] positions =
        DependencyToken.createToken(
                all.stream().filter(PositionDependency.class::isInstance).toList())
            .encodeBytes();
    return new DeferredDependencies(
        positions.length <= MAX_BYTES ? positions : NONE.token, true, true);
  }
}
