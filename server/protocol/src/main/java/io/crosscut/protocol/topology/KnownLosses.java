package io.crosscut.protocol.topology;

import io.crosscut.connector.source.LostWrites;
import io.crosscut.connector.source.Proof;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;

/**
 * The operations on {@link SourceHistory#knownLosses}. They distinguish a repeated proof of an
 * acknowledged loss from new evidence, also after the source has lost its disk.
 */
public final class KnownLosses {
  /** Bounds the list at about 10 KiB. An evicted loss counts as new evidence again. */
  static final int MAX_LOSS_COUNT = 256;

  /** A total order, so that adding an evicted loss again changes nothing. */
  private static final Comparator<LostWrites> EVICTION_ORDER =
      Comparator.comparingLong(LostWrites::proofEpoch)
          .thenComparingLong(LostWrites::lastClosedEpoch)
          .thenComparingLong(LostWrites::position)
          .thenComparingLong(LostWrites::fingerprint);

  private KnownLosses() {}

  /** Returns {@code known} with those of {@code added} that show a further lost write. */
  public static List<LostWrites> mergeLosses(List<LostWrites> known, List<LostWrites> added) {
    List<LostWrites> merged = new ArrayList<>(known);
    for (LostWrites loss : selectNewest(added)) {
      if (merged.stream().noneMatch(other -> coversProof(other, loss.toProof()))) {
        merged.removeIf(other -> coversProof(loss, other.toProof()));
        merged.add(loss);
      }
    }
    return selectNewest(merged);
  }

  /** Returns the first epoch in which the writes of {@code proof} were known to be lost. */
  public static OptionalLong findDetectionEpoch(SourceHistory source, Proof proof) {
    boolean isWithinBreak = isWithinBreak(source, proof);
    return source.knownLosses().stream()
        .filter(
            known ->
                coversProof(known, proof)
                    // The saved epoch of a writer's proofs rises until its rollback.
                    || (isWithinBreak
                        && reachesPosition(known, proof)
                        && known.proofEpoch() >= proof.epoch()))
        .mapToLong(LostWrites::detectionEpoch)
        .min();
  }

  /** Returns whether {@code proof} is from between a break's last closed cut and its reseed. */
  public static boolean isWithinBreak(SourceHistory source, Proof proof) {
    return source
        .findLaterBreak(proof.epoch())
        .filter(later -> later.lastClosedEpoch() < proof.epoch())
        .isPresent();
  }

  /**
   * Returns the last closed cut for a new break. A proof from within a break shows no loss before
   * that break's own, which may be the only closed cut that is left.
   */
  public static long findLastClosedEpoch(SourceHistory source, Proof proof) {
    return source
        .findLaterBreak(proof.epoch())
        .map(HistoryBreak::lastClosedEpoch)
        .filter(epoch -> proof.savedEpoch() < epoch && epoch < proof.epoch())
        .orElse(proof.savedEpoch());
  }

  /** A memory snapshot keeps its run id, so the saved epoch is part of a history's identity. */
  private static boolean coversProof(LostWrites known, Proof proof) {
    return reachesPosition(known, proof) && known.lastClosedEpoch() == proof.savedEpoch();
  }

  /** The upper half of a fingerprint identifies the run of the service. */
  private static boolean reachesPosition(LostWrites known, Proof proof) {
    return known.position() == proof.position()
        ? known.fingerprint() == proof.fingerprint()
        : known.position() > proof.position()
            && known.fingerprint() >>> Integer.SIZE == proof.fingerprint() >>> Integer.SIZE;
  }

  private static List<LostWrites> selectNewest(List<LostWrites> losses) {
    return losses.stream()
        .sorted(EVICTION_ORDER)
        .skip(Math.max(0, losses.size() - MAX_LOSS_COUNT))
        .toList();
  }
}
