package io.crosscut.admin.wait;

import io.crosscut.admin.SavedHistory;
import io.crosscut.client.CausalToken;
import io.crosscut.client.WriteProof;
import io.crosscut.client.wait.WaitResult;
import io.crosscut.client.wait.WaitResult.State;
import io.crosscut.protocol.message.CatalogProtocol.Verdict;
import io.crosscut.protocol.message.DecisionProtocol.Rewind;
import io.crosscut.protocol.topology.SourceHistory;
import java.util.List;
import java.util.Optional;

/**
 * Decides whether a token is saved (rule 19). Every reply that reveals a write which cut {@code e}
 * lacks carries an epoch above {@code e}. So each cut from the token's epoch on, also one after a
 * gap, has every write that the token names, unless production has lost it. The token's proofs
 * distinguish these two cases, even if no node has detected the loss.
 */
final class TokenRules {
  private static final String REMEDY =
      "read or repeat those writes in a new scope, and wait for its token";

  private final CausalToken token;
  private final SavedHistory history;
  private final long savedEpoch;

  TokenRules(CausalToken token, SavedHistory history) {
    this.token = token;
    this.history = history;
    savedEpoch = history.findNewestEpoch(token.timeline());
  }

  CausalToken getToken() {
    return token;
  }

  /** Returns empty if the result depends on whether the newest cut has the token's proofs. */
  Optional<WaitResult> findResultWithoutProofs() {
    int timeline = token.timeline();
    if (history.startsAfter(timeline)) {
      return Optional.of(
          new WaitResult(
              State.INVALID,
              "the token belongs to timeline "
                  + timeline
                  + ", which these standbys never backed up; ask the standbys of that timeline"));
    }
    Optional<Rewind> rewind = history.findRewindBefore(timeline, token.findGreatestEpoch());
    if (rewind.isPresent()) {
      return Optional.of(
          createResult(
              State.LOST,
              "the promotion to timeline %d returned production to cut %d, which precedes the token; that promotion has listed the dropped writes"
                  .formatted(rewind.get().timeline(), rewind.get().epoch())));
    }
    if (!followsFinalCut()) {
      return findUnconfirmedResult();
    }
    return canProofsConfirm() ? Optional.empty() : Optional.of(createLostEpochResult());
  }

  private boolean isEpochSaved() {
    return savedEpoch >= Math.max(1, token.findGreatestEpoch());
  }

  /**
   * The final cut can still have all writes of such a token, because a service's epoch also
   * advances while it is sealed or only read. Only the proofs can show that.
   */
  private boolean followsFinalCut() {
    return !isEpochSaved() && history.hasEnded(token.timeline());
  }

  private boolean canProofsConfirm() {
    return !token.proofs().isEmpty()
        && token.proofs().stream().allMatch(proof -> findSavedSource(proof.source()).isPresent())
        && !history.hasExpired(savedEpoch)
        && findUnconfirmedResult().filter(result -> result.state() != State.PENDING).isEmpty();
  }

  /**
   * Returns empty unless the history withholds a confirmation whatever the proofs' verdicts are.
   */
  private Optional<WaitResult> findUnconfirmedResult() {
    int timeline = token.timeline();
    long epoch = token.findGreatestEpoch();
    List<SourceHistory> sources =
        history.topology().sources().stream()
            .filter(source -> source.timeline() >= timeline && !source.breaks().isEmpty())
            .toList();
    for (SourceHistory source : sources) {
      if (precedesReseeding(source, epoch)) {
        return Optional.of(createBreakResult(source.getName()));
      }
    }
    if (!token.isComplete()) {
      return Optional.of(
          createResult(
              State.UNPROVEN,
              "the token does not name all writes of its context, which has seen a service or a"
                  + " token of release 1.0.0 or the replies of too many connections; "
                  + REMEDY));
    }
    // The writer can still withdraw such a break, and a reseed that the standbys have not
    // received can precede the token.
    for (SourceHistory source : sources) {
      if (source.isCurrentGenerationBroken()) {
        return Optional.of(
            createPendingResult(
                "source '"
                    + source.getName()
                    + "' has lost acknowledged writes, and no wait ends before 'crosscut reseed'"));
      }
    }
    if (!isEpochSaved() && !history.hasEnded(timeline)) {
      return Optional.of(
          createPendingResult(
              "timeline " + timeline + " has no saved cut from epoch " + epoch + " on yet"));
    }
    if (history.lost().getEpochs().contains(savedEpoch)) {
      return Optional.of(
          createPendingResult("no reachable standby has an intact copy of cut " + savedEpoch));
    }
    if (history.hasExpired(savedEpoch)) {
      return Optional.of(
          createResult(
              State.UNPROVEN,
              "cut "
                  + savedEpoch
                  + ", the last of timeline "
                  + timeline
                  + ", has expired; "
                  + REMEDY));
    }
    return token.proofs().stream()
        .map(WriteProof::source)
        .filter(name -> findSavedSource(name).isEmpty())
        .findFirst()
        .map(
            name ->
                history.hasEnded(timeline)
                    ? createLostResult("source '" + name + "' will never be saved")
                    : createPendingResult("source '" + name + "' is in no saved cut yet"));
  }

  /** Returns the result, given the newest cut's verdict on each of the token's proofs. */
  WaitResult evaluateVerdicts(List<Verdict> verdicts) {
    if (followsFinalCut() && verdicts.contains(Verdict.ABSENT)) {
      return createLostEpochResult();
    }
    return findUnconfirmedResult().orElseGet(() -> combineVerdicts(verdicts));
  }

  private WaitResult combineVerdicts(List<Verdict> verdicts) {
    WaitResult result = createResult(State.SAVED, "the token is in saved cut " + savedEpoch);
    for (int index = 0; index < verdicts.size(); index++) {
      WriteProof proof = token.proofs().get(index);
      Verdict verdict = verdicts.get(index);
      String subject = "position " + proof.position() + " of source '" + proof.source() + "'";
      if (verdict == Verdict.ABSENT) {
        return createResult(
            State.HISTORY_BREAK,
            "saved cut "
                + savedEpoch
                + " lacks the token's writes at "
                + subject
                + ", so that service was rolled back or cloned; "
                + REMEDY);
      }
      if (verdict == Verdict.UNKNOWN) {
        result =
            createResult(
                State.UNPROVEN,
                "the standbys have no fingerprint of "
                    + subject
                    + ", because it was compacted, seeded or part of a very long epoch; "
                    + REMEDY);
      }
    }
    if (result.state() != State.SAVED) {
      return result;
    }
    if (verdicts.contains(Verdict.UNAUTHENTIC)) {
      return createUnauthenticResult();
    }
    if (history.lacksPromotionAfter(token.timeline())) {
      return createPendingResult(
          "the answering standbys lack the record of the promotion to timeline "
              + history.watermark().timeline()
              + ", which may have dropped the token's writes");
    }
    return result.flagged() ? createFlaggedResult() : findAcknowledgedLossResult().orElse(result);
  }

  /**
   * An acknowledgement restores no write. So a token from the time of a copy's break is refused, as
   * one from before a reseeding is.
   */
  private Optional<WaitResult> findAcknowledgedLossResult() {
    long epoch = token.findGreatestEpoch();
    return history.flags().flags().stream()
        .filter(flag -> flag.historyBreak().isFromCopy())
        .filter(flag -> flag.historyBreak().lastClosedEpoch() < epoch)
        .filter(flag -> epoch <= flag.lastBrokenEpoch())
        .findFirst()
        .map(
            flag ->
                createResult(
                    State.UNPROVEN,
                    "cut "
                        + savedEpoch
                        + " has the token's writes, but may lack their dependencies, because source"
                        + " '"
                        + flag.historyBreak().source()
                        + "' has lost writes of that time; "
                        + REMEDY));
  }

  /**
   * An edited proof can have replaced another import of the token's exporter. While the timeline
   * runs, the key of a valid one can still reach the standbys.
   */
  private WaitResult createUnauthenticResult() {
    String cause =
        "the standbys cannot verify the MAC of a proof, so the token or one that its context has"
            + " imported was edited, or they lack the service's key";
    return history.hasEnded(token.timeline())
        ? createResult(State.UNPROVEN, cause + "; " + REMEDY)
        : createPendingResult(cause);
  }

  /** The token's writes can depend on a lost write that the token does not name. */
  private WaitResult createFlaggedResult() {
    String cause =
        "cut "
            + savedEpoch
            + " has the token's writes, but is flagged and may lack their dependencies; ";
    return history.hasEnded(token.timeline())
        ? createResult(State.UNPROVEN, cause + REMEDY)
        : createPendingResult(cause + "repair production, and run 'crosscut acknowledge'");
  }

  WaitResult createPendingResult(String cause) {
    return createResult(State.PENDING, cause + "; see 'crosscut status'");
  }

  private Optional<SourceHistory> findSavedSource(String name) {
    return history
        .topology()
        .findSource(token.timeline(), name)
        .filter(source -> source.getFirstEpoch() <= savedEpoch);
  }

  /**
   * Returns whether {@code source} has a break that a reseed or a promotion has made permanent, and
   * was not reseeded by the token's timeline at {@code epoch}. Such a token can depend on a lost
   * write that it does not name, and even a write that the newest cut has may be missing from the
   * cuts after the reseeding. A true result holds for every later history.
   */
  private boolean precedesReseeding(SourceHistory source, long epoch) {
    return source.breaks().stream()
        .filter(loss -> !loss.isFromCopy())
        .anyMatch(
            loss ->
                source.generations().stream()
                    .filter(generation -> generation.firstEpoch() > loss.generation())
                    .findFirst()
                    .map(next -> source.timeline() != token.timeline() || epoch < next.firstEpoch())
                    .orElse(history.hasEnded(source.timeline())));
  }

  private WaitResult createLostEpochResult() {
    return createLostResult(
        "the token's epoch " + token.findGreatestEpoch() + " will never be saved");
  }

  private WaitResult createLostResult(String consequence) {
    return createResult(
        State.LOST,
        "a promotion ended timeline "
            + token.timeline()
            + (savedEpoch == 0 ? " before its first cut" : " at cut " + savedEpoch)
            + ", so "
            + consequence
            + "; 'crosscut stranded' lists the lost writes");
  }

  private WaitResult createBreakResult(String source) {
    return createResult(
        State.HISTORY_BREAK,
        "source '"
            + source
            + "' has lost acknowledged writes, possibly some that the token covers; "
            + REMEDY);
  }

  private WaitResult createResult(State state, String detail) {
    return new WaitResult(
        state, savedEpoch, !history.flags().listBreaks(savedEpoch).isEmpty(), detail);
  }
}
