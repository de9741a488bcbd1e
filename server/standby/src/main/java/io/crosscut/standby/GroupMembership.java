package io.crosscut.standby;

import io.crosscut.platform.Disk;
import io.crosscut.platform.UsageException;
import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.platform.storage.AtomicFiles;
import io.crosscut.platform.storage.FileFormat;
import io.crosscut.protocol.config.NodeConfig.StandbyConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ties a standby's data directory to one replica group, because a node deletes what its group does
 * not store.
 */
final class GroupMembership {
  private static final Logger LOGGER = LoggerFactory.getLogger(GroupMembership.class);
  private static final FileFormat FORMAT = new FileFormat("XGRP", 2, 1);

  private record StoredGroup(int group) {}

  private GroupMembership() {}

  /** Records the group of {@code node} in its locked directory, or refuses a different one. */
  static void claimGroup(Disk disk, StandbyConfig node) throws IOException {
    Path file = node.dataDirectory().resolve("group");
    Optional<Integer> stored = Optional.empty();
    try {
      stored = AtomicFiles.readValue(disk, file, FORMAT, StoredGroup.class).map(StoredGroup::group);
    } catch (CorruptDataException e) {
      LOGGER.error("{}; writing it again from the configuration", e.getMessage());
    }
    if (stored.isEmpty()) {
      AtomicFiles.writeValue(disk, file, FORMAT, new StoredGroup(node.getGroup()));
    } else if (stored.get() != node.getGroup()) {
      throw new UsageException(
          "data_directory %s contains the data of group %d; set the group of '%s' back from %d to it"
              .formatted(node.dataDirectory(), stored.get(), node.name(), node.getGroup()));
    }
  }
}
