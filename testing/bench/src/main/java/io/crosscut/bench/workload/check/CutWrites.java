package io.crosscut.bench.workload.check;

/**
 * The times of the acknowledged writes that one cut adds to the previous one.
 *
 * @param firstIssuedNanos no byte of those writes existed before it
 * @param lastIssuedNanos the cut was not complete before it
 * @param firstAcknowledgedNanos the loss window counts from it at the latest, until the cut is
 *     saved
 */
public record CutWrites(long firstIssuedNanos, long lastIssuedNanos, long firstAcknowledgedNanos) {
  /** Returns the times of both sets of writes. */
  public CutWrites merge(CutWrites other) {
    return new CutWrites(
        Math.min(firstIssuedNanos, other.firstIssuedNanos),
        Math.max(lastIssuedNanos, other.lastIssuedNanos),
        Math.min(firstAcknowledgedNanos, other.firstAcknowledgedNanos));
  }
}
