package io.crosscut.standinclient.wire;

import java.util.zip.CRC32C;

/**
 * The CRC32C of the bodies of all frames that a server has sent on one connection, from the first
 * {@link ProofFrame} on. Each of those frames ends with it.
 *
 * <p>A copy of the server's memory can continue the TCP stream at any byte. The checksum then
 * fails, so a client never pairs one history's data with another's proof (rule 19). Not
 * thread-safe.
 */
public final class StreamChecksum {
  private final CRC32C checksum = new CRC32C();

  /** Appends the checksum to {@code frame}, which must have its clock and be sent next. */
  public FrameWriter appendTo(FrameWriter frame) {
    checksum.update(frame.getArray(), Integer.BYTES, frame.getSize() - Integer.BYTES);
    return frame.writeInt((int) checksum.getValue());
  }

  /**
   * Removes the checksum from the next received frame.
   *
   * @throws IllegalArgumentException if its sender has not sent all preceding bytes
   */
  public void verifyFrame(FrameReader frame) {
    int expected = frame.removeLastInt();
    checksum.update(frame.getArray(), 0, frame.getSize() - Integer.BYTES);
    if ((int) checksum.getValue() != expected) {
      throw new IllegalArgumentException(
          "a reply fails its checksum, so a snapshot or a clone has replaced the server");
    }
  }
}
