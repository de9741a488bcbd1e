package io.crosscut.standin;

import io.crosscut.connector.source.Marker;
import io.crosscut.platform.Disk;
import io.crosscut.platform.Futures;
import io.crosscut.platform.UsageException;
import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.platform.storage.DataDirectory;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.ConfigFiles;
import io.crosscut.protocol.config.NodeConfig.AgentConfig;
import io.crosscut.protocol.epoch.EpochFeed;
import io.crosscut.protocol.marker.MarkerJournal;
import io.crosscut.protocol.topology.Topology;
import io.crosscut.standin.log.CommitLog;
import io.crosscut.standin.log.DirectoryOrigin;
import io.crosscut.standin.store.RestoredStore;
import io.crosscut.standin.store.StateStore;
import java.io.Closeable;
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
public final class TimelineGuard {
  private static final Logger LOGGER = LoggerFactory.getLogger(TimelineGuard.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  private final Disk disk;
  private final Path directory;

  /** The file that {@code promote} writes beside {@link #directory}. */
  private final Path outputConfigFile;

  private final DataDirectory.Identity identity;
  private final Optional<AgentConfig> agent;
  private final boolean hasRestoreId;
  private boolean isBound;

  TimelineGuard(ClusterConfig config, StandinConfig standin, Disk disk) throws IOException {
    this.disk = disk;
    directory = standin.dataDirectory();
    outputConfigFile = directory.resolveSibling(ConfigFiles.FILE_NAME);
    identity = standin.getIdentity(config);
    agent = config.findAgentOf(standin.name());
    hasRestoreId = standin.restoreId() != null;
    isBound = DataDirectory.hasTimeline(disk, directory);
  }

  /**
   * Binds the directory of a stopped stand-in to the configured timeline, on an operator's word.
   *
   * @throws UsageException if it is no restored directory of that stand-in, or of another timeline
   */
  public static void adoptDirectory(ClusterConfig config, StandinConfig standin, Disk disk)
      throws IOException {
    Path directory = standin.dataDirectory();
    if (!DirectoryOrigin.isRestored(disk, directory)) {
      throw new UsageException(
          "data_directory %s is not the output of a promotion; give '%s' its promoted directory"
              .formatted(directory, standin.name()));
    }
    try (Closeable _ = DataDirectory.lock(disk, directory, standin.getIdentity(config))) {
      DataDirectory.writeIdentity(disk, directory, standin.getIdentity(config));
    }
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

  /**
   * Throws a {@link UsageException} if a promoted directory has neither a timeline, a {@code
   * restore_id} nor a marker that its agent can compare with the backup. Its location and its cut
   * prove nothing, because two promotions can have one cut. Call it before publishing the log,
   * which an agent reads without the server.
   */
  void checkOutputTimeline(StateStore store) throws IOException {
    if (isBound
        || hasRestoreId
        || identity.timeline() == 1
        || !DirectoryOrigin.isRestored(disk, directory)
        || DirectoryOrigin.readPlacedEpoch(disk, directory) > 0
        || (agent.isPresent() && hasMarkerOfAgent(agent.get().dataDirectory()))) {
      return;
    }
    throw new UsageException(
        ("data_directory %s%s cannot prove that it is the output of the promotion to timeline %d;"
                + " give '%s' that output or, if this is it, run 'crosscut adopt --source %4$s'")
            .formatted(
                directory,
                findCutTimeline(store)
                    .map(timeline -> ", which has a cut of timeline " + timeline + ",")
                    .orElse(""),
                identity.timeline(),
                identity.name()));
  }

  /** Blocks while the directory may be that of an ended timeline, and its agent can decide that. */
  void awaitEvidence(CommitLog log, StateStore store) throws IOException {
    if (isBound || agent.isEmpty()) {
      return;
    }
    Path agentDirectory = agent.get().dataDirectory();
    if (hasMarkerOfAgent(agentDirectory)) {
      bindTimeline();
    } else if (identity.timeline() > 1 && !isPromotionOutput(agentDirectory, store)) {
      LOGGER.warn(
          "nothing proves that data_directory {} belongs to timeline {}; {} serves once its agent"
              + " has compared it with the backup",
          directory,
          identity.timeline(),
          identity.name());
      // An agent of protocol version 3 confirms no timeline.
      while (!log.isConfirmedOn(identity.timeline()) && !hasMarkerOfAgent(agentDirectory)) {
        Futures.sleepFor(POLL_INTERVAL);
      }
      bindTimeline();
    }
  }

  /**
   * Returns whether the local files indicate that this timeline's promotion wrote the directory.
   * One of them is editable, so this does not bind it, and the agent still checks its markers.
   */
  private boolean isPromotionOutput(Path agentDirectory, StateStore store) throws IOException {
    long placedEpoch = DirectoryOrigin.readPlacedEpoch(disk, directory);
    return DirectoryOrigin.isRestored(disk, directory)
        && (placedEpoch == 0
            || ((readOutputTimeline().equals(Optional.of(identity.timeline()))
                    || findCutTimeline(store).equals(Optional.of(identity.timeline() - 1)))
                && !contradictsAgentTopology(agentDirectory, placedEpoch)));
  }

  private static Optional<Integer> findCutTimeline(StateStore store) throws IOException {
    return RestoredStore.findRestoredCut(store).map(progress -> progress.sequence().timeline());
  }

  /** Returns empty unless {@link #outputConfigFile} is a valid configuration of this cluster. */
  private Optional<Integer> readOutputTimeline() {
    try {
      return Optional.of(ConfigFiles.read(outputConfigFile))
          .filter(config -> config.clusterId().equals(identity.clusterId()))
          .map(ClusterConfig::getTimeline);
    } catch (UsageException _) {
      return Optional.empty();
    }
  }

  private boolean contradictsAgentTopology(Path agentDirectory, long placedEpoch) {
    return readAgentTopology(agentDirectory)
        .filter(
            topology ->
                topology.timeline() != identity.timeline()
                    || topology
                        .findSource(identity.timeline(), identity.name())
                        .filter(source -> source.getFirstEpoch() <= placedEpoch)
                        .isEmpty())
        .isPresent();
  }

  private Optional<Topology> readAgentTopology(Path agentDirectory) {
    try {
      return EpochFeed.readStoredTopology(disk, agentDirectory);
    } catch (IOException | UncheckedIOException e) {
      LOGGER.debug("{} cannot read its agent's topology: {}", identity.name(), e.getMessage());
      return Optional.empty();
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
      if (readAgentTopology(agentDirectory)
          .filter(topology -> topology.timeline() == identity.timeline())
          .isPresent()) {
        MarkerJournal.scanEntries(disk, agentDirectory, entry -> lastMarker.set(entry.marker()));
      }
    } catch (IOException | UncheckedIOException e) {
      LOGGER.debug("{} cannot read its agent's journal: {}", identity.name(), e.getMessage());
    }
    Marker marker = lastMarker.get();
    return marker != null && DirectoryOrigin.hasMarker(disk, directory, marker);
  }
}
