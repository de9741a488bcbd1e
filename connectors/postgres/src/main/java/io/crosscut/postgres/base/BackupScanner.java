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
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Reads a {@link BackupDirectory} as mutations, in the order of a snapshot, and checks them. */
public final class BackupScanner {
  private final Disk disk;
  private final BackupDirectory directory;
  private final BackupDirectory.State state;
  private final Queue<Mutations> metadata = new ArrayDeque<>();
  private final ByteBuffer buffer = ByteBuffer.allocate(BackupKeys.CHUNK_BYTES);
  private final long totalBytes;
  private long fileIndexOffset;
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
    addMetadata(BackupKeys.SEQUENCES, state.sequences());
    addMetadata(BackupKeys.SERVER, state.server());
    addMetadata(BackupKeys.TIMELINES, state.timelines());
    if (state.base() != null) {
      fileIndexOffset = state.fileIndexBytes();
      metadata.add(visitor -> visitor.trim(state.walStartLsn()));
      while (walEntryIndex < state.walEntryCount()
          && readWalIndexEntry().getLong() <= state.walStartLsn()) {
        walEntryIndex++;
      }
    }
    walLsn = state.walStartLsn();
    totalBytes = (state.base() == null ? state.fileBytes() : 0) + state.walEndLsn() - walLsn;
  }

  /** Returns the size of the files and the WAL. */
  public long getTotalBytes() {
    return totalBytes;
  }

  public boolean hasNextMutation() {
    return !metadata.isEmpty()
        || fileIndexOffset < state.fileIndexBytes()
        || walEntryIndex < state.walEntryCount();
  }

  public void visitNextMutation(MutationVisitor visitor) throws IOException {
    if (!metadata.isEmpty()) {
      metadata.remove().visitMutations(visitor);
    } else if (fileIndexOffset < state.fileIndexBytes()) {
      visitFileEntry(visitor);
    } else {
      visitWal(visitor);
    }
  }

  private void visitFileEntry(MutationVisitor visitor) throws IOException {
    Path indexFile = directory.getFileIndexFile();
    int keyBytes = readBytes(indexFile, fileIndexOffset, Integer.BYTES).getInt();
    requireIntact(
        keyBytes > 0 && keyBytes < BackupKeys.CHUNK_BYTES / 2, indexFile, fileIndexOffset);
    FileEntry entry =
        FileEntry.decodeEntry(
            readBytes(indexFile, fileIndexOffset, FileEntry.HEADER_BYTES + keyBytes));
    Path path = directory.resolvePath(BackupKeys.decodePath(entry.key()));
    ByteBuffer suffix = BackupKeys.sliceSuffix(entry.key());
    boolean isChunk = suffix.remaining() == Long.BYTES;
    long fileOffset = isChunk ? suffix.getLong() : 0;
    requireIntact(
        fileOffset >= 0
            && entry.contentBytes() >= 0
            && entry.contentBytes() <= BackupKeys.CHUNK_BYTES,
        indexFile,
        fileIndexOffset);
    if (!(isChunk ? Files.isRegularFile(path) : Files.isDirectory(path))) {
      throw new CorruptDataException(path + " is missing");
    }
    ByteBuffer content =
        isChunk ? readBytes(path, fileOffset, entry.contentBytes()) : ByteBuffer.allocate(0);
    requireIntact(
        FileEntry.createEntry(entry.offset(), entry.key(), content).equals(entry),
        path,
        fileOffset);
    fileIndexOffset += FileEntry.HEADER_BYTES + keyBytes;
    if (entry.offset() == FileEntry.NO_OFFSET) {
      visitor.put(entry.key(), content);
    } else {
      visitor.append(entry.offset(), entry.key(), content);
    }
  }

  private void visitWal(MutationVisitor visitor) throws IOException {
    WalFormat format = directory.getServerDescription().walFormat();
    ByteBuffer indexEntry = readWalIndexEntry();
    long endLsn = indexEntry.getLong();
    int checksum = indexEntry.getInt();
    requireIntact(
        endLsn > walLsn && endLsn - walLsn <= WalCopier.BLOCK_BYTES,
        directory.getIndexFile(),
        walEntryIndex * BackupDirectory.WAL_INDEX_ENTRY_BYTES);
    walEntryIndex++;
    Path segment = directory.getSegmentFile(format.getSegmentStart(walLsn));
    long segmentOffset = walLsn % format.segmentBytes();
    ByteBuffer key = ByteBuffer.allocate(0);
    ByteBuffer content = readBytes(segment, segmentOffset, (int) (endLsn - walLsn));
    requireIntact(
        FileEntry.computeChecksum(walLsn, key, content) == checksum, segment, segmentOffset);
    visitor.append(walLsn, key, content);
    walLsn = endLsn;
  }

  private ByteBuffer readWalIndexEntry() throws IOException {
    int entryBytes = BackupDirectory.WAL_INDEX_ENTRY_BYTES;
    return readBytes(directory.getIndexFile(), walEntryIndex * entryBytes, entryBytes);
  }

  private static void requireIntact(boolean condition, Path path, long offset)
      throws CorruptDataException {
    if (!condition) {
      throw new CorruptDataException(path + " fails its checksum at offset " + offset);
    }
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
}
