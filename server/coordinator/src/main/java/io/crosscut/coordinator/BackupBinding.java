package io.crosscut.coordinator;

import io.crosscut.platform.Disk;
import io.crosscut.platform.storage.AtomicFiles;
import io.crosscut.platform.storage.FileFormat;
import io.crosscut.protocol.message.EpochProtocol.StandbyBeacon;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ties a timeline to one backup id. Its former standbys cannot learn that others have saved later
 * cuts, and would promote an old one. Standbys save no cut without the topology, so those of
 * another backup get it only after an operator has abandoned the former backup.
 */
final class BackupBinding {
  private static final Logger LOGGER = LoggerFactory.getLogger(BackupBinding.class);
  private static final FileFormat FORMAT = new FileFormat("XBND", 1);

  private record BoundBackup(int timeline, long backupId) {}

  private final Disk disk;
  private final Path file;
  private final int timeline;
  private final Set<Long> loggedBackupIds = new HashSet<>();
  private boolean isRefusing;
  private boolean isPersistent = true;

  /** This coordinator has found that the timeline has no former backup, or that it is abandoned. */
  private boolean mayStartBackup;

  private long backupId;

  BackupBinding(Disk disk, Path dataDirectory, int timeline) throws IOException {
    this.disk = disk;
    this.timeline = timeline;
    file = dataDirectory.resolve("backup");
    backupId =
        AtomicFiles.readValueOrReplacement(
                disk, file, FORMAT, BoundBackup.class, new BoundBackup(0, 0))
            .filter(bound -> bound.timeline() == timeline)
            .map(BoundBackup::backupId)
            .orElse(0L);
  }

  /**
   * Returns whether the sender of {@code beacon} may get the topology, and stores its backup id if
   * so.
   *
   * @param hasEarlierEpochs whether an agent had epochs of this timeline when it subscribed; empty
   *     while no agent has stored the topology
   */
  boolean tryAdmitStandby(StandbyBeacon beacon, Supplier<Optional<Boolean>> hasEarlierEpochs) {
    if (backupId == 0 && beacon.topologyTimeline() == 0 && !mayStartBackup) {
      // This directory may have been replaced with the standbys, so only the agents can tell.
      Optional<Boolean> hasFormerBackup = hasEarlierEpochs.get();
      if (hasFormerBackup.isEmpty()) {
        return false;
      }
      if (hasFormerBackup.get() && !disk.exists(getConfirmationFile())) {
        recordRefusal(beacon);
        return false;
      }
      mayStartBackup = true;
      isRefusing = false;
    }
    if (beacon.backupId() == 0) {
      // An empty node is not bound yet, nor is one whose directory an earlier release has written.
      return backupId == 0 || beacon.topologyTimeline() > 0;
    }
    if (beacon.backupId() != backupId) {
      // Another coordinator has admitted a standby that has this timeline's topology.
      if (backupId != 0
          && beacon.topologyTimeline() < timeline
          && !disk.exists(getConfirmationFile())) {
        recordRefusal(beacon);
        return false;
      }
      storeBackupId(beacon.backupId());
    }
    isRefusing = false;
    return true;
  }

  /** Sets whether the binding survives a restart. It need not if its backup can save no cut. */
  void setPersistent(boolean persistent) {
    if (persistent != isPersistent) {
      isPersistent = persistent;
      storeBackupId(backupId);
    }
  }

  /** Returns why the standbys are refused, and the remedy. */
  Optional<String> findObstacle() {
    return !isRefusing
        ? Optional.empty()
        : Optional.of(
            "refuses the standbys, because timeline %d has a backup on others, which could be promoted without the later writes; name those in the [[standby]] tables, or erase their data and create the file %s"
                .formatted(timeline, getConfirmationFile()));
  }

  private void recordRefusal(StandbyBeacon beacon) {
    isRefusing = true;
    if (loggedBackupIds.add(beacon.backupId())) {
      LOGGER.warn("this coordinator {}", findObstacle().orElseThrow());
    }
  }

  private Path getConfirmationFile() {
    return file.resolveSibling("abandon-" + HexFormat.of().toHexDigits(backupId));
  }

  private void storeBackupId(long newBackupId) {
    backupId = newBackupId;
    try {
      AtomicFiles.writeValue(
          disk, file, FORMAT, new BoundBackup(timeline, isPersistent ? backupId : 0));
    } catch (IOException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    }
  }
}
