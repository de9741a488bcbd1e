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
 */
public record LostWrites(
    long lastClosedEpoch, long proofEpoch, long detectionEpoch, long position, long fingerprint) {

  /** Returns the newest proof, without its MAC. */
  public Proof toProof() {
    return new Proof(position, fingerprint, proofEpoch, lastClosedEpoch, 0);
  }
}
