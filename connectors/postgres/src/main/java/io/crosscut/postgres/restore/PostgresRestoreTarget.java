package io.crosscut.postgres.restore;

import io.crosscut.connector.config.ClusterView;
import io.crosscut.connector.restore.RebuildSupport.Request;
import io.crosscut.connector.restore.RestoreTarget;
import io.crosscut.connector.restore.SourceWriter;
import io.crosscut.connector.source.SourceTopology;
import io.crosscut.platform.Disk;
import io.crosscut.platform.ResourceStack;
import io.crosscut.postgres.PostgresConfig;
import io.crosscut.postgres.base.BackupDirectory;
import io.crosscut.postgres.restore.RestoredWal.UnrecoverableCutException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Restores each source into {@code NAME.postgres-partial}, which becomes data directory NAME. */
public final class PostgresRestoreTarget implements RestoreTarget {
  /** A file of the data directory, with a line for each state that the copy lacks. */
  public static final String OMISSIONS_FILE = "crosscut-omissions.txt";

  private static final String PARTIAL_SUFFIX = ".postgres-partial";
  private static final String DELETED_SUFFIX = ".postgres-deleted";

  private final Disk disk;
  private final Path directory;
  private final @Nullable Request rebuild;
  private final Map<String, BackupWriter> writers = new HashMap<>();

  public PostgresRestoreTarget(Disk disk, Path directory) {
    this(disk, directory, null);
  }

  /** Creates a target that completes only the source of {@code rebuild}, unless that is null. */
  public PostgresRestoreTarget(Disk disk, Path directory, @Nullable Request rebuild) {
    this.rebuild = rebuild;
    this.disk = disk;
    this.directory = directory;
  }

  @Override
  public List<String> listSourceNames() throws IOException {
    return disk.listNames(directory).stream()
        .filter(name -> name.endsWith(PARTIAL_SUFFIX))
        .map(name -> name.substring(0, name.length() - PARTIAL_SUFFIX.length()))
        .toList();
  }

  @Override
  public synchronized SourceWriter openSource(SourceTopology source) throws IOException {
    BackupWriter writer = writers.get(source.name());
    if (writer == null) {
      disk.deleteRecursively(directory.resolve(source.name() + DELETED_SUFFIX));
      writer = new BackupWriter(new BackupDirectory(disk, getPartialDirectory(source.name())));
      writers.put(source.name(), writer);
    }
    return writer;
  }

  @Override
  public synchronized List<SourceWriter> listOpenWriters() {
    return List.copyOf(writers.values());
  }

  @Override
  public synchronized void deleteSource(String sourceName) throws IOException {
    closeWriter(sourceName);
    Path deletedDirectory = directory.resolve(sourceName + DELETED_SUFFIX);
    disk.deleteRecursively(deletedDirectory);
    if (disk.exists(getPartialDirectory(sourceName))) {
      disk.rename(getPartialDirectory(sourceName), deletedDirectory);
      disk.syncDirectory(directory);
      disk.deleteRecursively(deletedDirectory);
    }
  }

  @Override
  public synchronized void completeRestore(ClusterView config) throws IOException {
    IOException failure = null;
    for (PostgresConfig source : config.listSources(PostgresConfig.class)) {
      try {
        if (rebuild == null || rebuild.source().name().equals(source.name())) {
          completeSource(source, config.getTimeline());
        }
      } catch (UnrecoverableCutException e) {
        String earlier = failure == null ? "" : failure.getMessage() + "; ";
        failure = new IOException(earlier + "source '" + source.name() + "': " + e.getMessage(), e);
      }
    }
    if (failure != null) {
      throw failure;
    }
  }

  private void completeSource(PostgresConfig source, int backupTimeline) throws IOException {
    closeWriter(source.name());
    Path dataDirectory = directory.resolve(source.name());
    if (disk.exists(dataDirectory.resolve("PG_VERSION"))) {
      DataDirectoryBuilder.updateAddress(disk, dataDirectory, source.addresses().getFirst());
    } else {
      try (BackupDirectory backup = new BackupDirectory(disk, getPartialDirectory(source.name()))) {
        new DataDirectoryBuilder(disk, backup)
            .buildAt(
                dataDirectory,
                source.addresses().getFirst(),
                backupTimeline,
                rebuild == null ? null : rebuild.origin());
      }
    }
    deleteSource(source.name());
  }

  @Override
  public synchronized void close() throws IOException {
    try (ResourceStack resources = new ResourceStack()) {
      writers.values().forEach(resources::add);
      writers.clear();
    }
  }

  /** Returns the end of the WAL that {@code sourceName} has, before {@link #completeRestore}. */
  public long readWalEndLsn(String sourceName) throws IOException {
    try (BackupDirectory backup = new BackupDirectory(disk, getPartialDirectory(sourceName))) {
      return backup.getWalEndLsn();
    }
  }

  private Path getPartialDirectory(String sourceName) {
    return directory.resolve(sourceName + PARTIAL_SUFFIX);
  }

  private void closeWriter(String sourceName) throws IOException {
    BackupWriter writer = writers.remove(sourceName);
    if (writer != null) {
      writer.close();
    }
  }
}
