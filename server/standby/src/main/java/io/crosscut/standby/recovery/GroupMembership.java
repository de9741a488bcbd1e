package io.crosscut.standby.recovery;

import io.crosscut.platform.Disk;
import io.crosscut.platform.UsageException;
import io.crosscut.platform.storage.FileFormat;
import io.crosscut.platform.storage.MirroredFile;
import io.crosscut.protocol.config.NodeConfig.StandbyConfig;
import java.io.IOException;

/**
 * Ties a standby's data directory to one replica group, because a node deletes what its group does
 * not store.
 */
public final class GroupMembership {
  private static final FileFormat FORMAT = new FileFormat("XGRP", 2, 1);

  private record StoredGroup(int group) {}

  private GroupMembership() {}

  /** Records the group of {@code node} in its locked directory, or refuses a different one. */
  public static void claimGroup(Disk disk, StandbyConfig node) throws IOException {
    MirroredFile<StoredGroup> file =
        new MirroredFile<>(disk, node.dataDirectory().resolve("group"), FORMAT, StoredGroup.class);
    StoredGroup configured = new StoredGroup(node.getGroup());
    StoredGroup stored = file.readValueOrConfirmedReplacement(configured).orElse(configured);
    if (!stored.equals(configured)) {
      throw new UsageException(
          "data_directory %s contains the data of group %d; set the group of '%s' back from %d to it"
              .formatted(node.dataDirectory(), stored.group(), node.name(), node.getGroup()));
    }
    file.repairFiles(configured);
  }
}
