package io.crosscut.postgres.base;

import io.crosscut.connector.restore.FileBlobWriter;
import io.crosscut.connector.restore.SourceWriter.BlobWriter;
import io.crosscut.connector.source.BlobReference;
import io.crosscut.connector.source.MutationReader;
import io.crosscut.connector.source.MutationVisitor;
import io.crosscut.connector.source.RecordSink;
import io.crosscut.platform.Disk;
import io.crosscut.platform.DiskFile;
import io.crosscut.platform.PrivateFiles;
import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.platform.codec.Hashes;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.UUID;

/** The blobs of a restore, which a {@link PartSpool} has written. Thread-safe. */
public final class RestoredParts {
  private static final int READ_BYTES = 1 << 20;

  private final Disk disk;
  private final Path directory;

  RestoredParts(Disk disk, Path directory) {
    this.disk = disk;
    this.directory = directory;
  }

  public BlobWriter createPart(UUID blobId) throws IOException {
    PrivateFiles.createDirectories(directory);
    return new FileBlobWriter(disk, directory, disk.openForWriting(getFile(blobId)));
  }

  /** Throws {@link CorruptDataException} unless the file of {@code part} has its SHA-256. */
  public void verifyPart(BlobReference part) throws IOException {
    MessageDigest digest = Hashes.createSha256();
    for (long offset = 0; offset < part.size(); offset += READ_BYTES) {
      digest.update(readBytes(part, offset, (int) Math.min(READ_BYTES, part.size() - offset)));
    }
    if (!MessageDigest.isEqual(digest.digest(), part.sha256())) {
      throw new CorruptDataException(getFile(part.id()) + " fails its SHA-256 check");
    }
  }

  /** Passes the puts in {@code part} to {@code visitor}. */
  void extractPart(BlobReference part, MutationVisitor visitor) throws IOException {
    for (long offset = 0; ; ) {
      int length = readBytes(part, offset, Integer.BYTES).getInt();
      if (length == 0) {
        return;
      }
      if (length < 0 || length > RecordSink.MAX_RECORD_BYTES) {
        throw new CorruptDataException(getFile(part.id()) + " is damaged at offset " + offset);
      }
      byte[] mutation = readBytes(part, offset + Integer.BYTES, length).array();
      MutationReader.visitMutations(mutation, 0, length, visitor);
      offset += Integer.BYTES + length;
    }
  }

  void deletePart(UUID blobId) throws IOException {
    disk.delete(getFile(blobId));
  }

  private ByteBuffer readBytes(BlobReference part, long offset, int length) throws IOException {
    try (DiskFile file = disk.openForReading(getFile(part.id()))) {
      ByteBuffer bytes = ByteBuffer.allocate(length);
      file.read(bytes, offset);
      return bytes.flip();
    } catch (EOFException | NoSuchFileException e) {
      throw new CorruptDataException(getFile(part.id()) + " is missing or truncated");
    }
  }

  private Path getFile(UUID blobId) {
    return directory.resolve(blobId.toString());
  }
}
