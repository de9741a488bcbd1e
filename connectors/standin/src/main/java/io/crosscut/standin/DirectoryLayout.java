package io.crosscut.standin;

import io.crosscut.connector.source.SourceTopology;
import io.crosscut.platform.Disk;
import io.crosscut.platform.UsageException;
import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.platform.storage.FileFormat;
import io.crosscut.platform.storage.MirroredFile;
import io.crosscut.standin.log.CommitLog;
import io.crosscut.standin.store.LogApplier;
import io.crosscut.standin.store.StateStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The content of a data directory. Records and stored keys name a stream by its index in {@code
 * streams}.
 *
 * @param isRestored whether the state store has data that the log does not
 * @param restoreId the {@link StandinConfig#restoreId} that the restore has written; null if it was
 *     of an earlier release
 */
public record DirectoryLayout(
    String service, List<String> streams, boolean isRestored, @Nullable UUID restoreId) {
  private static final FileFormat FORMAT = new FileFormat("XLAY", 2, 1);
  private static final String FILE_NAME = "layout";

  DirectoryLayout(String service, List<String> streams, boolean isRestored) {
    this(service, streams, isRestored, null);
  }

  static Optional<DirectoryLayout> read(Disk disk, Path directory) throws IOException {
    return getFile(disk, directory).readValue();
  }

  private static MirroredFile<DirectoryLayout> getFile(Disk disk, Path directory) {
    return new MirroredFile<>(disk, directory.resolve(FILE_NAME), FORMAT, DirectoryLayout.class);
  }

  /** Acts like {@link #read}, but is also empty if the file is damaged. */
  static Optional<DirectoryLayout> readIfIntact(Disk disk, Path directory) throws IOException {
    try {
      return read(disk, directory);
    } catch (CorruptDataException _) {
      return Optional.empty();
    }
  }

  /** Returns {@code source} with its streams in the order of their indexes in {@code directory}. */
  public static SourceTopology orderStreams(Disk disk, Path directory, SourceTopology source)
      throws IOException {
    return readIfIntact(disk, directory)
        .map(layout -> layout.addStreams(source.streams()).streams())
        .map(streams -> new SourceTopology(source.name(), source.service(), streams))
        .orElse(source);
  }

  /**
   * Stores and returns the layout with only the streams that the directory has served.
   *
   * @throws UsageException see {@link #checkTable}
   */
  static DirectoryLayout recover(Disk disk, StandinConfig standin, boolean hasAgent)
      throws IOException {
    Path directory = standin.dataDirectory();
    List<String> configuredStreams =
        StreamMapping.read(disk, directory).sortByDirectoryIndex(standin.streams());
    // A damaged file may have been a restored directory's.
    DirectoryLayout replacement =
        new DirectoryLayout("", configuredStreams, true, standin.restoreId());
    DirectoryLayout stored =
        getFile(disk, directory)
            .readValueOrConfirmedReplacement(replacement)
            .orElse(new DirectoryLayout("", configuredStreams, false));
    if (stored.isRestored()) {
      stored.checkRestoreId(standin);
      CommitLog.adoptRestoredDirectory(disk, directory, stored.streams().size());
    }
    int servedCount =
        CommitLog.readServedStreamCount(disk, directory).orElse(stored.streams().size());
    DirectoryLayout layout =
        new DirectoryLayout(
                standin.service(), stored.streams(), stored.isRestored(), stored.restoreId())
            .limitStreams(servedCount);
    layout.checkTable(standin, hasAgent);
    getFile(disk, directory).repairFiles(layout);
    return layout;
  }

  /**
   * Throws a {@link UsageException} unless {@code standin} starts with {@link #streams}. With
   * {@code hasAgent} it may list them in any order, because it must have the order of the topology.
   */
  void checkTable(StandinConfig standin, boolean hasAgent) {
    if (hasAgent
        ? !new HashSet<>(standin.streams()).containsAll(streams)
        : Collections.indexOfSubList(standin.streams(), streams) != 0) {
      throw new UsageException(
          "data_directory "
              + standin.dataDirectory()
              + " contains the streams "
              + streams
              + (hasAgent ? "; list them all" : "; list them first and in this order")
              + " in [[standin]] '"
              + standin.name()
              + "'");
    }
  }

  DirectoryLayout limitStreams(long maxCount) {
    return new DirectoryLayout(
        service, streams.stream().limit(maxCount).toList(), isRestored, restoreId);
  }

  /** Returns this layout with those of {@code addedStreams} that it lacks at the end. */
  DirectoryLayout addStreams(List<String> addedStreams) {
    return new DirectoryLayout(
        service,
        Stream.concat(streams.stream(), addedStreams.stream()).distinct().toList(),
        isRestored,
        restoreId);
  }

  /** Two promotions, as of two backups, can give their outputs the same timeline number. */
  private void checkRestoreId(StandinConfig standin) {
    if (standin.restoreId() != null && !standin.restoreId().equals(restoreId)) {
      throw new UsageException(
          ("data_directory %s is not the output of the promotion or restore that wrote restore_id"
               + " %s; give '%s' that output, or use the crosscut.toml that was written with this"
               + " directory")
              .formatted(standin.dataDirectory(), standin.restoreId(), standin.name()));
    }
  }

  static void delete(Disk disk, Path directory) throws IOException {
    disk.delete(directory.resolve(FILE_NAME + MirroredFile.COPY_SUFFIX));
    disk.delete(directory.resolve(FILE_NAME));
    disk.syncDirectory(directory);
  }

  void write(Disk disk, Path directory) throws IOException {
    getFile(disk, directory).writeValue(this);
  }

  LogApplier createApplier(StateStore store) throws IOException {
    return new LogApplier(store, service.equals(ServiceType.OBJECTS.toString()));
  }

  /** Opens the state store. Only one that the log can rebuild is created when it is absent. */
  StateStore openStore(Path directory) throws IOException {
    return StateStore.open(directory, !isRestored);
  }
}
