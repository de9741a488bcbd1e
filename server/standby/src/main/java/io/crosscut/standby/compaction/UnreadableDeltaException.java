package io.crosscut.standby.compaction;

import io.crosscut.protocol.frame.SequenceId;
import java.io.IOException;

/** An input of a compaction is damaged or has been deleted. */
final class UnreadableDeltaException extends IOException {
  private final transient SequenceId sequence;
  private final long epoch;

  UnreadableDeltaException(SequenceId sequence, long epoch, IOException cause) {
    super("cannot read " + sequence.describeDelta(epoch), cause);
    this.sequence = sequence;
    this.epoch = epoch;
  }

  SequenceId getSequence() {
    return sequence;
  }

  long getEpoch() {
    return epoch;
  }
}
