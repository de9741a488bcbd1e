package io.crosscut.connector.source;

/**
 * Writes that a client has proven to have seen, and that the source's log lacks. The source was
 * rolled back, or a clone of it has accepted them.
 *
 * @param lastClosedEpoch a saved cut. Each of the writes was revealed with a later epoch
 * @param proofEpoch the epoch of the reply with the newest proof
 * @param detectionEpoch the source's open epoch when it first received that proof
 * @param position of that proof
 * @param fingerprint of that proof
 * @param isUnconfirmed the service has no intact fingerprint at {@code position}, so the writes are
 *     lost only if a saved cut lacks them
 */
public record LostWrites(
    long lastClosedEpoch,
    long proofEpoch,
    long detectionEpoch,
    long position,
    long fingerprint,
    boolean isUnconfirmed) {
  /** Creates a loss that the service has confirmed. */
  public LostWrites(
      long lastClosedEpoch, long proofEpoch, long detectionEpoch, long position, long fingerprint) {
    this(lastClosedEpoch, proofEpoch, detectionEpoch, position, fingerprint, false);
  }

  public LostWrites withLastClosedEpoch(long epoch) {
    return new LostWrites(epoch, proofEpoch, detectionEpoch, position, fingerprint, isUnconfirmed);
  }

  public LostWrites withDetectionEpoch(long epoch) {
    return new LostWrites(lastClosedEpoch, proofEpoch, epoch, position, fingerprint, isUnconfirmed);
  }

  /** Returns the newest proof, without its MAC. */
  public Proof toProof() {
    return new Proof(position, fingerprint, proofEpoch, lastClosedEpoch, 0);
  }
}
