package io.crosscut.client;

/**
 * Names the writes that a reply can have revealed: those of one source up to a log position.
 *
 * @param fingerprint identifies the log's content up to {@code position}. Its upper half is the id
 *     of the service's run that wrote there
 * @param epoch the epoch of the service's clock when it reported {@code position}
 * @param savedEpoch a saved cut with this log's marker, or 0. Every write of this log that the
 *     backup lacks was revealed with a later epoch
 * @param mac authenticates the other fields, so that a service can accept the proof as evidence of
 *     lost writes; 0 if the service had no key
 * @param connectionId a random value for the connection that carried the reply. The proofs with one
 *     value are of one history. The MAC covers it unless a client of release 2.0.0 has chosen it
 */
public record WriteProof(
    String source,
    long position,
    long fingerprint,
    long epoch,
    long savedEpoch,
    long mac,
    long connectionId) {
  static final int MAX_SOURCE_LENGTH = 64;

  public WriteProof {
    if (position < 0 || !isValidSource(source)) {
      throw new IllegalArgumentException(
          "a proof needs a position of 0 or more, not "
              + position
              + ", and a source of 1 to "
              + MAX_SOURCE_LENGTH
              + " visible ASCII characters");
    }
  }

  /** Returns whether every history that has this proof's writes also has those of {@code other}. */
  boolean implies(WriteProof other) {
    return connectionId == other.connectionId
        ? position >= other.position
        : position == other.position && fingerprint == other.fingerprint;
  }

  /**
   * Acts like {@link #implies} for an imported proof, whose connection id its sender can have
   * changed. The backup then refuses its MAC, so an unsigned proof implies no signed one. Every MAC
   * covers the run id, which differs after a rollback of the service's disk.
   */
  boolean impliesInSameRun(WriteProof other) {
    return getRunId() == other.getRunId() && (mac != 0 || other.mac == 0) && implies(other);
  }

  /** Returns a proof of the same writes with {@code newConnectionId} and {@code newMac}. */
  public WriteProof withConnection(long newConnectionId, long newMac) {
    return new WriteProof(
        source, position, fingerprint, epoch, savedEpoch, newMac, newConnectionId);
  }

  int getRunId() {
    return (int) (fingerprint >>> Integer.SIZE);
  }

  private static boolean isValidSource(String source) {
    for (int index = 0; index < source.length(); index++) {
      if (source.charAt(index) < '!' || source.charAt(index) > '~') {
        return false;
      }
    }
    return !source.isEmpty() && source.length() <= MAX_SOURCE_LENGTH;
  }
}
