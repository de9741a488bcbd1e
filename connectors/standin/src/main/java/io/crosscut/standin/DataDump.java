package io.crosscut.standin;

import static java.util.Map.entry;

import io.crosscut.connector.audit.DumpSupport.DumpOptions;
import io.crosscut.platform.Disk;
import io.crosscut.platform.ResourceStack;
import io.crosscut.platform.UsageException;
import io.crosscut.platform.storage.DataDirectory;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.standin.log.CommitLog;
import io.crosscut.standin.store.BlobFiles;
import io.crosscut.standin.store.LinkedStore;
import io.crosscut.standin.store.StateStore;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;

/** Writes the logical content of stand-in data directories as JSON Lines. */
public final class DataDump {
  private static final int MAX_SEARCH_DEPTH = 3;

  private DataDump() {}

  /**
   * Dumps a stopped or restored data directory, or all such directories below {@code dataDirectory}
   * in path order. Streams follow their configured order, keys their byte order.
   *
   * @return false if there is none
   * @throws UsageException before any output if one is in use or unfinished
   */
  public static boolean writeJsonLines(Path dataDirectory, OutputStream output) throws IOException {
    return writeJsonLines(dataDirectory, DumpOptions.DEFAULT, output);
  }

  /**
   * Also throws a {@link UsageException} if no directory has one of the streams of {@code options}.
   */
  public static boolean writeJsonLines(Path dataDirectory, DumpOptions options, OutputStream output)
      throws IOException {
    Disk disk = new SystemDisk();
    SequencedMap<Path, DirectoryLayout> layouts = new LinkedHashMap<>();
    findDirectories(disk, dataDirectory, MAX_SEARCH_DEPTH, layouts);

    for (String stream : options.streams()) {
      if (!layouts.isEmpty()
          && layouts.values().stream().noneMatch(layout -> layout.streams().contains(stream))) {
        throw new UsageException(
            "%s has no stream '%s'; 'crosscut topology show' lists the streams"
                .formatted(dataDirectory, stream));
      }
    }
    layouts
        .values()
        .removeIf(
            layout ->
                !options.streams().isEmpty()
                    && Collections.disjoint(layout.streams(), options.streams()));
    try (ResourceStack locks = new ResourceStack()) {
      for (Path directory : layouts.keySet()) {
        lockForReading(directory, locks);
        if (DataDirectory.readIdentity(disk, directory).isEmpty()) {
          throw new UsageException(
              directory
                  + " contains an unfinished restore or a warm copy; rerun the restore, or promote"
                  + " it");
        }
      }
      OutputStream bufferedOutput = new BufferedOutputStream(output, 64 << 10);
      for (Map.Entry<Path, DirectoryLayout> entry : layouts.entrySet()) {
        dumpDirectory(disk, entry.getKey(), entry.getValue(), options, bufferedOutput);
      }
      bufferedOutput.flush();
    }
    return !layouts.isEmpty();
  }

  private static void lockForReading(Path directory, ResourceStack locks) throws IOException {
    Path file = DataDirectory.getLockFile(directory);
    try {
      if (!Files.exists(file)
          || locks.add(FileChannel.open(file)).tryLock(0, Long.MAX_VALUE, true) != null) {
        return;
      }
    } catch (OverlappingFileLockException lockedByThisProcess) {
      // Reported like a lock of another process, below.
    }
    throw new UsageException(directory + " is in use; stop the process that uses it first");
  }

  private static void findDirectories(
      Disk disk, Path directory, int depth, Map<Path, DirectoryLayout> layouts) throws IOException {
    if (!Files.isDirectory(directory)) {
      return;
    }
    Optional<DirectoryLayout> layout = DirectoryLayout.read(disk, directory);
    if (layout.isPresent()) {
      layouts.put(directory, layout.get());
    } else if (depth > 0) {
      for (String name : disk.listNames(directory)) {
        findDirectories(disk, directory.resolve(name), depth - 1, layouts);
      }
    }
  }

  private static void dumpDirectory(
      Disk disk, Path directory, DirectoryLayout layout, DumpOptions options, OutputStream output)
      throws IOException {
    Path temporaryDirectory = Files.createTempDirectory("crosscut-dump-");
    try (StateStore store =
        LinkedStore.openCopy(directory, temporaryDirectory, !layout.isRestored())) {
      CommitLog.scanLog(
          disk, directory, store.readAppliedCheckpoint(), layout.createApplier(store));
      BlobFiles blobs = new BlobFiles(disk, directory);
      for (int index = 0; index < layout.streams().size(); index++) {
        String stream = layout.streams().get(index);
        if (options.streams().isEmpty() || options.streams().contains(stream)) {
          store.scanStream(
              index, new DumpLineWriter(layout.service(), stream, blobs, options, output));
        }
      }
    } finally {
      disk.deleteRecursively(temporaryDirectory);
    }
  }
}
