package io.crosscut.protocol.topology;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonIgnore;
import io.crosscut.connector.source.Proof;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Flags the cuts after {@code lastClosedEpoch} until an operator acknowledges it (rule 21). Its
 * cause is a divergence, a cut that lacks a logged dependency on {@code source}, or the promotion
 * of a flagged cut.
 *
 * @param generation the first epoch of the generation that a divergence has ended; otherwise 0
 * @param copyReportEpoch only the acknowledgement of a later cut ends the break; null for a
 *     divergence after which no cut has lacked a dependency
 * @param lostProofs the missing dependencies that the acknowledgement waives
 * @param isRebuilt whether the next generation starts from data of the backup, and not from the
 *     diverged disk, which can have writes that no delta has
 */
public record HistoryBreak(
    String source,
    long generation,
    long lastClosedEpoch,
    String detail,
    @Nullable Long copyReportEpoch,
    @JsonIgnore List<Proof> lostProofs,
    @JsonIgnore boolean isRebuilt) {
  /** The {@code detail} of a break that {@link UnclosedCuts} have caused. */
  public static final String MISSING_DEPENDENCY =
      "a later write depends on writes that its cuts lack, so it was rolled back or cloned";

  /**
   * A break extends this far beyond the last cut that is known to lack a dependency. While a clone
   * takes writes, every cut lacks a new one, and would otherwise wait for a topology change.
   */
  public static final int EXTENSION_EPOCH_COUNT = 16;

  /** A break that is read from a JSON report has no {@code lostProofs}. */
  public HistoryBreak {
    lostProofs = requireNonNullElse(lostProofs, List.of());
  }

  /** Creates a break whose source is not rebuilt. */
  public HistoryBreak(
      String source,
      long generation,
      long lastClosedEpoch,
      String detail,
      @Nullable Long copyReportEpoch,
      List<Proof> lostProofs) {
    this(source, generation, lastClosedEpoch, detail, copyReportEpoch, lostProofs, false);
  }

  /** Creates the break that ends {@code generation}. */
  public HistoryBreak(String source, long generation, long lastClosedEpoch, String detail) {
    this(source, generation, lastClosedEpoch, detail, null, List.of());
  }

  /** Creates a break that ends no generation. */
  public static HistoryBreak createFromCopy(
      String source, long reportEpoch, long lastClosedEpoch, String detail) {
    return new HistoryBreak(source, 0, lastClosedEpoch, detail, reportEpoch, List.of());
  }

  public HistoryBreak withLastClosedEpoch(long epoch) {
    return new HistoryBreak(
        source, generation, epoch, detail, copyReportEpoch, lostProofs, isRebuilt);
  }

  HistoryBreak markRebuilt() {
    return new HistoryBreak(
        source,
        generation,
        lastClosedEpoch,
        detail,
        copyReportEpoch,
        lostProofs,
        /* isRebuilt= */ true);
  }

  /** Returns whether the break ends no generation, as after the writes of a refused copy. */
  public boolean isFromCopy() {
    return generation == 0;
  }

  /** Returns {@code copyReportEpoch}, or 0. */
  public long getReportEpoch() {
    return requireNonNullElse(copyReportEpoch, 0L);
  }

  /**
   * Returns the last cut whose acknowledgement does not end this break of {@code history}. The next
   * cut is therefore flagged too. It is {@link Topology#MAX_EPOCH} before a divergence's reseed.
   */
  long findLastBrokenEpoch(SourceHistory history) {
    return Math.max(
        getReportEpoch(),
        history.generations().stream()
            .filter(ended -> ended.firstEpoch() == generation)
            .mapToLong(ended -> history.getEpochsOf(ended).getLast())
            .sum());
  }

  /** Returns whether this break of {@code history} lists the writes of {@code proof}. */
  boolean listsProof(SourceHistory history, Proof proof) {
    return LostProofs.containsWrites(lostProofs, findLastBrokenEpoch(history), proof);
  }

  HistoryBreak addUnclosedCuts(UnclosedCuts cuts) {
    return new HistoryBreak(
        source,
        generation,
        Math.min(lastClosedEpoch, cuts.firstEpoch() - 1),
        detail,
        Math.max(getReportEpoch(), cuts.lastEpoch() + EXTENSION_EPOCH_COUNT),
        LostProofs.mergeProofs(lostProofs, cuts.missingProofs()),
        isRebuilt);
  }
}
