package io.crosscut.standin;

import static java.util.Objects.requireNonNull;

import io.crosscut.connector.config.ClusterView;
import io.crosscut.connector.restore.HostRestoreTarget;
import io.crosscut.connector.restore.SourceWriter;
import io.crosscut.connector.source.EpochKey;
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
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Restores each source into a stand-in's data directory that has the source's name. */
public final class StandinRestoreTarget implements HostRestoreTarget {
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
  public synchronized List<String> listSourceNames() throws IOException {
    List<String> names = new ArrayList<>();
    for (String name : disk.listNames(rootDirectory)) {
      Path path = rootDirectory.resolve(name);
      if (openDirectories.containsKey(name)
          || (!name.endsWith(DELETED_SUFFIX) && Files.isDirectory(path) && hasLayoutFile(path))) {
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
    // The thread of another source can be reading this directory in listSourceNames.
    synchronized (this) {
      disk.rename(resolveSource(sourceName), deletedPath);
    }
    disk.syncDirectory(rootDirectory);
    disk.deleteRecursively(deletedPath);
  }

  private Path resolveSource(String sourceName) throws CorruptDataException {
    if (!sourceName.matches("[\\w-]+")) {
      throw new CorruptDataException("source name '" + sourceName + "' is not a directory name");
    }
    return rootDirectory.resolve(sourceName);
  }

  @Override
  public void completeRestore(ClusterView config) throws IOException {
    List<StandinConfig> standins = config.listSources(StandinConfig.class);
    completeStandins(
        config,
        standins,
        InDoubtResolver.listDecisions(listShards(standins)),
        EpochKey.generate(new SecureRandom()).enforceFrom(1));
  }

  /** Returns the id of each transaction that a shard of {@code source} has committed. */
  @Override
  public byte[] readDecisions(SourceTopology source) throws IOException {
    Set<UUID> ids = InDoubtResolver.listDecisions(listShards(source));
    ByteBuffer content = ByteBuffer.allocate(ids.size() * 2 * Long.BYTES);
    ids.forEach(
        id -> content.putLong(id.getMostSignificantBits()).putLong(id.getLeastSignificantBits()));
    return content.array();
  }

  @Override
  public void completeSources(ClusterView config, Activation activation) throws IOException {
    List<StandinConfig> standins = config.listSources(StandinConfig.class);
    Set<UUID> committedIds = new HashSet<>();
    for (StandinConfig standin : standins) {
      ByteBuffer content =
          ByteBuffer.wrap(requireNonNull(activation.decisionsBySource().get(standin.name())));
      while (content.hasRemaining()) {
        committedIds.add(new UUID(content.getLong(), content.getLong()));
      }
    }
    completeStandins(
        config,
        standins.stream()
            .filter(standin -> activation.sourceNames().contains(standin.name()))
            .toList(),
        committedIds,
        activation.epochKey());
  }

  /** A directory is startable once it has an identity. */
  private void completeStandins(
      ClusterView config, List<StandinConfig> standins, Set<UUID> committedIds, EpochKey epochKey)
      throws IOException {
    // A service that has an identity may have run, and its own transactions are not in doubt.
    if (!hasAnyIdentity(standins)) {
      InDoubtResolver.resolveTransactions(
          listShards(standins),
          ServiceDirectories.fromConfig(config).getShardStreams().size(),
          committedIds);
      // The tokens of another connector's service have no MAC until its agent has run.
      if (config.listSources(StandinConfig.class).size() == config.sources().size()) {
        writeEpochKey(standins, epochKey);
      }
    }
    for (StandinConfig standin : standins) {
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

  private void writeEpochKey(List<StandinConfig> standins, EpochKey key) throws IOException {
    List<Path> directories = new ArrayList<>();
    for (StandinConfig standin : standins) {
      directories.add(resolveSource(standin.name()));
    }
    RestoredEpochKey.writeKey(disk, directories, key);
  }

  private boolean hasAnyIdentity(List<StandinConfig> standins) throws IOException {
    for (StandinConfig standin : standins) {
      if (DataDirectory.readIdentity(disk, resolveSource(standin.name())).isPresent()) {
        return true;
      }
    }
    return false;
  }

  private List<InDoubtResolver.Shard> listShards(List<StandinConfig> standins) throws IOException {
    List<InDoubtResolver.Shard> shards = new ArrayList<>();
    for (StandinConfig standin : standins) {
      shards.addAll(listShards(standin.toSourceTopology()));
    }
    return shards;
  }

  private List<InDoubtResolver.Shard> listShards(SourceTopology source) throws IOException {
    // This also creates the directory of a source to which nothing was applied.
    StateStore store = openSource(source).getStore();
    if (!source.service().equals(ServiceType.DATABASE.toString())) {
      return List.of();
    }
    return IntStream.range(0, source.streams().size())
        .mapToObj(index -> new InDoubtResolver.Shard(store, index))
        .toList();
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

    /** The lock outlasts a failed open, until the caller deletes the damaged source. */
    private boolean isLocked;

    SourceDirectory(String name) {
      this.name = name;
    }

    synchronized RestoredStore openStore(SourceTopology source) throws IOException {
      Path path = resolveSource(name);
      if (!isLocked) {
        disk.createDirectories(path);
        resources.add(
            DataDirectory.tryLock(disk, path)
                .orElseThrow(
                    () ->
                        new UsageException(
                            path + " is in use; stop the process that uses it first")));
        isLocked = true;
      }
      if (!streams.equals(source.streams())) {
        // A layout without an identity marks the directory as an unfinished restore.
        new DirectoryLayout(source.service(), source.streams(), true).write(disk, path);
        streams = source.streams();
      }
      if (store == null) {
        boolean hasBlobs = source.service().equals(ServiceType.OBJECTS.toString());
        RestoredStore opened = new RestoredStore(disk, path, hasBlobs, isBulkLoad);
        try {
          opened.recoverStreams(streams.size());
          // RocksDB does not sync the name of its own directory.
          disk.syncDirectory(path);
        } catch (IOException e) {
          opened.close();
          throw e;
        }
        store = resources.add(opened);
      }
      return store;
    }
  }
}
