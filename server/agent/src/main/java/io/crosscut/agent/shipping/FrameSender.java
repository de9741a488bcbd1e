package io.crosscut.agent.shipping;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.crosscut.agent.source.SourceContext;
import io.crosscut.protocol.message.ShippingProtocol.Acknowledgement;
import org.jspecify.annotations.Nullable;

/** Drives one session at a time through a send window to the standbys. */
public final class FrameSender {
  public static final long INTERVAL_NANOS = MILLISECONDS.toNanos(20);

  private static final long SATURATION_NANOS = MILLISECONDS.toNanos(400);

  /**
   * Exceeds the round trip, so that the nodes still have frames to forward when the window grows.
   */
  private static final long FORWARDING_TOLERANCE_NANOS = MILLISECONDS.toNanos(400);

  private final ReplicaGroup group;
  private final SendWindow window;
  private final WindowLimit foregroundLimit =
      new WindowLimit(FORWARDING_TOLERANCE_NANOS, SendWindow.MAX_BYTES);
  private final WindowLimit backgroundLimit;
  private final ClusterProgress progress;
  private @Nullable ShippingSession session;
  private long queueingNanos;

  /** Traffic that no cut is waiting for yields to a queue of {@code backgroundToleranceNanos}. */
  public FrameSender(SourceContext context, ReplicaGroup group, long backgroundToleranceNanos) {
    backgroundLimit = new WindowLimit(backgroundToleranceNanos, 0);
    this.group = group;
    progress = context.progress();
    window = new SendWindow(context.platform().clock(), group, progress);
  }

  public SendWindow getWindow() {
    return window;
  }

  /**
   * Returns the window's size for the oldest epochs, which no other traffic may exceed: what two
   * standbys grant, and can forward.
   */
  public long getForegroundLimitBytes() {
    return group.hasUncongestedQuorum()
        ? Math.min(
            group.findQuorumValue(Acknowledgement::windowBytes).orElse(0),
            Math.max(1, foregroundLimit.getLimitBytes()))
        : 0;
  }

  /** Returns the window's size for traffic that no cut is waiting for. */
  public long getBackgroundLimitBytes() {
    return backgroundLimit.getLimitBytes();
  }

  /** Returns the oldest delta that is not completely sent, or 0 while there is no session. */
  public long getSendingEpoch() {
    return session == null ? 0 : session.getSendingEpoch();
  }

  /**
   * A host that is short of CPU has long round trips too, so time spent reading counts against
   * this.
   */
  boolean isLinkSaturated() {
    return queueingNanos >= SATURATION_NANOS;
  }

  /** Returns whether delta {@code epoch} has a frame in flight, or a blob that is damaged. */
  boolean isPending(long epoch) {
    return window.containsEpoch(epoch)
        || (session != null && session.getDamagedBlobs().containsEpoch(epoch));
  }

  public void startSession(ShippingSession started) {
    session = started;
    pollSource();
  }

  public void closeSession() {
    if (session != null) {
      session.close();
      session = null;
    }
    window.clear();
  }

  public void pollSource() {
    if (session != null) {
      session.pollSource();
    }
  }

  public void handleAcknowledgement() {
    window.checkFrames();
    sendFrames();
  }

  private void sendFrames() {
    window.sendFrames();
    if (session != null) {
      session.fillWindow();
    }
  }

  /** Call this every {@link #INTERVAL_NANOS}. */
  public void runTimers() {
    group.runTimers(INTERVAL_NANOS);
    long delayNanos = group.findQueueingNanos();
    foregroundLimit.updateLimit(
        INTERVAL_NANOS, group.findForwardingQueueingNanos(), window.getByteCount());
    if (group.findRoundTripNanos() > 0) {
      backgroundLimit.updateLimit(INTERVAL_NANOS, delayNanos, window.getByteCount());
    }
    boolean queueing =
        delayNanos > WindowLimit.EMPTY_QUEUE_NANOS || !window.hasCapacity(SendWindow.MAX_BYTES);
    long stepNanos = session != null && session.isReading() ? -INTERVAL_NANOS : INTERVAL_NANOS;
    queueingNanos =
        queueing && group.hasUncongestedQuorum()
            ? Math.clamp(queueingNanos + stepNanos, 0, SATURATION_NANOS * 5 / 4)
            : 0;
    window.advanceLossTimeouts(INTERVAL_NANOS);
    sendFrames();
  }
}
