package io.crosscut.simulation;

import java.util.random.RandomGenerator;

/**
 * A file or directory, with the state that processes see and the state that survives power loss.
 */
sealed interface DiskNode permits FileNode, DirectoryNode {
  /** Returns an independent copy of the durable state. */
  DiskNode copyDurableState();

  /** Replaces the visible state with the durable state and a random part of the unsynced writes. */
  void losePower(RandomGenerator random);

  /** Returns the size without the holes of sparse files. */
  long getAllocatedBytes();
}
