package io.crosscut.protocol.topology;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonIgnore;
import io.crosscut.connector.source.Proof;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * A report that a source has lost acknowledged writes, or that a copy of it has accepted some. The
 * standbys check the tracked writes of every cut themselves, so an alert flags cuts only from the
 * first one after {@code lastIntactEpoch} that has an untracked write (rule 21).
 *
 * @param lastIntactEpoch no cut up to this one depends on the lost writes
 * @param reportEpoch only the acknowledgement of a later cut ends the alert; {@link
 *     Topology#MAX_EPOCH} while the source's writer has yet to confirm or refute it
 * @param lostProofs the reported writes, so that a repeated report raises no further alert
 */
public record LossAlert(
    int timeline,
    String source,
    long lastIntactEpoch,
    @JsonIgnore long reportEpoch,
    String detail,
    @JsonIgnore List<Proof> lostProofs) {
  /** The {@code detail} for a proof that a client has presented, to the service or in a wait. */
  public static final String SEEN_WRITES =
      "a client has seen writes that it lacks, so it was rolled back or cloned";

  /** An alert that is read from a JSON report has no {@code lostProofs}. */
  public LossAlert {
    lostProofs = requireNonNullElse(lostProofs, List.of());
  }

  /** Returns the {@code detail} for the writes of the copy on {@code location}. */
  public static String describeCopyWrites(String location) {
    return "a copy of it on " + location + " has accepted writes that the backup lacks";
  }

  /**
   * Returns the alert for those of {@code proofs} that no alert of {@code source} has.
   *
   * @param acknowledgedEpoch the newest cut that an operator has acknowledged, or 0
   * @param hasTimelineEnded the epochs of {@code proofs} then do not raise {@code reportEpoch},
   *     because the next timeline may never reach them
   */
  public static Optional<LossAlert> create(
      SourceHistory source,
      String detail,
      List<Proof> proofs,
      long reportEpoch,
      long acknowledgedEpoch,
      boolean hasTimelineEnded) {
    List<Proof> added = proofs.stream().filter(source::needsAlert).toList();
    return added.stream()
        .map(proof -> findLastIntactEpoch(source, proof, acknowledgedEpoch))
        .min(Long::compare)
        .map(
            epoch ->
                new LossAlert(
                    source.timeline(),
                    source.getName(),
                    epoch,
                    hasTimelineEnded
                        ? reportEpoch
                        : added.stream().mapToLong(Proof::epoch).reduce(reportEpoch, Math::max),
                    detail,
                    LostProofs.mergeProofs(List.of(), added)));
  }

  /**
   * Returns {@code alerts} with this one. Reports with the same {@code detail} share one element,
   * unless {@code acknowledgedEpoch} separates them.
   */
  public List<LossAlert> mergeInto(List<LossAlert> alerts, long acknowledgedEpoch) {
    List<LossAlert> merged = new ArrayList<>(alerts);
    for (int index = merged.size() - 1; index >= 0; index--) {
      LossAlert known = merged.get(index);
      if (known.timeline == timeline
          && known.source.equals(source)
          && known.detail.equals(detail)
          && known.isAcknowledged(acknowledgedEpoch) == isAcknowledged(acknowledgedEpoch)) {
        merged.set(
            index,
            new LossAlert(
                timeline,
                source,
                Math.min(known.lastIntactEpoch, lastIntactEpoch),
                Math.max(known.reportEpoch, reportEpoch),
                detail,
                LostProofs.mergeProofs(
                    known.lostProofs, lostProofs, LostProofs.MAX_ALERT_PROOF_COUNT)));
        return List.copyOf(merged);
      }
    }
    merged.add(this);
    return List.copyOf(merged);
  }

  public boolean isAcknowledged(long acknowledgedEpoch) {
    return reportEpoch < acknowledgedEpoch;
  }

  /**
   * An operator who has acknowledged the divergence of the proof's generation has accepted that
   * generation's loss. So an old token does not flag the cuts since the reseed again.
   */
  private static long findLastIntactEpoch(
      SourceHistory source, Proof proof, long acknowledgedEpoch) {
    long generation =
        source.getGenerationAt(Math.max(proof.epoch(), source.getFirstEpoch())).firstEpoch();
    boolean isLossAccepted =
        source.breaks().stream()
            .anyMatch(
                known ->
                    known.generation() >= generation
                        && known.findLastBrokenEpoch(source) < acknowledgedEpoch);
    return Math.max(
        Math.max(proof.savedEpoch(), source.getFirstEpoch() - 1),
        isLossAccepted ? acknowledgedEpoch : 0);
  }
}
