package io.crosscut.standin;

import io.crosscut.connector.source.Marker;
import io.crosscut.platform.Disk;
import io.crosscut.platform.Futures;
import io.crosscut.platform.UsageException;
import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.platform.storage.DataDirectory;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.NodeConfig.AgentConfig;
import io.crosscut.protocol.epoch.EpochFeed;
import io.crosscut.protocol.marker.MarkerJournal;
import io.crosscut.standin.log.CommitLog;
import io.crosscut.standin.log.DirectoryOrigin;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a locked data directory from being served on a timeline to which it does not belong, in the
 * cases that its identity does not decide: it is empty, or its identity has no timeline.
 */
final class TimelineGuard {
  private static final Logger LOGGER = LoggerFactory.getLogger(TimelineGuard.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  private final Disk disk;
  private final Path directory;
  private final DataDirectory.Identity identity;
  private final Optional<AgentConfig> agent;
  private boolean isBound;

  TimelineGuard(ClusterConfig config, StandinConfig standin, Disk disk) throws IOException {
    this.disk = disk;
    directory = standin.dataDirectory();
    identity = standin.getIdentity(config);
    agent = config.findAgentOf(standin.name());
    isBound = DataDirectory.hasTimeline(disk, directory);
  }

  /**
   * For the agent: throws if {@code directory} is bound to another timeline than {@code timeline}.
   */
  static void requireTimeline(Disk disk, Path directory, int timeline) throws IOException {
    Optional<DataDirectory.Identity> owner;
    try {
      owner = DataDirectory.readIdentity(disk, directory);
    } catch (CorruptDataException _) {
      // The service has checked the files at its start.
      return;
    }
    if (owner.isPresent() && !owner.get().isCompatibleWith(owner.get().withTimeline(timeline))) {
      throw new IOException(DataDirectory.describeOtherTimeline(directory, owner.get(), timeline));
    }
  }

  /**
   * Throws a {@link UsageException} if {@code layout} is empty after a promotion, and no agent can
   * tell whether that is a loss.
   */
  static void checkEmptyDirectory(
      ClusterConfig config, StandinConfig standin, DirectoryLayout layout) {
    if (config.getTimeline() > 1
        && config.findAgentOf(standin.name()).isEmpty()
        && layout.streams().isEmpty()) {
      throw new UsageException(
          ("data_directory %s has no data, but timeline %d starts with a promotion; give '%s' its"
                  + " promoted directory, or an [[agent]] if it is a new source")
              .formatted(standin.dataDirectory(), config.getTimeline(), standin.name()));
    }
  }

  /** Blocks while the directory may be that of an ended timeline, and its agent can decide that. */
  void awaitEvidence(CommitLog log) throws IOException {
    if (isBound || agent.isEmpty()) {
      return;
    }
    if (hasMarkerOfAgent(agent.get().dataDirectory())) {
      bindTimeline();
    } else if (identity.timeline() > 1
        && !DirectoryOrigin.isRestoredWithoutMarkers(disk, directory)) {
      LOGGER.warn(
          "nothing proves that data_directory {} belongs to timeline {}; {} serves once its agent"
              + " has compared it with the backup",
          directory,
          identity.timeline(),
          identity.name());
      while (!isBound) {
        Futures.sleepFor(POLL_INTERVAL);
        pollConfirmation(log);
      }
    }
  }

  /** Binds the directory to the timeline if an agent of that timeline has confirmed {@code log}. */
  void pollConfirmation(CommitLog log) throws IOException {
    if (!isBound && log.isConfirmedOn(identity.timeline())) {
      bindTimeline();
    }
  }

  private void bindTimeline() throws IOException {
    DataDirectory.writeIdentity(disk, directory, identity);
    isBound = true;
  }

  /**
   * Returns whether {@code agentDirectory} is of this timeline, and its last marker of this log.
   */
  private boolean hasMarkerOfAgent(Path agentDirectory) throws IOException {
    AtomicReference<Marker> lastMarker = new AtomicReference<>();
    try {
      if (EpochFeed.readStoredTopology(disk, agentDirectory)
          .filter(topology -> topology.timeline() == identity.timeline())
          .isPresent()) {
        MarkerJournal.scanEntries(disk, agentDirectory, entry -> lastMarker.set(entry.marker()));
      }
    } catch (IOException | UncheckedIOException e) {
      LOGGER.warn("{} cannot read its agent's data_directory: {}", identity.name(), e.getMessage());
    }
    Marker marker = lastMarker.get();
    return marker != null && DirectoryOrigin.hasMarker(disk, directory, marker);
  }
}
