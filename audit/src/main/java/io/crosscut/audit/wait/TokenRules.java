package io.crosscut.audit.wait;

import io.crosscut.audit.SavedHistory;
import io.crosscut.client.CausalToken;
import io.crosscut.client.wait.WaitResult;
import io.crosscut.client.wait.WaitResult.State;
import io.crosscut.core.topology.HistoryBreak;
import io.crosscut.core.topology.SourceHistory;
import io.crosscut.core.topology.Topology;
import java.time.Duration;
import java.util.Optional;

/**
 * Decides whether a token is saved. Every reply that reveals a write which cut {@code e} lacks
 * carries an epoch above {@code e}. So each cut from the token's epoch on, also one after a gap,
 * contains every write that the token covers, unless production itself has lost writes.
 */
public final class TokenRules {
  /**
   * A host that reboots with an old disk issues epochs that are already saved, and no further cut
   * is saved until its agent reports that. A reboot takes over twice this time, so a token that
   * existed this soon after a cut's markers is not from such a host.
   */
  static final Duration MAX_CUT_AGE = Duration.ofSeconds(1);

  private TokenRules() {}

  /**
   * Returns the verdict on a token that existed at the {@link System#nanoTime} {@code startNanos}.
   */
  public static WaitResult evaluateToken(CausalToken token, long startNanos, SavedHistory history) {
    int timeline = token.timeline();
    long epoch = token.timestamp().epoch();
    if (history.startsAfter(timeline)) {
      return new WaitResult(
          State.INVALID,
          "the token belongs to timeline "
              + timeline
              + ", which these standbys never backed up; ask the standbys of that timeline");
    }
    long savedEpoch = history.findNewestEpoch(timeline);
    boolean isCovered = savedEpoch >= Math.max(1, epoch);
    boolean isFlagged = !history.topology().listBreaksBefore(savedEpoch).isEmpty();
    if (!isCovered && history.hasEnded(timeline)) {
      return new WaitResult(
          State.LOST,
          savedEpoch,
          isFlagged,
          "a promotion ended timeline "
              + timeline
              + (savedEpoch == 0 ? " before its first cut" : " at cut " + savedEpoch)
              + ", so the token's epoch "
              + epoch
              + " will never be saved; 'crosscut stranded' lists the lost writes");
    }
    Optional<HistoryBreak> historyBreak = findBreakAffecting(token, history.topology());
    if (historyBreak.isPresent()) {
      return new WaitResult(
          State.HISTORY_BREAK,
          savedEpoch,
          isFlagged,
          "source '"
              + historyBreak.get().source()
              + "' has lost acknowledged writes, possibly some that the token covers; after"
              + " 'crosscut reseed', read or repeat those writes and wait for a new token");
    }
    if (isCovered && !history.provesCutAfter(savedEpoch, startNanos - MAX_CUT_AGE.toNanos())) {
      return history.hasEnded(timeline)
          ? new WaitResult(
              State.UNPROVEN,
              savedEpoch,
              isFlagged,
              "timeline "
                  + timeline
                  + " ended at cut "
                  + savedEpoch
                  + ", which has the token's epoch "
                  + epoch
                  + ", but a service with an old disk could have issued the token after that cut;"
                  + " read its writes from the promoted services")
          : new WaitResult(
              State.PENDING,
              savedEpoch,
              isFlagged,
              "the backup is stale at cut "
                  + savedEpoch
                  + ", so a service with an old disk could have issued the token since; see"
                  + " 'crosscut status'");
    }
    return isCovered
        ? new WaitResult(
            State.SAVED, savedEpoch, isFlagged, "the token is in saved cut " + savedEpoch)
        : new WaitResult(
            State.PENDING,
            savedEpoch,
            isFlagged,
            "timeline "
                + timeline
                + " has no saved cut from epoch "
                + epoch
                + " on yet; see 'crosscut status'");
  }

  /**
   * A break affects every token from before its source was reseeded, even one in an unflagged cut:
   * later cuts lack the lost writes, and a service with an old disk issues old epochs again.
   */
  private static Optional<HistoryBreak> findBreakAffecting(CausalToken token, Topology topology) {
    for (SourceHistory source : topology.sources()) {
      if (!source.breaks().isEmpty() && source.timeline() >= token.timeline()) {
        HistoryBreak lastBreak = source.breaks().getLast();
        boolean followsReseeding =
            source.timeline() == token.timeline()
                && source.generations().stream()
                    .anyMatch(
                        generation ->
                            generation.firstEpoch() > lastBreak.generation()
                                && generation.firstEpoch() <= token.timestamp().epoch());
        if (!followsReseeding) {
          return Optional.of(lastBreak);
        }
      }
    }
    return Optional.empty();
  }
}
