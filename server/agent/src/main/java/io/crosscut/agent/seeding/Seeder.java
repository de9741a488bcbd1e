package io.crosscut.agent.seeding;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.crosscut.agent.shipping.FrameSender;
import io.crosscut.agent.shipping.ReplicaGroup;
import io.crosscut.agent.shipping.SendWindow;
import io.crosscut.agent.shipping.ShippingSession;
import io.crosscut.agent.shipping.StandbyLink;
import io.crosscut.agent.source.SourceAccess;
import io.crosscut.agent.source.SourceContext;
import io.crosscut.connector.source.SourceSnapshot;
import io.crosscut.protocol.frame.Frames;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.message.ShippingProtocol.SeedProgress;
import io.crosscut.protocol.message.ShippingProtocol.SubscribeBase;
import io.crosscut.protocol.session.Dialer;

/**
 * Ships a snapshot as the base of a generation. It has connections of its own and uses the link's
 * spare capacity, so that the deltas keep flowing and the source keeps no backlog.
 */
public final class Seeder implements StandbyLink.Listener {
  /** The share that seeding keeps on a full link. */
  private static final long MIN_WINDOW_BYTES = Frames.TARGET_BYTES;

  /** The agent's heap also contains the window of the deltas. */
  private static final long MAX_WINDOW_BYTES = SendWindow.MAX_BYTES / 2;

  /**
   * No cut is saved before the base is, so this queue delays none. It exceeds the jitter of busy
   * hosts. See journal/seeding-speed.md.
   */
  private static final long MAX_QUEUEING_NANOS = MILLISECONDS.toNanos(80);

  private final SourceAccess access;
  private final SequenceId base;
  private final SourceSnapshot snapshot;
  private final long estimatedBytes;
  private final SnapshotReader reader;
  private final ReplicaGroup group;
  private final FrameSender sender;
  private final ShippingSession session;
  private boolean hasFailedSnapshot;

  /**
   * Takes over {@code group}, and calls {@code failureListener} if the snapshot becomes unreadable.
   */
  public Seeder(
      SourceContext context,
      SequenceId base,
      OpenSnapshot opened,
      ReplicaGroup group,
      Runnable failureListener) {
    access = context.access();
    this.base = base;
    snapshot = opened.snapshot();
    estimatedBytes = opened.estimatedBytes();

    this.group = group;
    sender = new FrameSender(context, group, MAX_QUEUEING_NANOS);
    reader = new SnapshotReader(access.getSnapshotThreads(), base, opened, sender::pollSource);
    group.getLinks().forEach(link -> link.setListener(this));
    session =
        new ShippingSession(
            context,
            base,
            reader::takeBatch,
            snapshot.openBlobSpool(),
            sender.getWindow(),
            this::getWindowLimit,
            1,
            () -> {
              // Another snapshot would have the same damage.
              if (access.getDamage().isEmpty()) {
                failureListener.run();
              }
            },
            () -> hasFailedSnapshot = true);
    sender.startSession(session);
    reader.readAhead();
  }

  public SeedProgress getProgress() {
    return new SeedProgress(
        session.getContentBytes(), Math.max(session.getContentBytes(), estimatedBytes));
  }

  /**
   * Returns whether every frame has reached two standbys, or the snapshot has failed. The missing
   * base then causes another seeding.
   */
  public boolean isFinished() {
    return hasFailedSnapshot
        || (sender.getSendingEpoch() > reader.getPartCount()
            && sender.getWindow().getByteCount() == 0
            && session.getDamagedBlobs().isEmpty());
  }

  /** Call this every {@link FrameSender#INTERVAL_NANOS}. */
  public void runTimers() {
    group.getLinks().stream()
        .filter(link -> link.getAcknowledgement().isEmpty())
        .forEach(link -> link.sendControlMessage(new SubscribeBase(base)));
    sender.runTimers();
    reader.readAhead();
  }

  public void close() {
    sender.closeSession();
    group.close();
    reader.stopReading(() -> OpenSnapshot.closeSnapshot(access, snapshot));
  }

  @Override
  public void onInventory(StandbyLink link, boolean first) {
    sender.handleAcknowledgement();
    reader.readAhead();
  }

  @Override
  public void onDataConnectionLost(Dialer dialer) {
    sender.getWindow().requeueFrames(dialer);
  }

  /** Part 0 stands for uploads, which belong to the deltas. */
  private long getWindowLimit(long part) {
    return part == 0
        ? 0
        : Math.min(
            sender.getForegroundLimitBytes(),
            Math.clamp(sender.getBackgroundLimitBytes(), MIN_WINDOW_BYTES, MAX_WINDOW_BYTES));
  }
}
