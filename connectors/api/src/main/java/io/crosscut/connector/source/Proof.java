package io.crosscut.connector.source;

/**
 * Names the writes of a source up to {@code position}, as a causal token does. Only the service
 * reads {@code epoch}, {@code savedEpoch} and {@code mac}, which is 0 for an unsigned proof.
 */
public record Proof(long position, long fingerprint, long epoch, long savedEpoch, long mac) {
  /** Creates an unsigned proof. */
  public Proof(long position, long fingerprint) {
    this(position, fingerprint, 0, 0, 0);
  }

  /**
   * Returns whether cut {@code cutEpoch}, with its marker at {@code cutPosition}, has these writes
   * unless they are lost.
   */
  public boolean precedesCut(long cutEpoch, long cutPosition) {
    return epoch <= cutEpoch || position <= cutPosition;
  }
}
