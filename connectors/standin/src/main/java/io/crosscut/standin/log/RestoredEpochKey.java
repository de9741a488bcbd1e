package io.crosscut.standin.log;

import io.crosscut.connector.source.EpochKey;
import io.crosscut.platform.Disk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/**
 * The key with which restored services refuse forged tokens before they have a backup. Its first
 * leader takes that key from their agents.
 */
public final class RestoredEpochKey {
  private RestoredEpochKey() {}

  /** Gives the same enforced {@code key} to services of a timeline, of which none has run. */
  public static void writeKey(Disk disk, List<Path> dataDirectories, EpochKey key)
      throws IOException {
    for (Path directory : dataDirectories) {
      EpochKeyStore.getFile(disk, directory).writeValue(key);
    }
  }
}
