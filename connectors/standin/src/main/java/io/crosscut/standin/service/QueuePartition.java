package io.crosscut.standin.service;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The offsets of one queue partition. The commit thread changes them; any thread reads the
 * committed ones.
 */
final class QueuePartition {
  /** Every message below {@code endOffset} was published by {@code monotonicNanos}. */
  private record AgeSample(long monotonicNanos, long endOffset) {}

  /** A sealed server writes no trim record, and still serves reads. */
  private static final int TRIM_TIMEOUT_MS = 5_000;

  private final Deque<AgeSample> ageSamples = new ArrayDeque<>();
  private final ProgressSignal endSignal;
  private final ProgressSignal startSignal;

  /** The end of the expired messages. It exceeds {@link #startOffset} until they are trimmed. */
  private volatile long expiredEndOffset;

  private long startOffset;
  private long endOffset;
  private volatile long committedStartOffset;
  private volatile long committedEndOffset;

  QueuePartition(long startOffset, long endOffset) {
    this.startOffset = startOffset;
    this.endOffset = endOffset;
    committedStartOffset = startOffset;
    committedEndOffset = endOffset;
    expiredEndOffset = startOffset;
    startSignal = new ProgressSignal(startOffset);
    endSignal = new ProgressSignal(endOffset);
  }

  long allocateOffset() {
    return endOffset++;
  }

  long getCommittedStartOffset() {
    return committedStartOffset;
  }

  long getCommittedEndOffset() {
    return committedEndOffset;
  }

  boolean hasExpiredMessages() {
    return expiredEndOffset > committedStartOffset;
  }

  /** Reveals the offsets and wakes the consumers. */
  void finishCommit() {
    committedStartOffset = startOffset;
    committedEndOffset = endOffset;
    startSignal.raiseValue(startOffset);
    endSignal.raiseValue(endOffset);
  }

  /**
   * Defers {@code read} until a retained message at or after {@code offset} is committed, or the
   * timeout. Before that, it waits for the trim record of any expired messages.
   */
  Service.Read deferUntilMessage(Service.Read read, long offset, int timeoutMs) {
    long minStartOffset = expiredEndOffset;
    long firstOffset = Math.clamp(offset, minStartOffset, Long.MAX_VALUE - 1);
    Service.Read poll =
        timeoutMs == 0
            ? read
            : new ConditionalRead(read, endSignal, firstOffset + 1, timeoutMs, read);
    return startSignal.hasReached(minStartOffset)
        ? poll
        : new ConditionalRead(poll, startSignal, minStartOffset, TRIM_TIMEOUT_MS, read);
  }

  /** Notes the present end, and returns whether expired messages are untrimmed. */
  boolean expireMessages(long nowNanos, long retentionNanos) {
    if (endOffset > (ageSamples.isEmpty() ? expiredEndOffset : ageSamples.getLast().endOffset())) {
      ageSamples.add(new AgeSample(nowNanos, endOffset));
    }
    while (!ageSamples.isEmpty()
        && nowNanos - ageSamples.getFirst().monotonicNanos() >= retentionNanos) {
      expiredEndOffset = ageSamples.removeFirst().endOffset();
    }
    return expiredEndOffset > startOffset;
  }

  /** Returns the new start offset. */
  long trimExpiredMessages() {
    startOffset = expiredEndOffset;
    return startOffset;
  }
}
