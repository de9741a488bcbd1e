package io.crosscut.admin.wait;

import static java.util.Objects.requireNonNull;

import io.crosscut.admin.ProofReader;
import io.crosscut.admin.SavedHistory;
import io.crosscut.client.CausalToken;
import io.crosscut.client.WriteProof;
import io.crosscut.client.wait.WaitResult;
import io.crosscut.platform.Futures;
import io.crosscut.protocol.message.CatalogProtocol.Verdict;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** Applies {@link TokenRules} to many tokens, with one query for each source. Never blocks. */
public final class TokenEvaluator {
  private static final int MAX_PROOFS_PER_QUERY = 1024;

  private record SourceKey(int timeline, String name) {}

  private record ProofKey(SourceKey source, WriteProof proof) {
    static ProofKey create(CausalToken token, WriteProof proof) {
      return new ProofKey(new SourceKey(token.timeline(), proof.source()), proof);
    }
  }

  private final SavedHistory history;
  private final ProofReader reader;
  private final Map<ProofKey, CompletableFuture<Verdict>> verdicts = new HashMap<>();

  private TokenEvaluator(SavedHistory history, ProofReader reader) {
    this.history = history;
    this.reader = reader;
  }

  /** Returns the result for each of {@code tokens}. An unreachable group makes it pending. */
  public static List<CompletableFuture<WaitResult>> evaluateTokens(
      List<CausalToken> tokens, SavedHistory history, ProofReader reader) {
    List<TokenRules> rules = tokens.stream().map(token -> new TokenRules(token, history)).toList();
    List<Optional<WaitResult>> earlyResults =
        rules.stream().map(TokenRules::findResultWithoutProofs).toList();
    Map<SourceKey, Set<WriteProof>> proofsBySource = new LinkedHashMap<>();
    for (int index = 0; index < tokens.size(); index++) {
      CausalToken token = tokens.get(index);
      for (WriteProof proof : token.proofs()) {
        if (earlyResults
            .get(index)
            .map(result -> isEvidence(token, proof, result, history))
            .orElse(true)) {
          ProofKey key = ProofKey.create(token, proof);
          proofsBySource.computeIfAbsent(key.source(), _ -> new LinkedHashSet<>()).add(key.proof());
        }
      }
    }
    TokenEvaluator evaluator = new TokenEvaluator(history, reader);
    proofsBySource.forEach(evaluator::sendQueries);
    return IntStream.range(0, tokens.size())
        .mapToObj(
            index ->
                earlyResults
                    .get(index)
                    .map(result -> evaluator.awaitEvidenceChecks(tokens.get(index), result))
                    .orElseGet(() -> evaluator.awaitVerdicts(rules.get(index))))
        .toList();
  }

  /**
   * Returns whether the standbys must see {@code proof}, although {@code result} does not depend on
   * it.
   */
  private static boolean isEvidence(
      CausalToken token, WriteProof proof, WaitResult result, SavedHistory history) {
    return result.state() != WaitResult.State.PENDING
        && proof.mac() != 0
        && history
            .topology()
            .findSource(token.timeline(), proof.source())
            .filter(source -> source.getFirstEpoch() <= history.findNewestEpoch(token.timeline()))
            .isPresent();
  }

  /** Delays a refusal until the standbys have the evidence, because the caller may then exit. */
  private CompletableFuture<WaitResult> awaitEvidenceChecks(CausalToken token, WaitResult result) {
    return Futures.collectResults(
            token.proofs().stream()
                .filter(proof -> isEvidence(token, proof, result, history))
                .map(proof -> requireNonNull(verdicts.get(ProofKey.create(token, proof))))
                .toList())
        .handle((_, _) -> result);
  }

  private void sendQueries(SourceKey source, Set<WriteProof> proofs) {
    for (List<WriteProof> page :
        proofs.stream()
            // A standby then reads each delta's index once.
            .sorted(Comparator.comparingLong(WriteProof::position))
            .gather(Gatherers.windowFixed(MAX_PROOFS_PER_QUERY))
            .toList()) {
      CompletableFuture<List<Verdict>> answer =
          reader.checkProofs(
              history.topology().findSource(source.timeline(), source.name()).orElseThrow(),
              history.findNewestEpoch(source.timeline()),
              page);
      for (int index = 0; index < page.size(); index++) {
        int proofIndex = index;
        verdicts.put(
            new ProofKey(source, page.get(index)), answer.thenApply(list -> list.get(proofIndex)));
      }
    }
  }

  private CompletableFuture<WaitResult> awaitVerdicts(TokenRules rules) {
    List<CompletableFuture<Verdict>> answers =
        rules.getToken().proofs().stream()
            .map(proof -> requireNonNull(verdicts.get(ProofKey.create(rules.getToken(), proof))))
            .toList();
    return Futures.collectResults(answers)
        .handle(
            (results, failure) ->
                failure == null
                    ? rules.evaluateVerdicts(results)
                    : rules.createPendingResult(Futures.describeFailure(failure)));
  }
}
