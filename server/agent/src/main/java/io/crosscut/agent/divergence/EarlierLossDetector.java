package io.crosscut.agent.divergence;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.agent.shipping.ReplicaGroups;
import io.crosscut.connector.source.LostWrites;
import io.crosscut.connector.source.Proof;
import io.crosscut.platform.Clock;
import io.crosscut.protocol.message.CatalogProtocol.Verdict;
import io.crosscut.protocol.topology.HistoryBreak;
import io.crosscut.protocol.topology.SourceHistory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Finds the losses that precede a break of their source. After a rollback the log also lacks writes
 * that the backup has, so only the standbys can tell: a proof from the break's last closed cut or
 * earlier that this cut lacks is of an earlier loss. The standbys also decide each {@link
 * LostWrites#isUnconfirmed} loss. See journal/client-evidence.md.
 */
public final class EarlierLossDetector {
  private static final long QUERY_INTERVAL_NANOS = SECONDS.toNanos(1);

  /** A busy standby also answers without verdicts, so one such query decides nothing. */
  private static final int MAX_UNAVAILABLE_COUNT = 3;

  private final Clock clock;
  private final ReplicaGroups groups;

  /** Whether each decided loss needs a report. */
  private final Map<LostWrites, Boolean> decisions = new HashMap<>();

  /** The losses that need a report unless the standbys find them in the cut. */
  private final Set<LostWrites> suspectedLosses = new HashSet<>();

  private final Map<LostWrites, Integer> unavailableCounts = new HashMap<>();
  private List<LostWrites> queriedLosses = List.of();
  private ProofQuery query = new ProofQuery(0, 0, List.of());
  private long requestId;
  private long nextQueryAtNanos;

  public EarlierLossDetector(Clock clock, ReplicaGroups groups) {
    this.clock = clock;
    this.groups = groups;
    nextQueryAtNanos = clock.getMonotonicNanos();
  }

  /** Returns those of {@code losses} that are known to be earlier, and asks about the others. */
  public Set<LostWrites> detectEarlierLosses(List<LostWrites> losses, SourceHistory history) {
    if (losses.isEmpty()) {
      return Set.of();
    }
    List<Verdict> answers = query.collectVerdicts(groups);
    for (int index = 0; index < answers.size(); index++) {
      LostWrites loss = queriedLosses.get(index);
      decisions.put(
          loss,
          switch (answers.get(index)) {
            case MATCHES -> false;
            case ABSENT -> loss.toProof().precedesCut(query.epoch(), query.findCutPosition(groups));
            case UNKNOWN -> suspectedLosses.contains(loss);
          });
    }
    Set<LostWrites> currentLosses = new HashSet<>(losses);
    decisions.keySet().retainAll(currentLosses);
    suspectedLosses.retainAll(currentLosses);
    unavailableCounts.keySet().retainAll(currentLosses);
    losses.stream().filter(loss -> isSuspected(loss, history)).forEach(suspectedLosses::add);
    if (clock.getMonotonicNanos() - nextQueryAtNanos >= 0) {
      nextQueryAtNanos = clock.getMonotonicNanos() + QUERY_INTERVAL_NANOS;
      decideLossesOfUnavailableCut();
      sendQuery(losses, history);
    }
    return losses.stream().filter(this::needsReport).collect(Collectors.toSet());
  }

  /** Returns whether the last result of {@link #detectEarlierLosses} had {@code loss}. */
  public boolean needsReport(LostWrites loss) {
    return decisions.getOrDefault(loss, false);
  }

  /** Treats a proof from before an expired cut like one without a fingerprint (rule 19). */
  private void decideLossesOfUnavailableCut() {
    if (!query.isCutUnavailable(groups)) {
      return;
    }
    for (LostWrites loss : queriedLosses) {
      if (unavailableCounts.merge(loss, 1, Integer::sum) >= MAX_UNAVAILABLE_COUNT) {
        decisions.putIfAbsent(
            loss, suspectedLosses.contains(loss) && loss.proofEpoch() <= query.epoch());
      }
    }
  }

  /** Takes the cuts in turn, because one may get no answer. */
  private void sendQuery(List<LostWrites> losses, SourceHistory history) {
    Map<Long, List<LostWrites>> lossesByCut = new TreeMap<>();
    for (LostWrites loss : losses) {
      if (!decisions.containsKey(loss)) {
        findUnflaggedCut(loss, history)
            .ifPresent(
                epoch -> lossesByCut.computeIfAbsent(epoch, _ -> new ArrayList<>()).add(loss));
      }
    }
    if (lossesByCut.isEmpty()) {
      return;
    }
    long epoch =
        List.copyOf(lossesByCut.keySet()).get(Math.floorMod(++requestId, lossesByCut.size()));
    queriedLosses = lossesByCut.getOrDefault(epoch, List.of());
    List<Proof> proofs =
        queriedLosses.stream().map(loss -> new Proof(loss.position(), loss.fingerprint())).toList();
    query = new ProofQuery(requestId, epoch, proofs);
    query.sendRequest(groups, history);
  }

  /**
   * Excludes a loss that was detected before a reseed which has since happened. The process that
   * ran then has compared it, and compaction may have deleted the fingerprint that matched.
   */
  private static boolean isSuspected(LostWrites loss, SourceHistory history) {
    return !loss.isUnconfirmed()
        && history
            .findLaterBreak(loss.proofEpoch())
            .filter(
                later ->
                    history.generations().stream()
                        .noneMatch(
                            next ->
                                next.firstEpoch() > later.generation()
                                    && next.firstEpoch() > loss.detectionEpoch()))
            .isPresent();
  }

  /**
   * Returns the newest cut that {@code loss} would flag and no later break does, if the standbys
   * must decide.
   */
  private Optional<Long> findUnflaggedCut(LostWrites loss, SourceHistory history) {
    return history
        .findLaterBreak(loss.proofEpoch())
        .map(HistoryBreak::lastClosedEpoch)
        .or(
            () ->
                Optional.of(groups.findSavedEpoch())
                    .filter(epoch -> loss.isUnconfirmed() && epoch >= loss.proofEpoch()))
        .filter(epoch -> epoch > loss.lastClosedEpoch() && epoch >= history.getFirstEpoch());
  }
}
