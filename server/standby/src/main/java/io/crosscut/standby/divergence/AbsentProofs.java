package io.crosscut.standby.divergence;

import static java.util.Objects.requireNonNullElse;

import io.crosscut.connector.source.Proof;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.message.CatalogProtocol.Verdict;
import io.crosscut.protocol.message.CutFlags;
import io.crosscut.protocol.message.WriterProtocol.WriterVote;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.standby.divergence.EvidenceFile.AbsentProof;
import io.crosscut.standby.store.DurableState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The newest signed proofs that a wait has not found in a cut. The source's writer forwards them to
 * its service. Any one proof of a lost history flags all cuts that depend on that history, so a
 * sample suffices. See journal/client-evidence.md.
 *
 * <p>Authentic proofs that the cut lacks are durable, and no other proof displaces them.
 */
public final class AbsentProofs {
  private record SourceKey(int timeline, String name) {
    boolean matchesProof(AbsentProof stored) {
      return stored.timeline() == timeline && stored.source().equals(name);
    }
  }

  private final EvidenceFile file;

  // Only a source that this node stores gets a verdict, which bounds the keys.
  private final Map<SourceKey, SequencedSet<Proof>> unknownProofs = new HashMap<>();
  private final Map<SourceKey, SequencedSet<Proof>> unverifiedProofs = new HashMap<>();

  /** A watermark from after each proof was stored. */
  private final Map<AbsentProof, Long> storedEpochs = new HashMap<>();

  /** The watermark at the first {@link #removeForwardedProof} of each unknown proof. */
  private final Map<Proof, Long> forwardedEpochs = new HashMap<>();

  AbsentProofs(EvidenceFile file) {
    this.file = file;
  }

  /** Takes a {@code verdict} other than {@link Verdict#MATCHES}. */
  void recordProof(SequenceId sequence, Proof proof, Verdict verdict, boolean isAuthentic) {
    SourceKey source = new SourceKey(sequence.timeline(), sequence.source());
    if (isAuthentic && verdict == Verdict.ABSENT) {
      storeProof(source, proof);
    } else if (isAuthentic || verdict == Verdict.ABSENT) {
      SequencedSet<Proof> proofs =
          (isAuthentic ? unknownProofs : unverifiedProofs)
              .computeIfAbsent(source, _ -> new LinkedHashSet<>());
      proofs.add(proof);
      if (proofs.size() > WriterVote.MAX_ABSENT_PROOFS) {
        forwardedEpochs.remove(proofs.removeFirst());
      }
    }
  }

  /**
   * Lists unverified proofs only if there are no others. The service may have a key that this node
   * lacks.
   */
  public List<Proof> listProofs(int timeline, String name) {
    SourceKey source = new SourceKey(timeline, name);
    List<Proof> authentic =
        Stream.concat(
                listStoredProofs(source).stream().map(AbsentProof::proof),
                unknownProofs.getOrDefault(source, new LinkedHashSet<>()).reversed().stream())
            .limit(WriterVote.MAX_ABSENT_PROOFS)
            .toList();
    return authentic.isEmpty()
        ? List.copyOf(unverifiedProofs.getOrDefault(source, Collections.emptySortedSet()))
        : authentic;
  }

  /**
   * Deletes {@code proof} if it has no verdict. It normally names a saved write, which a service
   * with an old or empty disk would report as lost. A writer with a stalled disk forwards nothing
   * and places no marker, so {@code savedEpoch} must have risen since the first call.
   */
  public void removeForwardedProof(SourceHistory source, Proof proof, long savedEpoch) {
    Set<Proof> proofs = unknownProofs.get(new SourceKey(source.timeline(), source.getName()));
    if (proofs != null
        && proofs.contains(proof)
        && forwardedEpochs.computeIfAbsent(proof, _ -> savedEpoch) < savedEpoch) {
      proofs.remove(proof);
      forwardedEpochs.remove(proof);
    }
  }

  /**
   * Deletes the proofs that were stored before an operator acknowledged their break. A service with
   * an old or empty disk would report them again.
   */
  public void removeAcknowledgedProofs(SourceHistory source, DurableState state) {
    List<AbsentProof> stored = listStoredProofs(new SourceKey(source.timeline(), source.getName()));
    if (stored.isEmpty()) {
      return;
    }
    List<CutFlags.Flag> flags =
        CutFlags.create(state.getTopology(), state.getRetention()).flags().stream()
            .filter(
                flag ->
                    flag.historyBreak().isFromCopy()
                        && source.breaks().contains(flag.historyBreak()))
            .toList();
    Set<AbsentProof> remaining = new LinkedHashSet<>(file.getContent().proofs());
    for (AbsentProof absent : stored) {
      long storedEpoch =
          storedEpochs.computeIfAbsent(
              absent, _ -> Math.max(absent.proof().epoch(), state.getWatermark().epoch()));
      long closedEpoch = Math.max(absent.proof().savedEpoch(), source.getFirstEpoch() - 1);
      if (flags.stream()
          .anyMatch(
              flag ->
                  flag.historyBreak().lastClosedEpoch() <= closedEpoch
                      && requireNonNullElse(flag.lastFlaggedEpoch(), 0L) > storedEpoch)) {
        remaining.remove(absent);
      }
    }
    storedEpochs.keySet().retainAll(remaining);
    if (remaining.size() < file.getContent().proofs().size()) {
      file.setProofs(List.copyOf(remaining));
    }
  }

  private List<AbsentProof> listStoredProofs(SourceKey source) {
    return file.getContent().proofs().stream().filter(source::matchesProof).toList();
  }

  private void storeProof(SourceKey source, Proof proof) {
    AbsentProof added = new AbsentProof(source.timeline(), source.name(), proof);
    List<AbsentProof> stored = listStoredProofs(source);
    if (!stored.contains(added)) {
      List<AbsentProof> proofs = new ArrayList<>(file.getContent().proofs());
      // Leaves a quarter of a vote for proofs without a fingerprint.
      if (stored.size() >= WriterVote.MAX_ABSENT_PROOFS * 3 / 4) {
        proofs.remove(stored.getFirst());
      }
      proofs.add(added);
      file.setProofs(List.copyOf(proofs));
    }
  }
}
