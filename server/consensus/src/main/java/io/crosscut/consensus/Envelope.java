package io.crosscut.consensus;

import java.util.List;

/**
 * The content of a {@code ConsensusEnvelope}. An incarnation is a random number that identifies one
 * run of a member.
 *
 * @param groupId see {@link GroupSelector}; 0 if the sender has none yet
 * @param receiverIncarnation the latest one from which the sender has received a message, or 0
 * @param writeCount the sender's high-water mark, or 0 until it has the receiver's report
 * @param verified whether the sender has applied a new command since it started
 */
record Envelope(
    long groupId,
    long senderIncarnation,
    long receiverIncarnation,
    long writeCount,
    boolean verified,
    Body body) {
  /** A report, or the fields of one of MicroRaft's messages. */
  sealed interface Body {}

  /**
   * The sender's durable state, sent periodically.
   *
   * @param receiverWriteCount the greatest high-water mark that the receiver has ever shown
   * @param latencyNanos the sender's recent worst time to process a batch of messages
   */
  record Report(
      int term,
      LogPosition lastPosition,
      StateMachineAdapter.Checksum checksum,
      long receiverWriteCount,
      long latencyNanos)
      implements Body {}

  record RequestVote(int term, boolean preVote, LogPosition lastPosition) implements Body {}

  record Vote(int term, boolean preVote, boolean granted) implements Body {}

  record Append(
      int term, LogPosition previous, List<Entry> entries, long commitIndex, long flowSequence)
      implements Body {}

  record AppendSuccess(int term, long lastIndex, long flowSequence) implements Body {}

  /** Also names the sender's {@code commitIndex}, up to which its log matches any leader's. */
  record AppendFailure(int term, long expectedNextIndex, long commitIndex, long flowSequence)
      implements Body {}

  /** Starts and continues a {@link SnapshotTransfer}. */
  record OfferSnapshot(int term, LogPosition position, long flowSequence) implements Body {}

  /** Repeats the {@code flowSequence} of the latest offer that the sender has received. */
  record RequestSnapshot(int term, long index, int offset, long flowSequence) implements Body {}

  record SnapshotPart(int term, long index, int offset, byte[] content, boolean last)
      implements Body {}
}
