package io.crosscut.standin;

import static java.util.Objects.requireNonNull;

import io.crosscut.connector.config.ClusterView;
import io.crosscut.connector.restore.RestoreTarget;
import io.crosscut.connector.restore.SourceWriter;
import io.crosscut.connector.source.SourceTopology;
import io.crosscut.platform.Disk;
import io.crosscut.platform.ResourceStack;
import io.crosscut.platform.UsageException;
import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.platform.storage.DataDirectory;
import io.crosscut.standin.log.RestoredEpochKey;
import io.crosscut.standin.service.InDoubtResolver;
import io.crosscut.standin.store.RestoredStore;
import io.crosscut.standin.store.StateStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Restores each source into a stand-in's data directory that has the source's name. */
public final class StandinRestoreTarget implements RestoreTarget {
  /** A name with a dot cannot be that of a source. */
  private static final String DELETED_SUFFIX = ".deleted";

  private final Disk disk;
  private final Path rootDirectory;
  private final boolean isBulkLoad;
  private final Map<String, SourceDirectory> openDirectories = new ConcurrentHashMap<>();

  /**
   * Opens the data directories in {@code rootDirectory}, which no other restore may be using.
   *
   * @param isBulkLoad configures the stores for one long load, instead of like running services
   */
  public StandinRestoreTarget(Disk disk, Path rootDirectory, boolean isBulkLoad)
      throws IOException {
    this.disk = disk;
    this.rootDirectory = rootDirectory;
    this.isBulkLoad = isBulkLoad;
    for (String name : disk.listNames(rootDirectory)) {
      if (name.endsWith(DELETED_SUFFIX)) {
        disk.deleteRecursively(rootDirectory.resolve(name));
      }
    }
  }

  @Override
  public List<String> listSourceNames() throws IOException {
    List<String> names = new ArrayList<>();
    for (String name : disk.listNames(rootDirectory)) {
      Path path = rootDirectory.resolve(name);
      if (openDirectories.containsKey(name) || (Files.isDirectory(path) && hasLayoutFile(path))) {
        names.add(name);
      }
    }
    return names;
  }

  private boolean hasLayoutFile(Path path) throws IOException {
    try {
      return DirectoryLayout.read(disk, path).isPresent();
    } catch (CorruptDataException _) {
      // openSource rewrites the file.
      return true;
    }
  }

  @Override
  public RestoredStore openSource(SourceTopology source) throws IOException {
    SourceDirectory directory =
        openDirectories.computeIfAbsent(source.name(), SourceDirectory::new);
    return directory.openStore(source);
  }

  @Override
  public List<SourceWriter> listOpenWriters() {
    return openDirectories.values().stream()
        .<SourceWriter>flatMap(directory -> Stream.ofNullable(directory.store))
        .toList();
  }

  @Override
  public void deleteSource(String sourceName) throws IOException {
    SourceDirectory directory = openDirectories.remove(sourceName);
    if (directory != null) {
      directory.resources.close();
    }
    Path deletedPath = rootDirectory.resolve(sourceName + DELETED_SUFFIX);
    disk.rename(resolveSource(sourceName), deletedPath);
    disk.syncDirectory(rootDirectory);
    disk.deleteRecursively(deletedPath);
  }

  private Path resolveSource(String sourceName) throws CorruptDataException {
    if (!sourceName.matches("[\\w-]+")) {
      throw new CorruptDataException("source name '" + sourceName + "' is not a directory name");
    }
    return rootDirectory.resolve(sourceName);
  }

  /** A directory is startable once it has an identity. */
  @Override
  public void completeRestore(ClusterView config) throws IOException {
    // A service that has an identity may have run, and its own transactions are not in doubt.
    if (!hasAnyIdentity(config)) {
      resolveTransactions(config);
      writeEpochKey(config);
    }
    for (StandinConfig standin : config.listSources(StandinConfig.class)) {
      openSource(standin.toSourceTopology()).markComplete();
      new DirectoryLayout(standin.service(), standin.streams(), true, standin.restoreId())
          .write(disk, resolveSource(standin.name()));
      RoutingGuard.updateRouting(
          disk,
          resolveSource(standin.name()),
          standin.streams(),
          ServiceDirectories.fromConfig(config));
      DataDirectory.writeIdentity(disk, resolveSource(standin.name()), standin.getIdentity(config));
    }
  }

  private void writeEpochKey(ClusterView config) throws IOException {
    List<Path> directories = new ArrayList<>();
    for (StandinConfig standin : config.listSources(StandinConfig.class)) {
      directories.add(resolveSource(standin.name()));
    }
    // The tokens of another connector's service have no MAC until its agent has run.
    if (directories.size() == config.sources().size()) {
      RestoredEpochKey.writeKey(disk, directories);
    }
  }

  private boolean hasAnyIdentity(ClusterView config) throws IOException {
    for (StandinConfig standin : config.listSources(StandinConfig.class)) {
      if (DataDirectory.readIdentity(disk, resolveSource(standin.name())).isPresent()) {
        return true;
      }
    }
    return false;
  }

  private void resolveTransactions(ClusterView config) throws IOException {
    Map<String, InDoubtResolver.Shard> shardsByStream = new HashMap<>();
    for (StandinConfig standin : config.listSources(StandinConfig.class)) {
      StateStore store = openSource(standin.toSourceTopology()).getStore();
      for (int index = 0; index < standin.streams().size(); index++) {
        shardsByStream.put(standin.streams().get(index), new InDoubtResolver.Shard(store, index));
      }
    }
    InDoubtResolver.resolveTransactions(
        ServiceDirectories.fromConfig(config).getShardStreams().stream()
            .map(stream -> requireNonNull(shardsByStream.get(stream)))
            .toList());
  }

  @Override
  public void close() throws IOException {
    try (ResourceStack resources = new ResourceStack()) {
      openDirectories.values().forEach(directory -> resources.add(directory.resources));
      openDirectories.clear();
    }
  }

  private final class SourceDirectory {
    private final String name;
    private final ResourceStack resources = new ResourceStack();
    private List<String> streams = List.of();
    private @Nullable RestoredStore store;

    SourceDirectory(String name) {
      this.name = name;
    }

    synchronized RestoredStore openStore(SourceTopology source) throws IOException {
      Path path = resolveSource(name);
      if (store == null) {
        disk.createDirectories(path);
        resources.add(
            DataDirectory.tryLock(disk, path)
                .orElseThrow(
                    () ->
                        new UsageException(
                            path + " is in use; stop the process that uses it first")));
      }
      if (!streams.equals(source.streams())) {
        // A layout without an identity marks the directory as an unfinished restore.
        new DirectoryLayout(source.service(), source.streams(), true).write(disk, path);
        streams = source.streams();
      }
      if (store == null) {
        boolean hasBlobs = source.service().equals(ServiceType.OBJECTS.toString());
        store = resources.add(new RestoredStore(disk, path, hasBlobs, isBulkLoad));
        store.recoverStreams(streams.size());
        // RocksDB does not sync the name of its own directory.
        disk.syncDirectory(path);
      }
      return store;
    }
  }
}
