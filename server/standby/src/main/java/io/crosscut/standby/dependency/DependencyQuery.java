package io.crosscut.standby.dependency;

import io.crosscut.connector.source.Proof;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.message.CatalogProtocol.CheckProofs;
import io.crosscut.protocol.message.CatalogProtocol.Verdict;
import io.crosscut.protocol.message.CatalogProtocol.Verdicts;
import io.crosscut.protocol.topology.SourceHistory;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Collects the verdicts on one cut's dependencies on one source. */
final class DependencyQuery {
  private final CheckProofs request;
  private final SourceHistory source;

  private final int requiredAnswerCount;
  private final Map<String, Long> chainsByAcceptingNode = new HashMap<>();
  private boolean hasUncheckedProof;

  /**
   * One node can store a history that is never saved, so two nodes of another group must agree. In
   * {@code ownGroup}, the hash of the claim ensures that.
   */
  DependencyQuery(SourceHistory source, long cutEpoch, List<Proof> proofs, int ownGroup) {

    this.source = source;
    request = new CheckProofs(source.getSequenceAt(cutEpoch), cutEpoch, proofs, List.of(), true);
    requiredAnswerCount = getGroup() == ownGroup ? 1 : ClusterConfig.QUORUM;
  }

  CheckProofs getRequest() {
    return request;
  }

  /** Returns the group that stores the source's share of the cut. */
  int getGroup() {
    return source.placement().getGroupAt(request.epoch());
  }

  void recordAnswer(String node, Verdicts answer) {
    if (answer.verdicts().size() != request.proofs().size()) {
      return;
    }
    List<Proof> absentProofs = MissingDependencies.listAbsentProofs(request, answer.verdicts());
    if (absentProofs.stream()
        .allMatch(proof -> source.acceptsMissingDependency(proof, request.epoch()))) {
      chainsByAcceptingNode.put(node, answer.chain());
      hasUncheckedProof |= answer.verdicts().contains(Verdict.UNKNOWN);
      hasUncheckedProof |=
          absentProofs.stream().anyMatch(proof -> source.isWaiverUnchecked(proof, request.epoch()));
    }
  }

  /** Returns whether a node could not check a proof, which makes the cut untracked (rule 22). */
  boolean hasUncheckedProof() {
    return hasUncheckedProof;
  }

  /** Nodes with different chains are asked again, because a repair can replace one's deltas. */
  boolean needsAnswerFrom(String node) {
    return !isSatisfied()
        && (!chainsByAcceptingNode.containsKey(node) || chainsByAcceptingNode.size() > 1);
  }

  /** Returns whether the cut lacks no dependency, except those of a committed break. */
  boolean isSatisfied() {
    Collection<Long> chains = chainsByAcceptingNode.values();
    return chains.stream()
        .anyMatch(chain -> Collections.frequency(chains, chain) >= requiredAnswerCount);
  }
}
