package io.crosscut.connector.source;

import io.crosscut.platform.Disk;
import java.nio.file.Path;

/** A {@link Source} that caches on the agent's disk what it would otherwise read twice. */
public interface ScratchStorage {
  /**
   * An agent calls this before any other method, and a command never. A spare has the same {@code
   * file}, and opens no cursor until it takes over. The source deletes the file's name as soon as
   * it has opened it, so that the end of the process frees its space.
   */
  void setScratchFile(Disk disk, Path file);
}
