package io.crosscut.standby;

import io.crosscut.connector.source.Proof;
import io.crosscut.protocol.message.CatalogProtocol.CheckProofs;
import io.crosscut.protocol.message.CatalogProtocol.Verdict;
import io.crosscut.protocol.message.WriterProtocol.WriterVote;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;

/**
 * The newest signed proofs that a wait has found absent from a cut. The source's writer forwards
 * them to its service, which alone can verify them. Any one proof of a lost history flags all cuts
 * that depend on that history, so a sample suffices. See journal/client-evidence.md.
 */
final class AbsentProofs {
  private record SourceKey(int timeline, String name) {}

  /** Only a source that this node stores gets a verdict, which bounds the keys. */
  private final Map<SourceKey, SequencedSet<Proof>> proofsBySource = new HashMap<>();

  void recordVerdicts(CheckProofs query, List<Verdict> verdicts) {
    for (int index = 0; index < verdicts.size(); index++) {
      Proof proof = query.proofs().get(index);
      if (verdicts.get(index) == Verdict.ABSENT && proof.mac() != 0) {
        SequencedSet<Proof> proofs =
            proofsBySource.computeIfAbsent(
                new SourceKey(query.sequence().timeline(), query.sequence().source()),
                _ -> new LinkedHashSet<>());
        proofs.add(proof);
        if (proofs.size() > WriterVote.MAX_ABSENT_PROOFS) {
          proofs.removeFirst();
        }
      }
    }
  }

  List<Proof> listProofs(int timeline, String source) {
    return List.copyOf(
        proofsBySource.getOrDefault(new SourceKey(timeline, source), Collections.emptySortedSet()));
  }
}
