package io.crosscut.restore.staging;

import io.crosscut.connector.config.ClusterView;
import io.crosscut.connector.restore.RestoreTarget;
import io.crosscut.connector.restore.ServerConnector;
import io.crosscut.connector.restore.SourceWriter;
import io.crosscut.connector.source.SourceTopology;
import io.crosscut.platform.Disk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Stages the sources of every {@link ServerConnector}, each in the directory NAME.staged. */
public final class StagingTarget implements RestoreTarget {
  private static final String SUFFIX = ".staged";
  private static final String DELETED_SUFFIX = ".staged-deleted";

  private final Disk disk;
  private final Path directory;
  private final Map<String, StagingStore> storesByName = new HashMap<>();

  public StagingTarget(Disk disk, Path directory) {
    this.disk = disk;
    this.directory = directory;
  }

  @Override
  public List<String> listSourceNames() throws IOException {
    return disk.listNames(directory).stream()
        .filter(name -> name.endsWith(SUFFIX))
        .map(name -> name.substring(0, name.length() - SUFFIX.length()))
        .toList();
  }

  @Override
  public synchronized StagingStore openSource(SourceTopology source) throws IOException {
    StagingStore store = storesByName.get(source.name());
    if (store == null) {
      store = new StagingStore(disk, directory.resolve(source.name() + SUFFIX));
      storesByName.put(source.name(), store);
    }
    return store;
  }

  @Override
  public synchronized List<SourceWriter> listOpenWriters() {
    return List.copyOf(storesByName.values());
  }

  @Override
  public synchronized void deleteSource(String sourceName) throws IOException {
    StagingStore store = storesByName.remove(sourceName);
    if (store != null) {
      store.close();
    }
    Path staged = directory.resolve(sourceName + SUFFIX);
    Path deleted = directory.resolve(sourceName + DELETED_SUFFIX);
    disk.deleteRecursively(deleted);
    if (disk.exists(staged)) {
      disk.rename(staged, deleted);
      disk.syncDirectory(directory);
      disk.deleteRecursively(deleted);
    }
  }

  /** Staged data is never started. */
  @Override
  public void completeRestore(ClusterView config) {}

  @Override
  public synchronized void close() {
    storesByName.values().forEach(StagingStore::close);
    storesByName.clear();
  }
}
