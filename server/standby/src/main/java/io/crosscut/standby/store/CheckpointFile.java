package io.crosscut.standby.store;

import io.crosscut.platform.Disk;
import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.platform.storage.AtomicFiles;
import io.crosscut.platform.storage.FileFormat;
import io.crosscut.protocol.message.Retention;
import io.crosscut.protocol.topology.Topology;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The state of a {@link FrameStore} at a log position, from which the next start replays the log.
 */
final class CheckpointFile {
  record Checkpoint(
      long logPosition,
      NodeState state,
      Topology topology,
      Retention retention,
      List<DeltaAssembler.SavedState> assemblers,
      Map<Long, Long> regions) {
    static final Checkpoint EMPTY =
        new Checkpoint(0, NodeState.EMPTY_DISK, Topology.NONE, Retention.NONE, List.of(), Map.of());
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(CheckpointFile.class);
  private static final FileFormat FORMAT = new FileFormat("XCKP", 2, 1);

  private final Disk disk;
  private final Path path;
  private final DeltaIndex index;
  private long preparedVersion;
  private long writtenVersion;

  CheckpointFile(Disk disk, Path storeDirectory, DeltaIndex index) {
    this.disk = disk;
    this.index = index;
    path = storeDirectory.resolve("checkpoint");
  }

  /** Returns empty if the file is absent or damaged. */
  Optional<Checkpoint> readCheckpoint() throws IOException {
    try {
      return AtomicFiles.readUndamagedValue(disk, path, FORMAT, Checkpoint.class);
    } catch (CorruptDataException e) {
      LOGGER.error(
          "replaying the whole log, because the checkpoint is damaged: {}", e.getMessage());
      return Optional.empty();
    }
  }

  /**
   * Returns the step that writes {@code checkpoint}, unless a later one has been written by then.
   */
  FrameStore.DeferredWrite prepareWrite(Checkpoint checkpoint) {
    long version = ++preparedVersion;
    return () -> writeCheckpoint(checkpoint, version);
  }

  private void writeCheckpoint(Checkpoint checkpoint, long version) throws IOException {
    if (version > writtenVersion) {
      index.sync();
      AtomicFiles.writeValue(disk, path, FORMAT, checkpoint);
      writtenVersion = version;
    }
  }
}
