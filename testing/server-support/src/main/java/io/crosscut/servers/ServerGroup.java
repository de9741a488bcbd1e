package io.crosscut.servers;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;

/** The servers of one service, which a test can fail one by one. Indexes count from 0. */
public interface ServerGroup {
  int getServerCount();

  Path getDataDirectory(int index);

  /** Returns the newest run of a server, even if it has ended. */
  ServerProcess getProcess(int index);

  /** Kills a server. Nothing uses its data directory until {@link #startServer}. */
  default void killServer(int index) throws IOException {
    getProcess(index).kill();
  }

  /**
   * Starts a killed server, whose data directory can be missing or old. It may return before the
   * server has caught up.
   */
  void startServer(int index) throws IOException;

  /**
   * Copies the data of the running servers to the new {@code directory}, as a crash could leave it.
   */
  default void saveImages(Path directory) throws IOException {
    for (int index = 0; index < getServerCount(); index++) {
      LiveDirectories.copyDirectory(
          getDataDirectory(index), directory.resolve(Integer.toString(index)));
    }
  }

  /**
   * Creates the missing data directory of a killed server from the result of {@link #saveImages}.
   */
  default void restoreImage(int index, Path directory) throws IOException {
    LiveDirectories.copyDirectory(
        directory.resolve(Integer.toString(index)), getDataDirectory(index));
  }

  /** Describes why a server that was not killed does not run. */
  default Optional<String> findFailure(int index) {
    return getProcess(index).findCrash();
  }
}
