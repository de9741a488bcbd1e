package io.crosscut.postgres.base;

import static io.crosscut.connector.source.StagedUploads.CHUNK_BYTES;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.crosscut.connector.source.BlobReference;
import io.crosscut.connector.source.MutationWriter;
import io.crosscut.connector.source.SourceDamagedException;
import io.crosscut.platform.Disk;
import io.crosscut.platform.DiskFile;
import io.crosscut.platform.PrivateFiles;
import io.crosscut.platform.codec.ByteWriter;
import io.crosscut.platform.codec.Hashes;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/**
 * A base backup as blobs on the agent's disk. Each part is a series of puts with their lengths, and
 * then zeros. It is not synced, because only the writing process reads it, and checks each chunk.
 */
public final class PartSpool implements BaseFiles {
  /** A part ends with the put that crosses this size. */
  private static final int TARGET_PART_BYTES = (32 << 20) - CHUNK_BYTES / 2;

  private final Disk disk;
  private final Path directory;
  private final long baseId;
  private final List<BlobReference> parts = new ArrayList<>();
  private final List<int[]> checksumsByPart = new ArrayList<>();
  private final List<Integer> chunkChecksums = new ArrayList<>();
  private final MessageDigest digest = Hashes.createSha256();
  private final ByteBuffer chunk = ByteBuffer.allocate(CHUNK_BYTES);
  private final ByteWriter mutation = new ByteWriter();

  public PartSpool(Disk disk, Path directory, long baseId) throws IOException {
    this.disk = disk;
    this.directory = PrivateFiles.createDirectories(directory);
    this.baseId = baseId;
  }

  @Override
  public void requireFreeBytes(long requiredBytes) throws IOException {
    BackupDirectory.requireFreeBytes(disk, directory, requiredBytes);
  }

  public void describeServer(ServerDescription description) throws IOException {
    writePut(UTF_8.encode(BackupKeys.SERVER), UTF_8.encode(description.encodeJson()));
  }

  @Override
  public void createDirectory(String path) throws IOException {
    writePut(BackupKeys.encodeDirectoryKey(path), ByteBuffer.allocate(0));
  }

  @Override
  public void writeFile(String path, long offset, ByteBuffer content) throws IOException {
    writePut(BackupKeys.encodeChunkKey(path, offset), content);
  }

  /** Ends the last part, and returns all. */
  public List<BlobReference> finishParts() throws IOException {
    finishPart();
    return List.copyOf(parts);
  }

  /** Reads one chunk of a finished part. Returns false if {@code destination} is no such chunk. */
  public boolean readChunk(int partIndex, long offset, ByteBuffer destination) throws IOException {
    int[] checksums = checksumsByPart.get(partIndex);
    if (offset % CHUNK_BYTES != 0
        || offset / CHUNK_BYTES >= checksums.length
        || destination.remaining() != CHUNK_BYTES) {
      return false;
    }
    Path path = getPartFile(partIndex);
    try (DiskFile file = disk.openForReading(path)) {
      file.read(chunk.clear(), offset);
    } catch (EOFException | NoSuchFileException e) {
      throw new SourceDamagedException(path + " is missing or truncated");
    }
    if (Hashes.computeCrc32c(chunk.array(), 0, CHUNK_BYTES)
        != checksums[(int) (offset / CHUNK_BYTES)]) {
      throw new SourceDamagedException(path + " fails its checksum at offset " + offset);
    }
    destination.put(chunk.array());
    return true;
  }

  public void deletePart(int partIndex) throws IOException {
    disk.delete(getPartFile(partIndex));
  }

  private void writePut(ByteBuffer key, ByteBuffer value) throws IOException {
    mutation.clear();
    new MutationWriter(mutation).put(key, value);
    writeBytes(ByteBuffer.allocate(Integer.BYTES).putInt(0, mutation.getSize()));
    writeBytes(mutation.asByteBuffer());
    if (chunkChecksums.size() * CHUNK_BYTES + chunk.position() >= TARGET_PART_BYTES) {
      finishPart();
    }
  }

  private void finishPart() throws IOException {
    writeBytes(ByteBuffer.allocate(Integer.BYTES));
    writeBytes(ByteBuffer.allocate(chunk.remaining() % CHUNK_BYTES));
    long sizeBytes = (long) chunkChecksums.size() * CHUNK_BYTES;
    parts.add(new BlobReference(new UUID(baseId, parts.size()), sizeBytes, digest.digest()));
    checksumsByPart.add(chunkChecksums.stream().mapToInt(Integer::intValue).toArray());
    chunkChecksums.clear();
  }

  private void writeBytes(ByteBuffer bytes) throws IOException {
    for (int index = bytes.position(); index < bytes.limit(); ) {
      int length = Math.min(chunk.remaining(), bytes.limit() - index);
      chunk.put(bytes.slice(index, length));
      index += length;
      if (!chunk.hasRemaining()) {
        try (DiskFile file = disk.openForWriting(getPartFile(parts.size()))) {
          file.write(chunk.flip(), (long) chunkChecksums.size() * CHUNK_BYTES);
        }
        digest.update(chunk.array());
        chunkChecksums.add(Hashes.computeCrc32c(chunk.array(), 0, CHUNK_BYTES));
        chunk.clear();
      }
    }
  }

  private Path getPartFile(int partIndex) {
    return directory.resolve(Integer.toString(partIndex));
  }
}
