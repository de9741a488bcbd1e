package io.crosscut.agent.shipping;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.crosscut.agent.source.SourceContext;
import org.jspecify.annotations.Nullable;

/** Drives one session at a time through a send window to the standbys. */
public final class FrameSender {
  public static final long INTERVAL_NANOS = MILLISECONDS.toNanos(20);

  private static final long SATURATION_NANOS = MILLISECONDS.toNanos(400);
  private static final long MAX_QUEUEING_NANOS = MILLISECONDS.toNanos(500);

  private final ReplicaGroup group;
  private final SendWindow window;
  private final BackgroundLimit backgroundLimit = new BackgroundLimit();

  /** Detects a queue on the link alone; {@link #backgroundLimit} also counts that of forwarding. */
  private final BackgroundLimit linkQueueDetector = new BackgroundLimit();

  private final ClusterProgress progress;
  private @Nullable ShippingSession session;
  private long queueingNanos;

  public FrameSender(SourceContext context, ReplicaGroup group) {
    this.group = group;
    progress = context.progress();
    window = new SendWindow(context.platform().clock(), group, progress);
  }

  public SendWindow getWindow() {
    return window;
  }

  /** Returns the window's size for traffic that no cut is waiting for. */
  long getBackgroundLimitBytes() {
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
    window.releaseReplicatedFrames();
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
    group.updateUnresponsiveTimes(INTERVAL_NANOS);
    backgroundLimit.updateLimit(
        INTERVAL_NANOS, group.findLoadedRoundTripNanos(), window.getByteCount());
    linkQueueDetector.updateLimit(INTERVAL_NANOS, group.findRoundTripNanos(), 0);
    group.updateLinkLoad(INTERVAL_NANOS, linkQueueDetector.isQueueing(), progress.hasLongBacklog);
    group.getLinks().forEach(StandbyLink::refreshRoundTrip);
    boolean queueing = backgroundLimit.isQueueing() || !window.hasCapacity(SendWindow.MAX_BYTES);
    long stepNanos = session != null && session.isReading() ? -INTERVAL_NANOS : INTERVAL_NANOS;
    queueingNanos =
        queueing && group.hasUncongestedQuorum()
            ? Math.clamp(queueingNanos + stepNanos, 0, MAX_QUEUEING_NANOS)
            : 0;
    window.requeueLostFrames(INTERVAL_NANOS);
    sendFrames();
  }
}
