package io.crosscut.s3.record;

import static io.crosscut.connector.source.BlobSpool.CHUNK_BYTES;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.crosscut.connector.source.BlobReference;
import io.crosscut.platform.codec.Hashes;
import io.crosscut.s3.bucket.Bucket;
import io.crosscut.s3.bucket.ObjectHeader;
import io.crosscut.s3.bucket.ObjectVersion;
import io.crosscut.s3.bucket.Retries;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.UUID;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One large object: a checksum of each chunk, and the content in a temporary file. The file is
 * unlinked while it is open, so a killed agent leaves none. Without it, the content is downloaded a
 * second time. One thread downloads, then one reads, and any may close.
 */
final class SpooledBlob {
  private static final Logger LOGGER = LoggerFactory.getLogger(SpooledBlob.class);

  /** The size of each request of the second download. */
  private static final int RANGE_BYTES = 16 * CHUNK_BYTES;

  private final Bucket bucket;
  private final ObjectVersion version;
  private final @Nullable Path directory;
  private byte[] header = new byte[0];
  private byte[] range = new byte[0];
  private long rangeOffset;

  /** Empty until the download has succeeded. */
  private volatile int[] checksums = new int[0];

  private volatile @Nullable FileChannel file;
  private volatile boolean isClosed;

  /** Uses no file if {@code directory} is null. */
  SpooledBlob(Bucket bucket, ObjectVersion version, @Nullable Path directory) {
    this.bucket = bucket;
    this.version = version;
    this.directory = directory;
  }

  long getContentBytes() {
    return version.size();
  }

  long getFileBytes() {
    return directory == null ? 0 : version.size();
  }

  /** Can be called again after a failure. */
  BlobReference downloadContent(UUID blobId) throws IOException {
    if (directory != null && file == null) {
      openFile(directory);
    }
    Download download = bucket.readObject(version, 0, version.size(), this::copyContent);
    checksums = download.checksums;
    return new BlobReference(blobId, getSize(), download.sha256);
  }

  /** Returns false if {@code destination} does not match a chunk, or that cannot be read intact. */
  boolean readChunk(int chunkIndex, ByteBuffer destination) {
    long offset = (long) chunkIndex * CHUNK_BYTES;
    if (isClosed
        || chunkIndex >= checksums.length
        || destination.remaining() != Math.min(CHUNK_BYTES, getSize() - offset)) {
      return false;
    }
    FileChannel current = file;
    if (current != null) {
      try {
        ByteBuffer chunk = destination.slice();
        while (chunk.hasRemaining()) {
          if (current.read(chunk, offset + chunk.position()) < 0) {
            throw new EOFException("the file ends before offset " + (offset + chunk.limit()));
          }
        }
        verifyChunk(chunkIndex, destination);
        return true;
      } catch (IOException e) {
        discardFile(e);
      }
    }
    try {
      if (offset < rangeOffset || offset >= rangeOffset + range.length) {
        range = Retries.retryFor(Retries.RESTART_DURATION, () -> downloadRange(offset));
        rangeOffset = offset;
      }
      destination.slice().put(range, (int) (offset - rangeOffset), destination.remaining());
      verifyChunk(chunkIndex, destination);
      return true;
    } catch (IOException e) {
      // The agent's next read meets and reports the same failure, if that persists.
      LOGGER.debug("cannot read chunk {} of {}", chunkIndex, version.describeVersion(), e);
      return false;
    }
  }

  void close() {
    isClosed = true;
    closeFile();
  }

  private record Download(byte[] sha256, int[] checksums) {}

  private long getSize() {
    return header.length + version.size();
  }

  private Download copyContent(ObjectHeader objectHeader, InputStream content) throws IOException {
    header = objectHeader.encodeHeader();
    MessageDigest sha256 = Hashes.createSha256();
    int[] chunkChecksums = new int[Math.toIntExact(Math.ceilDiv(getSize(), CHUNK_BYTES))];
    byte[] chunk = new byte[CHUNK_BYTES];
    for (int index = 0; index < chunkChecksums.length; index++) {
      if (Thread.currentThread().isInterrupted()) {
        throw new InterruptedIOException("the download is cancelled");
      }
      long offset = (long) index * CHUNK_BYTES;
      int length = (int) Math.min(CHUNK_BYTES, getSize() - offset);
      int headerLength = copyHeader(offset, chunk);
      readFully(content, chunk, headerLength, length - headerLength);
      sha256.update(chunk, 0, length);
      chunkChecksums[index] = Hashes.computeCrc32c(chunk, 0, length);
      writeChunk(offset, ByteBuffer.wrap(chunk, 0, length));
    }
    return new Download(sha256.digest(), chunkChecksums);
  }

  /** Returns up to {@link #RANGE_BYTES} of the header and the content, from {@code offset}. */
  private byte[] downloadRange(long offset) throws IOException {
    int length = (int) Math.min(RANGE_BYTES, getSize() - offset);
    long contentOffset = Math.max(0, offset - header.length);
    return bucket.readObject(
        version,
        contentOffset,
        offset + length - header.length - contentOffset,
        (_, content) -> {
          byte[] bytes = new byte[length];
          int headerLength = copyHeader(offset, bytes);
          readFully(content, bytes, headerLength, length - headerLength);
          return bytes;
        });
  }

  /** Copies the part of the header from {@code offset} that fits, and returns its length. */
  private int copyHeader(long offset, byte[] destination) {
    int headerOffset = (int) Math.min(offset, header.length);
    int length = Math.min(header.length - headerOffset, destination.length);
    System.arraycopy(header, headerOffset, destination, 0, length);
    return length;
  }

  private void readFully(InputStream input, byte[] bytes, int offset, int length)
      throws IOException {
    if (input.readNBytes(bytes, offset, length) < length) {
      throw new EOFException("the reply for " + version.describeVersion() + " is short");
    }
  }

  /** Advances {@code chunk} to its limit only if it is intact. */
  private void verifyChunk(int chunkIndex, ByteBuffer chunk) throws IOException {
    CRC32C checksum = new CRC32C();
    checksum.update(chunk.duplicate());
    if ((int) checksum.getValue() != checksums[chunkIndex]) {
      throw new IOException("chunk " + chunkIndex + " differs from its first download");
    }
    chunk.position(chunk.limit());
  }

  private void openFile(Path parent) {
    try {
      file =
          FileChannel.open(
              Files.createTempFile(parent, "crosscut-s3", null), READ, WRITE, DELETE_ON_CLOSE);
    } catch (IOException e) {
      discardFile(e);
    }
    if (isClosed) {
      closeFile();
    }
  }

  private void writeChunk(long offset, ByteBuffer chunk) {
    FileChannel current = file;
    try {
      while (current != null && chunk.hasRemaining()) {
        current.write(chunk, offset + chunk.position());
      }
    } catch (IOException e) {
      discardFile(e);
    }
  }

  private void discardFile(IOException cause) {
    if (!isClosed && !Thread.currentThread().isInterrupted()) {
      LOGGER.warn(
          "{} is downloaded twice, because its temporary file in {} has failed: {}",
          version.describeVersion(),
          directory,
          cause.toString());
    }
    closeFile();
  }

  private void closeFile() {
    FileChannel current = file;
    file = null;
    try {
      if (current != null) {
        current.close();
      }
    } catch (IOException e) {
      LOGGER.warn("cannot close a temporary file in {}: {}", directory, e.toString());
    }
  }
}
