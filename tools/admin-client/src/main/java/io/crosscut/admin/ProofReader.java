package io.crosscut.admin;

import io.crosscut.client.WriteProof;
import io.crosscut.connector.source.Proof;
import io.crosscut.platform.Futures;
import io.crosscut.protocol.message.CatalogProtocol.CheckProofs;
import io.crosscut.protocol.message.CatalogProtocol.Verdict;
import io.crosscut.protocol.message.CatalogProtocol.Verdicts;
import io.crosscut.protocol.topology.SourceHistory;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Asks a source's replica group whether a saved cut has the writes that proofs name. One node can
 * store a history that was never saved, so an answer needs two nodes with the same hash chain, as
 * the cut did (rule 10). All nodes are asked at once, so a failed one costs no time. Never blocks.
 *
 * @param nodesByGroup returns no node for a group that the configuration lacks
 */
public record ProofReader(IntFunction<List<StandbyClient>> nodesByGroup) {
  private static final Duration ANSWER_TIMEOUT = Duration.ofSeconds(1);

  /** Returns a verdict for each of {@code proofs}, or fails with an {@link IOException}. */
  public CompletableFuture<List<Verdict>> checkProofs(
      SourceHistory source, long cutEpoch, List<WriteProof> proofs) {
    int group = source.placement().getGroupAt(cutEpoch);
    List<StandbyClient> nodes = nodesByGroup.apply(group);
    if (nodes.isEmpty()) {
      return CompletableFuture.failedFuture(
          new IOException(CatalogClient.describeUnknownGroup(group)));
    }
    CheckProofs query =
        new CheckProofs(
            source.getSequenceAt(cutEpoch),
            cutEpoch,
            proofs.stream().map(ProofReader::convertProof).toList(),
            proofs.stream().map(WriteProof::connectionId).toList(),
            /* isDependencyCheck= */ false);
    AnswerCollector collector = new AnswerCollector(query, nodes.size());
    for (StandbyClient node : nodes) {
      var _ =
          node.sendQuery(query, Verdicts.class, ANSWER_TIMEOUT)
              .whenComplete((answer, failure) -> collector.addAnswer(node, answer, failure));
    }
    return collector.result;
  }

  private static Proof convertProof(WriteProof proof) {
    return new Proof(
        proof.position(), proof.fingerprint(), proof.epoch(), proof.savedEpoch(), proof.mac());
  }

  private static final class AnswerCollector {
    final CompletableFuture<List<Verdict>> result = new CompletableFuture<>();
    private final CheckProofs query;
    private final int nodeCount;
    private final List<Verdicts> answers = new ArrayList<>();
    private final List<String> failures = new ArrayList<>();

    AnswerCollector(CheckProofs query, int nodeCount) {
      this.query = query;
      this.nodeCount = nodeCount;
    }

    synchronized void addAnswer(
        StandbyClient node, @Nullable Verdicts answer, @Nullable Throwable failure) {
      if (failure != null) {
        failures.add(Futures.describeFailure(failure));
      } else if (answer == null || answer.verdicts().size() != query.proofs().size()) {
        failures.add(node.getName() + ": does not store the cut");
      } else {
        answers.stream()
            .filter(earlier -> earlier.chain() == answer.chain())
            .forEach(earlier -> result.complete(combineVerdicts(earlier, answer)));
        answers.add(answer);
      }
      if (answers.size() + failures.size() == nodeCount) {
        result.completeExceptionally(
            new IOException(
                "no two standbys agree on "
                    + query.sequence().describeDelta(query.epoch())
                    + " ("
                    + String.join("; ", failures)
                    + ")"));
      }
    }

    /** Both nodes have the same history, but one can have compacted more of it. */
    private static List<Verdict> combineVerdicts(Verdicts first, Verdicts second) {
      return IntStream.range(0, first.verdicts().size())
          .mapToObj(index -> first.verdicts().get(index).getStronger(second.verdicts().get(index)))
          .toList();
    }
  }
}
