package io.crosscut.standin.service;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.OptionalLong;

/**
 * The offsets of one queue partition. The commit thread changes them; any thread reads the
 * committed ones.
 */
final class QueuePartition {
  /** Every message below {@code endOffset} was published by {@code monotonicNanos}. */
  private record AgeSample(long monotonicNanos, long endOffset) {}

  private final Deque<AgeSample> ageSamples = new ArrayDeque<>();
  private final ProgressSignal endSignal;
  private long startOffset;
  private long endOffset;
  private volatile long committedStartOffset;
  private volatile long committedEndOffset;

  QueuePartition(long startOffset, long endOffset) {
    this.startOffset = startOffset;
    this.endOffset = endOffset;
    committedStartOffset = startOffset;
    committedEndOffset = endOffset;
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

  /** Reveals the offsets and wakes the consumers. */
  void finishCommit() {
    committedStartOffset = startOffset;
    committedEndOffset = endOffset;
    endSignal.raiseValue(endOffset);
  }

  /**
   * Defers {@code read} until a retained message at or after {@code offset} is committed, or the
   * timeout.
   */
  Service.Read deferUntilMessage(Service.Read read, long offset, int timeoutMs) {
    long firstOffset = Math.clamp(offset, committedStartOffset, Long.MAX_VALUE - 1);
    return timeoutMs == 0
        ? read
        : new ConditionalRead(read, endSignal, firstOffset + 1, timeoutMs, read);
  }

  /** Notes the present end, and returns the new start offset if messages have become too old. */
  OptionalLong expireMessages(long nowNanos, long retentionNanos) {
    if (endOffset > (ageSamples.isEmpty() ? startOffset : ageSamples.getLast().endOffset())) {
      ageSamples.add(new AgeSample(nowNanos, endOffset));
    }
    long previousStartOffset = startOffset;
    while (!ageSamples.isEmpty()
        && nowNanos - ageSamples.getFirst().monotonicNanos() >= retentionNanos) {
      startOffset = ageSamples.removeFirst().endOffset();
    }
    return startOffset > previousStartOffset ? OptionalLong.of(startOffset) : OptionalLong.empty();
  }
}
