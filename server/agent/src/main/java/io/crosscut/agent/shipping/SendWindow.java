package io.crosscut.agent.shipping;

import static io.crosscut.protocol.config.ClusterConfig.QUORUM;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.agent.shipping.ReplicaGroup.Route;
import io.crosscut.platform.Clock;
import io.crosscut.protocol.frame.FrameSetId;
import io.crosscut.protocol.frame.Frames;
import io.crosscut.protocol.message.ShippingProtocol.DirectFrame;
import io.crosscut.protocol.message.ShippingProtocol.Frame;
import io.crosscut.protocol.session.Dialer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The frames that two standbys do not have yet. Each is sent to one node, which forwards it. A
 * frame is sent again if it is lost, or as a hedge if it is late and another route would be faster.
 * A late frame alone is no reason, because a congested link would then carry everything twice. See
 * journal/send-path.md.
 */
public final class SendWindow {
  public static final long MAX_BYTES = 64 << 20;

  private static final int MAX_FRAME_COUNT = 2048;

  /** A frame is overtaken once a node that lacks it has one that was sent this much later. */
  private static final long MIN_REORDERING_NANOS = MILLISECONDS.toNanos(30);

  /** A frame is lost if it takes this much longer than the queues on its route explain. */
  private static final long LOSS_TIMEOUT_NANOS = SECONDS.toNanos(1);

  /** The budget for hedges grows by one byte for this many bytes of payload (rule 7). */
  private static final int PAYLOAD_BYTES_PER_HEDGE_BYTE = 25;

  private record FrameKey(FrameSetId set, int index) {}

  private static final class PendingFrame {
    final Frame frame;
    long epoch;
    @Nullable Route route;
    @Nullable StandbyLink lastLink;
    int sendCount;
    int timeoutCount;
    long sentAtNanos;

    /** The value of {@link #uncongestedNanos} at {@link #sentAtNanos}. */
    long sentAtUncongestedNanos;

    boolean hasLatencySample;

    PendingFrame(Frame frame, long epoch) {
      this.frame = frame;
      this.epoch = epoch;
    }

    boolean isStoredBy(StandbyLink link) {
      return link.hasFrame(epoch, frame.set(), frame.index());
    }

    /** Returns whether the node stores this frame, or waits for a peer to witness its marker. */
    boolean hasArrivedAt(StandbyLink link) {
      return isStoredBy(link)
          || link.getAcknowledgement()
              .filter(ack -> ack.unwitnessedManifests().contains(frame.set()))
              .isPresent();
    }
  }

  private final Clock clock;
  private final ReplicaGroup group;
  private final ClusterProgress progress;
  private final Map<FrameKey, PendingFrame> frames = new LinkedHashMap<>();
  private final Deque<PendingFrame> unsentFrames = new ArrayDeque<>();
  private long byteCount;

  /** The hedges that later payload has not paid for. */
  private long hedgedBytes;

  /** A moving average of the time from sending a frame to the first acknowledgement of it. */
  private long latencyNanos;

  /** The clock of the loss timeout. It runs only while two nodes can store frames. */
  private long uncongestedNanos;

  SendWindow(Clock clock, ReplicaGroup group, ClusterProgress progress) {
    this.progress = progress;
    this.clock = clock;
    this.group = group;
  }

  public long getByteCount() {
    return byteCount;
  }

  /** Returns whether a further frame would be sent at once and within {@code limitBytes}. */
  boolean hasCapacity(long limitBytes) {
    return unsentFrames.isEmpty() && byteCount < limitBytes && frames.size() < MAX_FRAME_COUNT;
  }

  /** Returns whether a frame is neither in this window nor on two nodes. */
  boolean needsFrame(long epoch, FrameSetId set, int index) {
    return !frames.containsKey(new FrameKey(set, index))
        && group.countCopies(epoch, set, index) < QUORUM;
  }

  /** Returns whether a node has all of delta {@code epoch}. */
  boolean isDeltaComplete(long epoch) {
    return group.getLinks().stream()
        .anyMatch(link -> link.getInventory().completeEpochs().contains(epoch));
  }

  boolean containsEpoch(long epoch) {
    return frames.values().stream().anyMatch(pending -> pending.epoch == epoch);
  }

  /**
   * Sends {@code frame} if it is needed; {@code epoch} is 0 for a chunk of an unfinished upload.
   */
  void addFrame(long epoch, Frame frame) {
    if (needsFrame(epoch, frame.set(), frame.index())) {
      PendingFrame pending = new PendingFrame(frame, epoch);
      frames.put(new FrameKey(frame.set(), frame.index()), pending);
      byteCount += frame.payload().length;
      hedgedBytes =
          Math.max(0, hedgedBytes - frame.payload().length / PAYLOAD_BYTES_PER_HEDGE_BYTE);
      unsentFrames.addLast(pending);
      sendFrames();
    }
  }

  /** Ties the chunks of an upload to the delta that has committed it. */
  void assignEpoch(FrameSetId blob, long epoch) {
    frames.values().stream()
        .filter(pending -> pending.frame.set().equals(blob))
        .forEach(pending -> pending.epoch = epoch);
  }

  void clear() {
    frames.clear();
    unsentFrames.clear();
    byteCount = 0;
  }

  /** Queues again the frames that were sent on a connection that has closed. */
  public void requeueFrames(Dialer closed) {
    frames.values().stream()
        .filter(pending -> pending.route != null && pending.route.dialer().equals(closed))
        .forEach(this::requeueFrame);
  }

  void advanceLossTimeouts(long elapsedNanos) {
    uncongestedNanos += group.hasUncongestedQuorum() ? elapsedNanos : 0;
  }

  /** Removes the frames that two nodes have, and queues again the lost and the hedged ones. */
  void checkFrames() {
    long nowNanos = clock.getMonotonicNanos();
    frames.values().removeIf(pending -> tryReleaseFrame(pending, nowNanos));
    for (PendingFrame pending : frames.values()) {
      if (pending.route != null && nowNanos - pending.sentAtNanos > latencyNanos) {
        checkLateFrame(pending, pending.route);
      }
    }
  }

  /** Sends queued frames while a connection to a node that lacks the next one is idle. */
  void sendFrames() {
    for (int remaining = unsentFrames.size(); remaining > 0; remaining--) {
      PendingFrame pending = unsentFrames.removeFirst();
      Optional<Route> route =
          group.selectRoute(
              pending.frame.payload().length, link -> !pending.isStoredBy(link), pending.lastLink);
      if (route.isPresent()) {
        sendFrame(pending, route.get());
      } else {
        unsentFrames.addLast(pending);
      }
    }
  }

  private void sendFrame(PendingFrame pending, Route route) {
    pending.route = route;
    pending.lastLink = route.link();
    pending.sendCount++;
    pending.sentAtNanos = clock.getMonotonicNanos();
    pending.sentAtUncongestedNanos = uncongestedNanos;
    boolean isLastCopy =
        pending.sendCount > 1
            && group.hasFailedNode()
            && group.getLinks().stream()
                .anyMatch(link -> link.isResponsive() && pending.isStoredBy(link));
    route.dialer().send(isLastCopy ? new DirectFrame(pending.frame) : pending.frame);
    progress.sentBytes += pending.frame.payload().length;
  }

  private boolean tryReleaseFrame(PendingFrame pending, long nowNanos) {
    int copyCount = 0;
    // The acknowledgement of a frame that was sent twice can be that of either (Karn's algorithm).
    boolean isSample = pending.sendCount == 1;
    for (StandbyLink link : group.getLinks()) {
      if (pending.isStoredBy(link)) {
        copyCount++;
        if (isSample) {
          link.recordStoredFrame(pending.sentAtNanos);
        }
      }
    }
    if (isSample && copyCount > 0 && !pending.hasLatencySample) {
      pending.hasLatencySample = true;
      long sampleNanos = nowNanos - pending.sentAtNanos;
      latencyNanos = latencyNanos == 0 ? sampleNanos : (7 * latencyNanos + sampleNanos) / 8;
    }
    if (copyCount < QUORUM) {
      return false;
    }
    byteCount -= pending.frame.payload().length;
    if (pending.route == null) {
      unsentFrames.remove(pending);
    }
    return true;
  }

  private void checkLateFrame(PendingFrame pending, Route route) {
    StandbyLink link = route.link();
    // On a saturated link small frames overtake large ones.
    boolean isOvertaken = isOvertaken(pending) && group.hasSpareCapacity();
    if (isOvertaken
        && !pending.hasArrivedAt(link)
        && group.findQueueingNanos() <= WindowLimit.EMPTY_QUEUE_NANOS) {
      link.recordOvertakenFrame();
    }
    if (link.hasFailed(getReorderingNanos()) || (isOvertaken && group.needsDirectFrames())) {
      requeueFrame(pending);
    } else if (hasTimedOut(pending, route)) {
      pending.timeoutCount++;
      requeueFrame(pending);
    } else if (hasHedgeBudget() && group.isLeftOut(link)) {
      hedgedBytes += pending.frame.payload().length;
      requeueFrame(pending);
    }
  }

  /** Hedges may be ahead of their budget by about one window, as much as one fault needs. */
  private boolean hasHedgeBudget() {
    return group.findQueueingNanos() <= WindowLimit.EMPTY_QUEUE_NANOS
        && !progress.hasLongBacklog
        && hedgedBytes < byteCount + Frames.TARGET_BYTES;
  }

  /** Returns the difference between two routes that is normal at the present load (TCP RACK). */
  private long getReorderingNanos() {
    return Math.max(MIN_REORDERING_NANOS, 2 * (latencyNanos - group.getBaseRoundTripNanos()));
  }

  private boolean isOvertaken(PendingFrame pending) {
    long reorderingNanos = pending.sendCount * getReorderingNanos();
    return group.getLinks().stream()
        .anyMatch(
            link ->
                link.hasFrameSentAfter(pending.sentAtNanos + reorderingNanos)
                    && !pending.isStoredBy(link));
  }

  /** A ping queues behind the frame, so a frame that is still on its connection never times out. */
  private boolean hasTimedOut(PendingFrame pending, Route route) {
    long queueingNanos =
        route.dialer().getDelayNanos() + group.findReplicationDelayNanos(route.link());
    return uncongestedNanos - pending.sentAtUncongestedNanos
        > (1 + pending.timeoutCount) * LOSS_TIMEOUT_NANOS + 2 * queueingNanos;
  }

  private void requeueFrame(PendingFrame pending) {
    pending.route = null;
    unsentFrames.addLast(pending);
  }
}
