package io.crosscut.standin;

import io.crosscut.platform.Clock;
import io.crosscut.platform.Disk;
import io.crosscut.platform.storage.DamagedLogException;
import io.crosscut.platform.storage.DataDirectory;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.standin.log.CommitLog;
import io.crosscut.standin.log.ControlBlockDirectory;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts a server unless its log has lost acknowledged writes. An operator accepts such a loss by
 * naming its position, so an option that is left in place accepts no later loss.
 */
public final class DamagedLogStart {
  public static final String OPTION = "--discard-log-from";

  private static final Logger LOGGER = LoggerFactory.getLogger(DamagedLogStart.class);

  private DamagedLogStart() {}

  /** Acts like {@link StandinServer#start}, but discards damage at {@code acceptedPosition}. */
  public static StandinServer startServer(
      ClusterConfig config,
      String name,
      Clock clock,
      Disk disk,
      ControlBlockDirectory controlBlocks,
      @Nullable Long acceptedPosition)
      throws IOException {
    try {
      return StandinServer.start(config, name, clock, disk, controlBlocks);
    } catch (DamagedLogException damage) {
      long position = damage.getPosition();
      if (acceptedPosition == null || acceptedPosition != position) {
        throw new IOException(
            ("%s, so '%s' has lost acknowledged writes. Fail over with 'crosscut promote', or"
                    + " copy its data_directory and start it with '%s %d' to discard every write"
                    + " from there on")
                .formatted(damage.getMessage(), name, OPTION, position),
            damage);
      }
      Path directory = config.getSource(name, StandinConfig.class).dataDirectory();
      try (Closeable _ =
          DataDirectory.lock(
              disk, directory, config.getIdentity(config.getSource(name, StandinConfig.class)))) {
        CommitLog.discardLog(disk, directory, position);
      }
      LOGGER.error(
          "'{}' has discarded its log from position {}; run 'crosscut reseed' for it",
          name,
          position);
      return StandinServer.start(config, name, clock, disk, controlBlocks);
    }
  }
}
