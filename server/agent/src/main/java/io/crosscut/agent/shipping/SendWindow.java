package io.crosscut.agent.shipping;

import static io.crosscut.protocol.config.ClusterConfig.QUORUM;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.agent.shipping.ReplicaGroup.Route;
import io.crosscut.agent.shipping.ThirdCopyTracker.SentFrame;
import io.crosscut.platform.Clock;
import io.crosscut.platform.Message;
import io.crosscut.protocol.frame.FrameSetId;
import io.crosscut.protocol.message.ShippingProtocol.Acknowledgement;
import io.crosscut.protocol.message.ShippingProtocol.DirectFrame;
import io.crosscut.protocol.message.ShippingProtocol.Frame;
import io.crosscut.protocol.session.Dialer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The frames that two standbys do not have yet. Each crosses the link once, unless its node becomes
 * unresponsive or stops forwarding, its connection closes, or frames sent much later are
 * acknowledged first. There is no plain timeout, because a congested link would then carry
 * everything twice. Overload also reorders frames, so early retransmissions have a budget, and a
 * long backlog gets none.
 */
public final class SendWindow {
  public static final long MAX_BYTES = 64 << 20;

  private static final int MAX_FRAME_COUNT = 2048;
  private static final long REORDERING_MARGIN_NANOS = MILLISECONDS.toNanos(200);

  /** Bounds the margin plus two round trips, which a queue at a slow node makes very long. */
  private static final long MAX_REORDERING_NANOS = MILLISECONDS.toNanos(400);

  private static final long FORWARDING_MARGIN_NANOS = MILLISECONDS.toNanos(80);
  private static final long LOW_LATENCY_MARGIN_NANOS = MILLISECONDS.toNanos(100);

  /** After this delay a frame is sent again whatever the budget. It doubles with each attempt. */
  private static final long LOSS_TIMEOUT_NANOS = SECONDS.toNanos(1);

  private static final int MAX_BACKOFF_SHIFT = 4;

  /**
   * A node can drop a frame and recover between two acknowledgements. At the end of a base no later
   * frame follows to detect that loss, so a window of at most this size has a timeout, like TCP's
   * tail loss probe.
   */
  private static final long MAX_TAIL_BYTES = 512 << 10;

  private static final long READ_IDLE_TIMEOUT_NANOS = MILLISECONDS.toNanos(300);
  private static final long MAX_BUDGET_BYTES = 28 << 20;

  /** The part of the budget that only a node's failure may use: one node's share of the window. */
  private static final long RESERVED_BUDGET_BYTES = 24 << 20;

  private static final int SENT_BYTES_PER_BUDGET_BYTE = 50;

  private record FrameKey(FrameSetId set, int index) {}

  private static final class PendingFrame {
    final Frame frame;
    long epoch;
    @Nullable Route route;
    @Nullable StandbyLink lastLink;
    int sendCount;

    /** Excludes the attempts that ended because their connection or node failed. */
    int backoffCount;

    long sentAtNanos;
    long singleCopyNanos;

    /**
     * Its node was congested after it was sent. It can count as lost before any later frame is
     * acknowledged.
     */
    boolean mayBeDropped;

    PendingFrame(Frame frame, long epoch) {
      this.frame = frame;
      this.epoch = epoch;
    }

    boolean isStoredBy(StandbyLink link) {
      return link.hasFrame(epoch, frame.set(), frame.index());
    }

    /** Returns whether the node has this manifest, and waits for a peer to witness it. */
    boolean isUnwitnessedAt(StandbyLink link) {
      return frame.set().kind() == FrameSetId.Kind.MANIFEST
          && link.getAcknowledgement()
              .filter(ack -> ack.unwitnessedManifests().contains(frame.set()))
              .isPresent();
    }
  }

  private final Clock clock;
  private final ReplicaGroup group;
  private final ClusterProgress progress;
  private final List<ThirdCopyTracker> thirdCopyTrackers;
  private final Map<FrameKey, PendingFrame> frames = new LinkedHashMap<>();
  private final Deque<PendingFrame> unsentFrames = new ArrayDeque<>();
  private long byteCount;
  private long budgetBytes = MAX_BUDGET_BYTES;

  /** When the newest frame was sent that has reached two nodes without a retransmission. */
  private long deliveredSendTimeNanos;

  SendWindow(Clock clock, ReplicaGroup group, ClusterProgress progress) {
    this.progress = progress;
    this.clock = clock;
    this.group = group;
    thirdCopyTrackers =
        group.getLinks().stream().map(link -> new ThirdCopyTracker(clock, link)).toList();
    deliveredSendTimeNanos = clock.getMonotonicNanos();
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
      budgetBytes =
          Math.min(
              MAX_BUDGET_BYTES, budgetBytes + frame.payload().length / SENT_BYTES_PER_BUDGET_BYTE);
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

  /** Removes the frames that two nodes have. */
  void releaseReplicatedFrames() {
    frames.values().removeIf(this::tryReleaseFrame);
  }

  /** Queues again the frames that were sent on a connection that has closed. */
  public void requeueFrames(Dialer closed) {
    frames.values().stream()
        .filter(pending -> pending.route != null && pending.route.dialer().equals(closed))
        .forEach(this::requeueFrame);
  }

  /** Queues again the frames that are probably lost, {@code elapsedNanos} after the last call. */
  void requeueLostFrames(long elapsedNanos) {
    // A congested node has the frame in its write queue, where a second one would not help.
    boolean secondCopyDue = group.hasUncongestedQuorum();
    boolean hasLowLatencyQuorum = hasLowLatencyQuorum();
    group.getLinks().forEach(StandbyLink::resetForwardingDelay);
    thirdCopyTrackers.forEach(ThirdCopyTracker::recordDelays);
    for (PendingFrame pending : frames.values()) {
      if (pending.route != null) {
        pending.mayBeDropped |=
            pending
                .route
                .link()
                .getAcknowledgement()
                .filter(Acknowledgement::diskCongested)
                .isPresent();
        pending.mayBeDropped |=
            byteCount <= MAX_TAIL_BYTES
                && clock.getMonotonicNanos() - pending.sentAtNanos > LOSS_TIMEOUT_NANOS;
        boolean hasCopy = countCopies(pending) > 0 || pending.isUnwitnessedAt(pending.route.link());
        pending.singleCopyNanos +=
            (pending.mayBeDropped || hasCopy) && secondCopyDue ? elapsedNanos : 0;
        checkFrame(pending, pending.route, hasLowLatencyQuorum);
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
      if (route.isEmpty()) {
        unsentFrames.addLast(pending);
        continue;
      }
      pending.route = route.get();
      pending.lastLink = route.get().link();
      pending.sendCount++;
      pending.sentAtNanos = clock.getMonotonicNanos();
      pending.singleCopyNanos = 0;
      pending.mayBeDropped = false;
      sendFrame(pending.frame, route.get());
    }
  }

  private void sendFrame(Frame frame, Route route) {
    int frameBytes = frame.payload().length;
    List<Dialer> others =
        group.needsDirectFrames(route.link())
            ? group.selectOtherConnections(frameBytes, route.link())
            : List.of();
    Message message = others.isEmpty() ? frame : new DirectFrame(frame);
    route.dialer().send(message);
    others.forEach(dialer -> dialer.send(message));
    progress.sentBytes += (1L + others.size()) * frameBytes;
  }

  private boolean tryReleaseFrame(PendingFrame pending) {
    if (countCopies(pending) < QUORUM) {
      return false;
    }
    byteCount -= pending.frame.payload().length;
    if (pending.route == null) {
      unsentFrames.remove(pending);
    } else if (pending.sendCount == 1) {
      pending.route.link().recordDelivery();
      SentFrame sent =
          new SentFrame(
              pending.route.link(),
              pending.sentAtNanos,
              clock.getMonotonicNanos(),
              pending.epoch,
              pending.frame.set(),
              pending.frame.index());
      thirdCopyTrackers.forEach(tracker -> tracker.addReplicatedFrame(sent));
      if (pending.sentAtNanos - deliveredSendTimeNanos > 0) {
        deliveredSendTimeNanos = pending.sentAtNanos;
      }
    }
    return true;
  }

  /**
   * Attributes the delay of {@code pending} to its node, and requeues it if it is probably lost.
   */
  private void checkFrame(PendingFrame pending, Route route, boolean hasLowLatencyQuorum) {
    StandbyLink link = route.link();
    // Like a stored frame, an unwitnessed manifest waits only for the node's peers.
    boolean stored = pending.isStoredBy(link) || pending.isUnwitnessedAt(link);
    long reorderingNanos = deliveredSendTimeNanos - pending.sentAtNanos;
    if (stored) {
      link.recordForwardingDelay(pending.singleCopyNanos);
      reorderingNanos = Math.min(reorderingNanos, pending.singleCopyNanos);
    } else {
      // The frame may still be in its connection's queue.
      reorderingNanos -= 2 * route.dialer().getRoundTripNanos();
    }
    boolean forwardingStalled =
        stored
            && reorderingNanos > 0
            && !group.hasUnresponsiveNode()
            && isStalled(
                pending,
                link,
                hasLowLatencyQuorum ? FORWARDING_MARGIN_NANOS : READ_IDLE_TIMEOUT_NANOS);
    link.recordDelay(reorderingNanos);
    if (forwardingStalled) {
      link.recordFailure();
    }
    // Without hasLowLatencyQuorum, a stored frame is probably in a long queue, and peers can repair
    // it.
    boolean hasBetterRoute = hasLowLatencyQuorum || !stored;
    int backoffShift = hasBetterRoute ? pending.backoffCount : pending.backoffCount + 1;
    long timeoutNanos = LOSS_TIMEOUT_NANOS << Math.min(backoffShift, MAX_BACKOFF_SHIFT);
    boolean timedOut =
        link.isUnresponsiveFor(READ_IDLE_TIMEOUT_NANOS)
            || reorderingNanos > timeoutNanos
            || isStalled(pending, link, timeoutNanos);
    boolean nodeFailed = ReplicaGroup.isUnresponsive(link) || forwardingStalled;
    boolean exceedsMaxReordering =
        !stored && deliveredSendTimeNanos - pending.sentAtNanos > MAX_REORDERING_NANOS;
    boolean reordered =
        (reorderingNanos > REORDERING_MARGIN_NANOS || exceedsMaxReordering) && hasBetterRoute;
    if (timedOut) {
      requeueFrame(pending);
    } else if (!progress.hasLongBacklog
        && (nodeFailed ? budgetBytes > 0 : reordered && budgetBytes > RESERVED_BUDGET_BYTES)) {
      budgetBytes -= pending.frame.payload().length;
      requeueFrame(pending);
    }
    if (pending.route == null && !ReplicaGroup.isUnresponsive(link)) {
      pending.backoffCount++;
    }
  }

  private static boolean isStalled(PendingFrame pending, StandbyLink link, long nanos) {
    return pending.singleCopyNanos > nanos && !link.hasDeliveredWithin(nanos);
  }

  /** Returns whether a frame that one node cannot forward would soon reach the other two. */
  private boolean hasLowLatencyQuorum() {
    return !group.hasUnresponsiveNode()
        && clock.getMonotonicNanos() - deliveredSendTimeNanos
            < group.findRoundTripNanos() + LOW_LATENCY_MARGIN_NANOS;
  }

  private void requeueFrame(PendingFrame pending) {
    pending.route = null;
    unsentFrames.addLast(pending);
  }

  private int countCopies(PendingFrame pending) {
    return group.countCopies(pending.epoch, pending.frame.set(), pending.frame.index());
  }
}
