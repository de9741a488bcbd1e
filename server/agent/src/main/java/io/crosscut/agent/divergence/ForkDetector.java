package io.crosscut.agent.divergence;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.agent.election.SourceInspection;
import io.crosscut.agent.shipping.ReplicaGroups;
import io.crosscut.connector.source.LogPosition;
import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.Proof;
import io.crosscut.platform.Clock;
import io.crosscut.protocol.message.CatalogProtocol.Verdict;
import io.crosscut.protocol.topology.SourceHistory;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the last cut that cannot depend on a write of this copy of the source. It applies the rule
 * of {@link CopyTracker} without the writer, with the saved history in place of that one's log.
 * Writes that a committed break has reported do not count.
 */
public final class ForkDetector {
  private static final long QUERY_INTERVAL_NANOS = SECONDS.toNanos(1);

  private final Clock clock;
  private final ReplicaGroups groups;

  /** Its ids are negative, because {@link EarlierLossDetector} uses the positive ones. */
  private ProofQuery query = new ProofQuery(-1, 0, List.of());

  /**
   * For each pair of proofs in {@link #query}, the cut that is closed if the backup has that
   * position.
   */
  private final List<Long> closedEpochs = new ArrayList<>();

  /** The last position that a cut has had. After a compaction, the standbys cannot tell. */
  private @Nullable Proof savedTail;

  private @Nullable LogPosition firstTail;
  private long lastClosedEpoch;
  private long nextQueryAtNanos;

  public ForkDetector(Clock clock, ReplicaGroups groups) {
    this.clock = clock;
    this.groups = groups;
    nextQueryAtNanos = clock.getMonotonicNanos();
  }

  /** Returns a lower bound, which the standbys' answers raise. */
  public long getLastClosedEpoch() {
    return lastClosedEpoch;
  }

  /**
   * Takes the answers to the previous query, and sends the next one when it is due.
   *
   * @param savedEpoch a cut that was saved before {@code inspection} read its tail
   */
  public void compareLog(
      SourceInspection inspection,
      @Nullable Marker startMarker,
      long savedEpoch,
      SourceHistory history) {
    lastClosedEpoch = Math.max(lastClosedEpoch, inspection.trimmedEpoch());
    List<Verdict> verdicts = query.collectVerdicts(groups);
    if (firstTail == null && inspection.tail() != null) {
      firstTail = LogPosition.fromMarker(inspection.tail());
    }
    for (int index = 0; index < verdicts.size(); index += 2) {
      if (verdicts.get(index) == Verdict.MATCHES || matchesOnlyByRun(verdicts, index)) {
        lastClosedEpoch = Math.max(lastClosedEpoch, closedEpochs.get(index / 2));
        savedTail = query.proofs().get(index);
      }
    }
    if (inspection.tail() != null && isSavedOrReported(inspection.tail(), history)) {
      lastClosedEpoch = Math.max(lastClosedEpoch, savedEpoch);
    }
    if (savedEpoch < history.getFirstEpoch() || clock.getMonotonicNanos() - nextQueryAtNanos < 0) {
      return;
    }
    nextQueryAtNanos = clock.getMonotonicNanos() + QUERY_INTERVAL_NANOS;
    List<Proof> proofs = new ArrayList<>();
    closedEpochs.clear();
    if (startMarker != null) {
      // Rule 6: every write after a marker is acknowledged with a later epoch.
      addProof(proofs, startMarker, startMarker.epoch());
    }
    if (inspection.tail() != null) {
      addProof(proofs, inspection.tail(), savedEpoch);
    }
    query = new ProofQuery(query.requestId() - 1, savedEpoch, proofs);
    query.sendRequest(groups, history);
  }

  /**
   * A base has no fingerprints, so the run decides, as for a position that the writer has trimmed.
   * The standbys know the run at that position if they refute the next proof, which has another. A
   * clone of the memory keeps its run, so this excludes the writes since {@link #firstTail}.
   */
  private boolean matchesOnlyByRun(List<Verdict> verdicts, int index) {
    return verdicts.get(index) == Verdict.UNKNOWN
        && verdicts.get(index + 1) == Verdict.ABSENT
        && firstTail != null
        && query.proofs().get(index).position() <= firstTail.offset();
  }

  private boolean isSavedOrReported(Marker tail, SourceHistory history) {
    LogPosition position = LogPosition.fromMarker(tail);
    return new Proof(position.offset(), position.fingerprint()).equals(savedTail)
        || history.breaks().stream()
            .anyMatch(known -> known.coversTail(tail.positions().getFirst()));
  }

  /** Omits {@code marker} unless it has the encoding of which standbys keep fingerprints. */
  private void addProof(List<Proof> proofs, Marker marker, long closedEpoch) {
    LogPosition position = LogPosition.fromMarker(marker);
    if (position.toMarker(marker.epoch(), marker.positions().size()).equals(marker)) {
      proofs.add(new Proof(position.offset(), position.fingerprint()));
      proofs.add(new Proof(position.offset(), ~position.fingerprint()));
      closedEpochs.add(closedEpoch);
    }
  }
}
