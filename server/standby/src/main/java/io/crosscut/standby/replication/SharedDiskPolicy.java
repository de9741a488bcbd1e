package io.crosscut.standby.replication;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.platform.Clock;
import io.crosscut.platform.Disk;
import io.crosscut.platform.Platform;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.NodeConfig.StandbyConfig;
import io.crosscut.standby.ingest.StoreWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Postpones the third copy while all nodes of a group write to one device that cannot sustain three
 * copies. The node with the greatest name then stores no deltas, and repairs them later. On
 * separate devices that would not help the other two, so none pauses. Measurements:
 * journal/slow-disk.md.
 */
public final class SharedDiskPolicy {
  private static final Logger LOGGER = LoggerFactory.getLogger(SharedDiskPolicy.class);

  /** A fast device also has a backlog for a moment, when many frames arrive together. */
  private static final long MIN_WRITE_DELAY_NANOS = MILLISECONDS.toNanos(60);

  /** A pause lasts this long after the peers' last report of saturation. */
  private static final long PAUSE_NANOS = SECONDS.toNanos(2);

  /** A pause ends if a peer saves the next cut this late, because that cut may need this node. */
  private static final long MAX_CUT_DELAY_NANOS = MILLISECONDS.toNanos(400);

  /** A node that falls behind the expiry floor needs a whole base, which adds to the load. */
  private static final Duration MIN_RETENTION = Duration.ofMinutes(1);

  private static final long MAX_SOURCE_LAG_EPOCHS = 1;

  private final Clock clock;
  private final Disk disk;
  private final StoreWriter writer;
  private final Collection<Peer> peers;
  private final Path ownDirectory;
  private final List<Path> peerDirectories;
  private final boolean mayPause;
  private final long cutTimeoutNanos;
  private long pauseEndNanos;
  private long pausedAtNanos;
  private long savedEpoch;
  private long savedAtNanos;
  private boolean hasWarned;

  public SharedDiskPolicy(
      Platform platform,
      ClusterConfig config,
      StandbyConfig self,
      StoreWriter writer,
      Collection<Peer> peers) {
    clock = platform.clock();
    disk = platform.disk();
    this.writer = writer;
    this.peers = peers;
    ownDirectory = self.dataDirectory();
    peerDirectories = config.listPeers(self).stream().map(StandbyConfig::dataDirectory).toList();
    mayPause =
        config.getRetention().compareTo(MIN_RETENTION) >= 0
            && config.listPeers(self).stream()
                .allMatch(peer -> peer.name().compareTo(self.name()) < 0);
    cutTimeoutNanos = config.getEpochInterval().toNanos() + MAX_CUT_DELAY_NANOS;
    pauseEndNanos = clock.getMonotonicNanos();
    pausedAtNanos = pauseEndNanos - PAUSE_NANOS;
  }

  /** Returns whether this node's writes queue for a device that both peers also use. */
  public boolean isSaturated() {
    return writer.hasDeltaBacklog()
        && writer.getWriteDelayNanos() >= MIN_WRITE_DELAY_NANOS
        // An equal path is on another host.
        && !peerDirectories.contains(ownDirectory)
        && peerDirectories.stream().allMatch(path -> disk.isSameDevice(ownDirectory, path));
  }

  /** Starts or ends the pause. Call it at least every {@link Peer#STATE_INTERVAL_NANOS}. */
  public void updatePause() {
    long nowNanos = clock.getMonotonicNanos();
    long epoch = peers.stream().mapToLong(Peer::getSavedEpoch).min().orElse(0);
    if (epoch != savedEpoch) {
      savedEpoch = epoch;
      savedAtNanos = nowNanos;
    }
    if (!mayPause || !arePeersSavingCuts(nowNanos)) {
      pauseEndNanos = nowNanos;
    } else if (peers.stream().allMatch(Peer::isSharedDiskSaturated)) {
      pauseEndNanos = nowNanos + PAUSE_NANOS;
      warnOnce();
    }
    boolean isPaused = pauseEndNanos - nowNanos > 0;
    pausedAtNanos = isPaused ? nowNanos : pausedAtNanos;
    writer.setDeltasPaused(isPaused);
  }

  /**
   * Returns whether the repair after a recent pause should omit {@code peer}. If its writes hang,
   * it answers no request, and the next cut would wait for that request's timeout.
   */
  public boolean isLaggingSource(Peer peer) {
    return clock.getMonotonicNanos() - pausedAtNanos < PAUSE_NANOS
        && peers.stream()
            .anyMatch(
                other -> other.findNewestEpoch() - peer.findNewestEpoch() > MAX_SOURCE_LAG_EPOCHS);
  }

  private boolean arePeersSavingCuts(long nowNanos) {
    return savedEpoch > 0
        && nowNanos - savedAtNanos < cutTimeoutNanos
        && peers.stream().noneMatch(peer -> peer.hasFailed() || peer.isCatchingUp());
  }

  private void warnOnce() {
    if (!hasWarned) {
      hasWarned = true;
      LOGGER.warn(
          "all three standbys write to the device of {}, which is too slow for three copies; this"
              + " node postpones its copy whenever the other two fall behind. Give each standby a"
              + " device of its own",
          ownDirectory);
    }
  }
}
