package io.crosscut.standinclient.wire;

/**
 * The end of a server's log, with a MAC that only the services can compute. A client returns it in
 * later {@link Handshake}s, as evidence against a log that lacks {@code position}.
 *
 * @param epoch the epoch of the server's clock when it signed the proof
 * @param savedEpoch a saved cut with this log's marker, or 0. So every write of this log that the
 *     backup lacks was revealed with a later epoch
 */
public record SignedProof(
    long runId, long position, long fingerprint, long epoch, long savedEpoch, long mac) {
  void writeTo(FrameWriter frame) {
    writeSignature(frame.writeLong(runId).writeLong(position).writeLong(fingerprint));
  }

  /** Writes the fields that a {@link ProofFrame} does not have already. */
  void writeSignature(FrameWriter frame) {
    frame.writeLong(epoch).writeLong(savedEpoch).writeLong(mac);
  }

  static SignedProof readFrom(FrameReader frame) {
    return readSignature(frame.readLong(), frame.readLong(), frame.readLong(), frame);
  }

  static SignedProof readSignature(long runId, long position, long fingerprint, FrameReader frame) {
    return new SignedProof(
        runId, position, fingerprint, frame.readLong(), frame.readLong(), frame.readLong());
  }
}
