package io.crosscut.bench.link;

import java.util.random.RandomGenerator;

/**
 * The scheduling model of one direction: a FIFO queue in front of a transmitter of fixed rate,
 * followed by a propagation delay. It stores times only, and is safe to call from any thread.
 *
 * <p>A full queue drops nothing. It makes the sender of each chunk wait until that chunk is within
 * {@code bufferMs} of the transmitter, so backlogged connections take turns, and the queue exceeds
 * its capacity by at most one chunk for each connection.
 */
final class TransmitQueue {
  private static final double NANOS_PER_MS = 1e6;
  private static final double CHUNK_DURATION_NANOS = 1_000_000;
  private static final int MIN_CHUNK_BYTES = 1500;
  private static final int MAX_CHUNK_BYTES = 64 << 10;

  /**
   * The times of one chunk.
   *
   * @param resumeAtNanos when its connection may submit the next chunk
   * @param deliverAtNanos when it reaches the far end
   */
  record Reservation(long resumeAtNanos, long deliverAtNanos) {}

  private final RandomGenerator random;
  private volatile LinkSettings settings;
  private long idleAtNanos;
  private long reservedNanos;
  private long deliveredBytes;
  private long chunkCount;
  private long lateNanos;

  TransmitQueue(LinkSettings settings, RandomGenerator random, long nowNanos) {
    this.settings = settings;
    this.random = random;
    this.idleAtNanos = nowNanos;
  }

  LinkSettings getSettings() {
    return settings;
  }

  /** Applies to later chunks. Taking the link down cancels the transmissions still queued. */
  synchronized void setSettings(LinkSettings newSettings, long nowNanos) {
    settings = newSettings;
    if (!newSettings.up()) {
      cancelQueued(nowNanos);
    }
  }

  synchronized void cancelQueued(long nowNanos) {
    reservedNanos -= getQueuedNanos(nowNanos);
    idleAtNanos = nowNanos;
  }

  /** Returns the largest chunk that a connection may submit in one turn. */
  int getMaxChunkBytes() {
    return Math.clamp(
        (long) (CHUNK_DURATION_NANOS / getNanosPerByte()), MIN_CHUNK_BYTES, MAX_CHUNK_BYTES);
  }

  synchronized Reservation reserveTransmission(int byteCount, long nowNanos) {
    long durationNanos = Math.round(byteCount * getNanosPerByte());
    idleAtNanos = nowNanos + getQueuedNanos(nowNanos) + durationNanos;
    reservedNanos += durationNanos;
    double oneWayMs = (settings.rttMs() + random.nextDouble() * settings.jitterMs()) / 2;
    return new Reservation(
        idleAtNanos - Math.round(settings.bufferMs() * NANOS_PER_MS),
        idleAtNanos + Math.round(oneWayMs * NANOS_PER_MS));
  }

  synchronized void countDelivered(int byteCount, long chunkLateNanos) {
    chunkCount++;
    lateNanos += chunkLateNanos;
    deliveredBytes += byteCount;
  }

  synchronized LinkStatus.Counters getCounters(long nowNanos) {
    return new LinkStatus.Counters(
        deliveredBytes, reservedNanos - getQueuedNanos(nowNanos), chunkCount, lateNanos);
  }

  private long getQueuedNanos(long nowNanos) {
    return Math.max(0, idleAtNanos - nowNanos);
  }

  private double getNanosPerByte() {
    return 8000 / settings.mbitS();
  }
}
