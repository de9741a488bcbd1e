package io.crosscut.postgres.base;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crosscut.connector.source.MutationVisitor;
import io.crosscut.platform.Disk;
import io.crosscut.platform.DiskFile;
import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.postgres.base.BaseChanges.Mutations;
import io.crosscut.postgres.wal.WalCopier;
import io.crosscut.postgres.wal.WalFormat;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads a {@link BackupDirectory} as mutations, in the order of a snapshot. */
public final class BackupScanner {
  private record Entry(String path, boolean isDirectory, long sizeBytes) {}

  private final Disk disk;
  private final BackupDirectory directory;
  private final BackupDirectory.State state;
  private final Queue<Mutations> metadata = new ArrayDeque<>();
  private final Queue<Entry> entries = new ArrayDeque<>();
  private final ByteBuffer buffer = ByteBuffer.allocate(BackupKeys.CHUNK_BYTES);
  private final long totalBytes;
  private long fileOffset;
  private long fileEntryCount;
  private long walEntryIndex;
  private long walLsn;

  BackupScanner(Disk disk, BackupDirectory directory) throws IOException {
    this.disk = disk;
    this.directory = directory;
    state = directory.getState();
    addMetadata(BackupKeys.BASE, state.base());
    state
        .partsByKey()
        .forEach((key, part) -> metadata.add(visitor -> visitor.putBlob(UTF_8.encode(key), part)));
    addMetadata(BackupKeys.SERVER, state.server());
    addMetadata(BackupKeys.TIMELINES, state.timelines());
    if (state.base() == null) {
      entries.addAll(listEntries(directory.getFilesDirectory()));
    } else {
      metadata.add(visitor -> visitor.trim(state.walStartLsn()));
      while (walEntryIndex < state.walEntryCount() && readEntryEnd() <= state.walStartLsn()) {
        walEntryIndex++;
      }
    }
    walLsn = state.walStartLsn();
    totalBytes = entries.stream().mapToLong(Entry::sizeBytes).sum() + state.walEndLsn() - walLsn;
  }

  /** Returns the size of the files and the WAL. */
  public long getTotalBytes() {
    return totalBytes;
  }

  public boolean hasNextMutation() {
    return !metadata.isEmpty() || !entries.isEmpty() || walEntryIndex < state.walEntryCount();
  }

  public void visitNextMutation(MutationVisitor visitor) throws IOException {
    if (!metadata.isEmpty()) {
      metadata.remove().visitMutations(visitor);
    } else if (!entries.isEmpty()) {
      visitEntry(entries.element(), visitor);
    } else {
      visitWal(visitor);
    }
  }

  /** The files are entries below the first LSN, so the trim for the next base removes them. */
  private void visitEntry(Entry entry, MutationVisitor visitor) throws IOException {
    long offset = fileEntryCount++;
    if (state.walEntryCount() > 0 && offset >= state.walStartLsn()) {
      throw new IOException("the base backup has more chunks than its first LSN, " + offset);
    }
    if (entry.isDirectory) {
      visitor.append(offset, BackupKeys.encodeDirectoryKey(entry.path), ByteBuffer.allocate(0));
    } else {
      int length = (int) Math.min(BackupKeys.CHUNK_BYTES, entry.sizeBytes - fileOffset);
      visitor.append(
          offset,
          BackupKeys.encodeChunkKey(entry.path, fileOffset),
          readBytes(directory.getFilesDirectory().resolve(entry.path), fileOffset, length));
      fileOffset += length;
    }
    if (fileOffset == entry.sizeBytes) {
      fileOffset = 0;
      entries.remove();
    }
  }

  private void visitWal(MutationVisitor visitor) throws IOException {
    WalFormat format = directory.getServerDescription().walFormat();
    long endLsn = readEntryEnd();
    walEntryIndex++;
    if (endLsn <= walLsn || endLsn - walLsn > WalCopier.BLOCK_BYTES) {
      throw new CorruptDataException(directory.getIndexFile() + " is damaged");
    }
    visitor.append(
        walLsn,
        ByteBuffer.allocate(0),
        readBytes(
            directory.getSegmentFile(format.getSegmentStart(walLsn)),
            walLsn % format.segmentBytes(),
            (int) (endLsn - walLsn)));
    walLsn = endLsn;
  }

  private long readEntryEnd() throws IOException {
    return readBytes(directory.getIndexFile(), walEntryIndex * Long.BYTES, Long.BYTES).getLong();
  }

  private ByteBuffer readBytes(Path path, long offset, int length) throws IOException {
    try (DiskFile file = disk.openForReading(path)) {
      file.read(buffer.clear().limit(length), offset);
      return buffer.flip();
    } catch (EOFException | NoSuchFileException e) {
      throw new CorruptDataException(path + " is missing or truncated");
    }
  }

  private void addMetadata(String key, @Nullable String value) {
    if (value != null) {
      metadata.add(visitor -> visitor.put(UTF_8.encode(key), UTF_8.encode(value)));
    }
  }

  private static List<Entry> listEntries(Path root) throws IOException {
    List<Entry> entries = new ArrayList<>();
    try (Stream<Path> paths = Files.walk(root)) {
      for (Path path : paths.skip(1).toList()) {
        BasicFileAttributes attributes = Files.readAttributes(path, BasicFileAttributes.class);
        boolean isDirectory = attributes.isDirectory();
        entries.add(
            new Entry(
                root.relativize(path).toString(),
                isDirectory,
                isDirectory ? 0 : attributes.size()));
      }
    }
    entries.sort(
        Comparator.comparing(entry -> entry.path.getBytes(UTF_8), Arrays::compareUnsigned));
    return entries;
  }
}
