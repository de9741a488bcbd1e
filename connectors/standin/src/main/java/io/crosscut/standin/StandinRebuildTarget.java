package io.crosscut.standin;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.crosscut.connector.config.ClusterView;
import io.crosscut.connector.restore.RebuildSupport.LaterRecords;
import io.crosscut.connector.restore.RebuildSupport.Request;
import io.crosscut.connector.restore.RestoreTarget;
import io.crosscut.connector.restore.SourceWriter;
import io.crosscut.connector.source.RebuildOrigin;
import io.crosscut.connector.source.SourceTopology;
import io.crosscut.platform.Disk;
import io.crosscut.platform.DiskFile;
import io.crosscut.platform.UsageException;
import io.crosscut.platform.storage.AtomicFiles;
import io.crosscut.platform.storage.DataDirectory;
import io.crosscut.standin.log.CommitLog;
import io.crosscut.standin.service.RebuildResolver;
import io.crosscut.standin.store.RestoredStore;
import io.crosscut.standin.store.SessionStore;
import io.crosscut.standinclient.ServiceDirectory;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Restores one source into the {@code data_directory} of its table. The file {@code rebuild} is
 * written first and the identity last, so no server starts from an unfinished rebuild.
 */
final class StandinRebuildTarget implements RestoreTarget {
  private static final String ORIGIN_FILE = "rebuild";
  private static final int MAX_ORIGIN_BYTES = 256;

  private final Disk disk;
  private final Request request;
  private final LaterRecords laterRecords;
  private final StandinConfig standin;
  private final Path directory;
  private final Closeable lock;
  private @Nullable RestoredStore store;

  StandinRebuildTarget(Disk disk, Request request, LaterRecords laterRecords) throws IOException {
    this.disk = disk;
    this.request = request;
    this.laterRecords = laterRecords;
    standin = getTable(request);
    directory = standin.dataDirectory();
    disk.createDirectories(directory);
    lock = DataDirectory.tryLock(disk, directory).orElseThrow(() -> createInUseError(standin));
    try {
      if (DataDirectory.readIdentity(disk, directory).isPresent()) {
        // The server may have run between inspectDirectory and the lock.
        requireNoData(disk, standin);
        deleteContent();
      }
      writeOrigin();
    } catch (IOException | RuntimeException e) {
      lock.close();
      throw e;
    }
  }

  static StandinConfig getTable(Request request) {
    return request.production().getSource(request.source().name(), StandinConfig.class);
  }

  static Optional<RebuildOrigin> readOrigin(Disk disk, Path directory) throws IOException {
    Path file = directory.resolve(ORIGIN_FILE);
    return disk.exists(file) ? RebuildOrigin.findIn(readText(disk, file)) : Optional.empty();
  }

  private static String readText(Disk disk, Path path) throws IOException {
    try (DiskFile file = disk.openForReading(path)) {
      ByteBuffer content = ByteBuffer.allocate((int) Math.min(file.getSize(), MAX_ORIGIN_BYTES));
      file.read(content, 0);
      return ISO_8859_1.decode(content.flip()).toString();
    }
  }

  /** See {@link io.crosscut.connector.restore.RebuildSupport#inspectDataDirectory}. */
  static Optional<RebuildOrigin> inspectDirectory(Disk disk, Request request) throws IOException {
    StandinConfig standin = getTable(request);
    Path directory = standin.dataDirectory();
    List<String> streams = request.source().streams();
    if (Collections.indexOfSubList(standin.streams(), streams) != 0) {
      throw new UsageException(
          "the streams of [[standin]] '%s' do not start with the backup's %s; use production's configuration"
              .formatted(standin.name(), streams));
    }
    Optional<DataDirectory.Identity> identity = DataDirectory.readIdentity(disk, directory);
    Optional<RebuildOrigin> origin = readOrigin(disk, directory);
    if (identity.equals(Optional.of(standin.getIdentity(request.production())))
        && origin
            .filter(
                known ->
                    known.replacesGeneration(
                        request.origin().timeline(), request.origin().generation()))
            .isPresent()) {
      return origin;
    }
    if (DataDirectory.isLocked(directory)) {
      throw createInUseError(standin);
    }
    if (identity.isPresent()
        && identity.get().isCompatibleWith(standin.getIdentity(request.production()))) {
      requireNoData(disk, standin);
    } else if (identity.isPresent()
        || (origin.isEmpty() && !listContent(disk, directory).isEmpty())) {
      throw createNotEmptyError(standin);
    }
    return Optional.empty();
  }

  /** A server that has started with an empty disk has served nothing (rule 19). */
  private static void requireNoData(Disk disk, StandinConfig standin) throws IOException {
    if (CommitLog.hasData(disk, standin.dataDirectory())
        || DirectoryLayout.read(disk, standin.dataDirectory())
            .filter(DirectoryLayout::isRestored)
            .isPresent()) {
      throw createNotEmptyError(standin);
    }
  }

  private static UsageException createInUseError(StandinConfig standin) {
    return new UsageException(
        "data_directory %s is in use; stop the stand-in '%s' first"
            .formatted(standin.dataDirectory(), standin.name()));
  }

  private static UsageException createNotEmptyError(StandinConfig standin) {
    return new UsageException(
        "data_directory %s has data, which may be the last copy of some writes; move it elsewhere, and repeat this command"
            .formatted(standin.dataDirectory()));
  }

  private static List<String> listContent(Disk disk, Path directory) throws IOException {
    Set<String> ignoredNames =
        Set.of(
            DataDirectory.getLockFile(directory).getFileName().toString(),
            "lost+found",
            ORIGIN_FILE,
            ORIGIN_FILE + AtomicFiles.TEMPORARY_SUFFIX);
    return disk.listNames(directory).stream().filter(name -> !ignoredNames.contains(name)).toList();
  }

  private void writeOrigin() throws IOException {
    AtomicFiles.replace(
        disk,
        directory.resolve(ORIGIN_FILE),
        ISO_8859_1.encode(request.origin().formatText() + "\n"));
  }

  /** Deletes the layout first, which makes {@link #openSource} delete the rest after a crash. */
  private void deleteContent() throws IOException {
    DirectoryLayout.delete(disk, directory);
    for (String name : listContent(disk, directory)) {
      disk.deleteRecursively(directory.resolve(name));
    }
    disk.syncDirectory(directory);
  }

  @Override
  public List<String> listSourceNames() {
    return List.of(standin.name());
  }

  @Override
  public synchronized RestoredStore openSource(SourceTopology source) throws IOException {
    if (store == null) {
      if (DirectoryLayout.readIfIntact(disk, directory).isEmpty()) {
        deleteContent();
      }
      new DirectoryLayout(source.service(), source.streams(), true, standin.restoreId())
          .write(disk, directory);
      store =
          new RestoredStore(
              disk,
              directory,
              source.service().equals(ServiceType.OBJECTS.toString()),
              /* isBulkLoad= */ true);
      store.recoverStreams(source.streams().size());
      // RocksDB does not sync the name of its own directory.
      disk.syncDirectory(directory);
    }
    return store;
  }

  @Override
  public synchronized List<SourceWriter> listOpenWriters() {
    return store == null ? List.of() : List.of(store);
  }

  @Override
  public synchronized void deleteSource(String sourceName) throws IOException {
    closeStore();
    deleteContent();
  }

  @Override
  public void completeRestore(ClusterView config) throws IOException {
    RestoredStore restored = openSource(request.source());
    ServiceDirectory services = ServiceDirectories.fromConfig(config);
    RebuildResolver.resolveTransactions(
        restored.getStore(), request.source().streams(), services, laterRecords);
    // The backup has no session results, and clients know positions of the lost log only.
    new SessionStore(restored.getStore()).raiseExpiredPosition(Long.MAX_VALUE);
    restored.getStore().getWriter().writeBatch();
    restored.markComplete();
    RoutingGuard.updateRouting(disk, directory, request.source().streams(), services);
    DataDirectory.writeIdentity(disk, directory, standin.getIdentity(config));
  }

  private synchronized void closeStore() throws IOException {
    try (Closeable _ = store) {
      store = null;
    }
  }

  @Override
  public void close() throws IOException {
    try (lock) {
      closeStore();
    }
  }
}
