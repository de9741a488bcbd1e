package io.crosscut.protocol.epoch;

import io.crosscut.platform.Disk;
import io.crosscut.platform.storage.AtomicFiles;
import io.crosscut.platform.storage.FileFormat;
import io.crosscut.protocol.topology.Topology;
import java.io.IOException;
import java.nio.file.Path;

/** Writes the file that {@link EpochFeed#readStoredTopology} reads, without a running agent. */
public final class StoredTopologies {
  private StoredTopologies() {}

  public static void writeTopology(Disk disk, Path agentDirectory, Topology topology)
      throws IOException {
    AtomicFiles.writeValue(
        disk,
        agentDirectory.resolve("subscription"),
        new FileFormat("XSUB", 2, 1),
        new EpochFeed.StoredState(0, 0, topology, null));
  }
}
