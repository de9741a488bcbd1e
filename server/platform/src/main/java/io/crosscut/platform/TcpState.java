package io.crosscut.platform;

/**
 * The kernel's state of a connection's sending side.
 *
 * @param windowBytes the smaller of the congestion window and the peer's receive window; positive
 * @param unsentBytes accepted by the kernel and not yet transmitted
 */
public record TcpState(
    long windowBytes,
    long inFlightBytes,
    long unsentBytes,
    long acknowledgedBytes,
    double pacingBytesPerSecond,
    long roundTripNanos) {
  /** Estimates how long the last byte of a further message would wait before its transmission. */
  public long estimateSendDelayNanos(long messageBytes) {
    long waitingBytes = unsentBytes + messageBytes;
    long fullWindowCount = waitingBytes / windowBytes;
    double roundTripCount =
        Math.max(
            (double) fullWindowCount, (double) (inFlightBytes + waitingBytes) / windowBytes - 1);
    return (long)
        Math.max(roundTripCount * roundTripNanos, waitingBytes / pacingBytesPerSecond * 1e9);
  }
}
