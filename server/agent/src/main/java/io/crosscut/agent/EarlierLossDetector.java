package io.crosscut.agent;

import static java.util.concurrent.TimeUnit.SECONDS;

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
 * earlier that this cut lacks is of an earlier loss. See journal/client-evidence.md.
 */
final class EarlierLossDetector {
  private static final long QUERY_INTERVAL_NANOS = SECONDS.toNanos(1);

  private final Clock clock;
  private final ReplicaGroups groups;
  private final Map<LostWrites, Verdict> verdicts = new HashMap<>();
  private List<LostWrites> queriedLosses = List.of();
  private ProofQuery query = new ProofQuery(0, 0, List.of());
  private long requestId;
  private long nextQueryAtNanos;

  EarlierLossDetector(Clock clock, ReplicaGroups groups) {
    this.clock = clock;
    this.groups = groups;
    nextQueryAtNanos = clock.getMonotonicNanos();
  }

  /** Returns those of {@code losses} that are known to be earlier, and asks about the others. */
  Set<LostWrites> detectEarlierLosses(List<LostWrites> losses, SourceHistory history) {
    if (losses.isEmpty()) {
      return Set.of();
    }
    List<Verdict> answers = query.collectVerdicts(groups);
    for (int index = 0; index < answers.size(); index++) {
      verdicts.put(queriedLosses.get(index), answers.get(index));
    }
    verdicts.keySet().retainAll(new HashSet<>(losses));
    if (clock.getMonotonicNanos() - nextQueryAtNanos >= 0) {
      nextQueryAtNanos = clock.getMonotonicNanos() + QUERY_INTERVAL_NANOS;
      sendQuery(losses, history);
    }
    return losses.stream()
        .filter(loss -> verdicts.get(loss) == Verdict.ABSENT)
        .collect(Collectors.toSet());
  }

  /** Takes the cuts in turn, because one that has expired gets no answer. */
  private void sendQuery(List<LostWrites> losses, SourceHistory history) {
    Map<Long, List<LostWrites>> lossesByCut = new TreeMap<>();
    for (LostWrites loss : losses) {
      if (!verdicts.containsKey(loss)) {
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
   * Returns the last closed cut of the first break after {@code loss}, if it must have the proof.
   */
  private static Optional<Long> findUnflaggedCut(LostWrites loss, SourceHistory history) {
    return LostWritesReports.findLaterBreak(loss, history)
        .map(HistoryBreak::lastClosedEpoch)
        .filter(epoch -> epoch >= Math.max(loss.proofEpoch(), history.getFirstEpoch()));
  }
}
