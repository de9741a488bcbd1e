package io.crosscut.standby.store;

import io.crosscut.platform.Disk;
import io.crosscut.platform.DiskFile;
import io.crosscut.platform.storage.FileFormat;
import io.crosscut.protocol.frame.SequenceId;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SequencedMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The log positions of a store's delta entries, 8 bytes for each. It is synced only for a
 * checkpoint: replaying the log rewrites the later slots. A reader verifies the entry that a slot
 * leads to, so the files need no checksum.
 */
final class DeltaIndex implements Closeable {
  private static final FileFormat FORMAT = new FileFormat("XIDX", 1);
  private static final long SLOTS_PER_FILE = 1 << 16;
  private static final Pattern FILE_NAME = Pattern.compile("(.+)\\.(\\d{1,18})");

  /** The checks of dependencies alternate between the sources of a group. */
  private static final int MAX_READ_FILE_COUNT = 16;

  private record FileKey(SequenceId sequence, long number) {}

  private final Disk disk;
  private final Path directory;
  private final Map<Path, DiskFile> openFiles = new LinkedHashMap<>();
  private final NavigableSet<Path> unsyncedPaths = new ConcurrentSkipListSet<>();
  private final SequencedMap<FileKey, DiskFile> readFiles = new LinkedHashMap<>();
  private boolean bypassesReadCache;

  DeltaIndex(Disk disk, Path storeDirectory) {
    this.disk = disk;
    directory = storeDirectory.resolve("index");
  }

  void writePosition(SequenceId sequence, long epoch, long position) throws IOException {
    Path path = getPath(sequence, epoch);
    DiskFile file = openFiles.get(path);
    if (file == null) {
      disk.createDirectories(directory);
      file = disk.openForWriting(path);
      openFiles.put(path, file);
      file.write(FORMAT.encodeHeader(), 0);
    }
    file.write(ByteBuffer.allocate(Long.BYTES).putLong(0, position), getSlotOffset(epoch));
    unsyncedPaths.add(path);
  }

  /**
   * Makes {@link #readPosition} read the device. Slots that are written later are then certain to
   * be readable only after {@link #close}.
   */
  void bypassReadCache() {
    bypassesReadCache = true;
  }

  /** Keeps the file open until {@link #close}, or until many others are read. */
  long readPosition(SequenceId sequence, long epoch) throws IOException {
    FileKey key = new FileKey(sequence, epoch / SLOTS_PER_FILE);
    DiskFile file = readFiles.get(key);
    if (file == null) {
      if (readFiles.size() == MAX_READ_FILE_COUNT) {
        readFiles.pollFirstEntry().getValue().close();
      }
      file = disk.openForReading(getPath(sequence, epoch));
      readFiles.put(key, file);
      if (bypassesReadCache) {
        file.bypassReadCache(0);
      }
    }
    ByteBuffer slot = ByteBuffer.allocate(Long.BYTES);
    file.read(slot, getSlotOffset(epoch));
    return slot.getLong(0);
  }

  private void closeReadFiles() throws IOException {
    while (!readFiles.isEmpty()) {
      readFiles.pollFirstEntry().getValue().close();
    }
  }

  /**
   * Makes the slots durable that were written before this call. One other thread at a time may call
   * it.
   */
  void sync() throws IOException {
    List<Path> paths = List.copyOf(unsyncedPaths);
    for (Path path : paths) {
      unsyncedPaths.remove(path);
      try (DiskFile file = disk.openForWriting(path)) {
        file.sync();
      }
    }
    if (!paths.isEmpty()) {
      disk.syncDirectory(directory);
    }
  }

  /** Deletes the files of other sequences, and those with expired slots only. */
  void retainFiles(Map<SequenceId, SequenceSnapshot> sequences) throws IOException {
    close();
    Map<String, SequenceSnapshot> sequencesByName = new HashMap<>();
    sequences.forEach((sequence, content) -> sequencesByName.put(sequence.toString(), content));
    for (String name : disk.listNames(directory)) {
      Matcher matcher = FILE_NAME.matcher(name);
      SequenceSnapshot content = matcher.matches() ? sequencesByName.get(matcher.group(1)) : null;
      if (content == null
          || Long.parseLong(matcher.group(2)) < (content.expiredThrough() + 1) / SLOTS_PER_FILE) {
        unsyncedPaths.remove(directory.resolve(name));
        disk.delete(directory.resolve(name));
      }
    }
  }

  private Path getPath(SequenceId sequence, long epoch) {
    return directory.resolve(sequence + "." + epoch / SLOTS_PER_FILE);
  }

  private static long getSlotOffset(long epoch) {
    return FileFormat.HEADER_BYTES + epoch % SLOTS_PER_FILE * Long.BYTES;
  }

  /** A later read or write opens its file again. */
  @Override
  public void close() throws IOException {
    for (DiskFile file : openFiles.values()) {
      file.close();
    }
    openFiles.clear();
    closeReadFiles();
  }
}
