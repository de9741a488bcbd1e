package io.crosscut.agent.shipping;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.crosscut.platform.Clock;
import io.crosscut.protocol.frame.FrameSetId;
import java.util.ArrayList;
import java.util.List;

/**
 * Finds the nodes that forward slowly to one receiver. A cut needs two nodes with all of its
 * frames, so two copies of each frame do not suffice. If the receiver has later frames than one
 * that it lacks, the cause is the node that had to forward it. A delay that both of its peers have
 * in common counts against the receiver.
 */
final class ThirdCopyTracker {
  /** A frame that was sent once, to {@code forwarder}. */
  record SentFrame(
      StandbyLink forwarder,
      long sentAtNanos,
      long replicatedAtNanos,
      long epoch,
      FrameSetId set,
      int index) {}

  /** An older frame was probably dropped, and is left to repair. */
  private static final long MAX_AGE_NANOS = MILLISECONDS.toNanos(600);

  private final Clock clock;
  private final StandbyLink receiver;
  private final List<SentFrame> frames = new ArrayList<>();
  private long newestStoredSendTimeNanos;

  ThirdCopyTracker(Clock clock, StandbyLink receiver) {
    this.clock = clock;
    this.receiver = receiver;
    newestStoredSendTimeNanos = clock.getMonotonicNanos();
  }

  void addReplicatedFrame(SentFrame frame) {
    frames.add(frame);
  }

  /**
   * Records, for each frame that the receiver lacks, how much later the frames were sent that the
   * receiver already has.
   */
  void recordDelays() {
    long nowNanos = clock.getMonotonicNanos();
    frames.removeIf(
        frame ->
            tryRecordArrival(frame)
                || nowNanos - frame.sentAtNanos() > MAX_AGE_NANOS
                || ReplicaGroup.isUnresponsive(receiver));
    long receivingDelayNanos = computeReceivingDelayNanos(nowNanos);
    receiver.recordReceivingDelay(receivingDelayNanos);
    frames.forEach(
        frame ->
            frame
                .forwarder()
                .recordDelay(
                    Math.min(
                        newestStoredSendTimeNanos - frame.sentAtNanos(),
                        nowNanos - frame.replicatedAtNanos() - receivingDelayNanos)));
  }

  /**
   * Returns for how long the receiver has lacked frames of both of its peers; 0 until that exceeds
   * the time that the peers needed, because all three disks may be equally slow.
   */
  private long computeReceivingDelayNanos(long nowNanos) {
    StandbyLink firstForwarder = null;
    // The frames are ordered by replicatedAtNanos.
    for (SentFrame frame : frames) {
      if (!frame.forwarder().equals(receiver) && !frame.forwarder().equals(firstForwarder)) {
        if (firstForwarder != null) {
          long delayNanos = nowNanos - frame.replicatedAtNanos();
          return delayNanos > frame.replicatedAtNanos() - frame.sentAtNanos() ? delayNanos : 0;
        }
        firstForwarder = frame.forwarder();
      }
    }
    return 0;
  }

  private boolean tryRecordArrival(SentFrame frame) {
    boolean stored = receiver.hasFrame(frame.epoch(), frame.set(), frame.index());
    if (stored && frame.sentAtNanos() - newestStoredSendTimeNanos > 0) {
      newestStoredSendTimeNanos = frame.sentAtNanos();
    }
    return stored;
  }
}
