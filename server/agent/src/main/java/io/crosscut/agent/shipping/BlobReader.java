package io.crosscut.agent.shipping;

import io.crosscut.agent.source.SourceAdapter;
import io.crosscut.connector.source.BlobReference;
import io.crosscut.connector.source.BlobSpool;
import io.crosscut.connector.source.SourceDamagedException;
import io.crosscut.connector.source.StagedUploads;
import io.crosscut.connector.source.UploadListing;
import io.crosscut.platform.codec.Hashes;
import io.crosscut.protocol.frame.BlobExtent;
import io.crosscut.protocol.frame.Frames;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.message.ShippingProtocol.Frame;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Reads blob chunks as frames, on the source thread. A standby never replaces a chunk that it has,
 * so every chunk is verified before it becomes a frame (rule 17). See journal/source-damage.md.
 */
final class BlobReader {
  /** {@code frames} is empty if there is {@code damage}, or if the blob is still being hashed. */
  record Result(List<Frame> frames, @Nullable String damage) {}

  /** {@code stagedUploads} are the listed uploads of a {@link StagedUploads}, once all are read. */
  record UploadChunks(List<Frame> frames, List<BlobExtent> stagedUploads) {}

  static final int MAX_CHUNKS_PER_READ = 4;

  /** Derives the checksum of each chunk from a pass that verifies the blob's SHA-256. */
  private final class HashPass {
    final BlobReference blob;
    final int[] checksums;
    private final MessageDigest digest = Hashes.createSha256();
    private int hashedCount;

    HashPass(BlobReference blob) {
      this.blob = blob;
      checksums = new int[BlobExtent.of(blob).getChunkCount()];
    }

    /** Hashes only a few chunks, so that no marker waits, and returns whether all are verified. */
    boolean hashChunks() throws IOException {
      int endIndex = Math.min(checksums.length, hashedCount + MAX_CHUNKS_PER_READ);
      while (hashedCount < endIndex) {
        int length = readChunk(BlobExtent.of(blob), hashedCount);
        digest.update(chunk, 0, length);
        checksums[hashedCount++] = Hashes.computeCrc32c(chunk, 0, length);
        if (hashedCount == checksums.length
            && !MessageDigest.isEqual(digest.digest(), blob.sha256())) {
          throw new SourceDamagedException("blob " + blob.id() + " fails its SHA-256 check");
        }
      }
      return hashedCount == checksums.length;
    }
  }

  private final SequenceId sequence;
  private final SourceAdapter source;
  private final byte[] chunk = new byte[Frames.TARGET_BYTES];
  private Map<UUID, Integer> nextChunkIndexes = new HashMap<>();

  /** For the most recent blob whose chunks the source cannot verify. */
  private @Nullable HashPass hashPass;

  BlobReader(SequenceId sequence, SourceAdapter source) {
    this.sequence = sequence;
    this.source = source;
  }

  /** Reads chunks of a blob that a committed record refers to. */
  Result readCommittedChunks(BlobReference blob, List<Integer> indexes) throws IOException {
    try {
      return new Result(readVerifiedChunks(blob, indexes), null);
    } catch (SourceDamagedException e) {
      hashPass = null;
      return new Result(List.of(), e.getMessage());
    }
  }

  /** Returns no frame if {@code spool} lacks a chunk. It may run on any thread. */
  List<Frame> readSpooledChunks(BlobSpool spool, BlobExtent blob, List<Integer> indexes) {
    byte[] buffer = new byte[BlobSpool.CHUNK_BYTES];
    List<Frame> frames = new ArrayList<>();
    for (int index : indexes) {
      int length = blob.getChunkBytes(index);
      if (!spool.readChunk(blob.id(), index, ByteBuffer.wrap(buffer, 0, length))) {
        return List.of();
      }
      frames.add(Frames.encode(sequence, blob.getFrameSet(), index, buffer, length));
    }
    return frames;
  }

  /**
   * Reads the next full chunks of uploads in progress; none if all written chunks were read.
   *
   * @param isStoredByUpload for earlier {@link UploadChunks#stagedUploads}. One that two standbys
   *     do not have is read again
   */
  UploadChunks readUploadedChunks(Map<UUID, Boolean> isStoredByUpload) throws IOException {
    for (Map.Entry<UUID, Boolean> upload : isStoredByUpload.entrySet()) {
      if (upload.getValue()) {
        source.recordStoredUpload(upload.getKey());
      } else {
        nextChunkIndexes.remove(upload.getKey());
      }
    }
    List<Frame> frames = new ArrayList<>();
    List<BlobExtent> uploads = new ArrayList<>();
    Map<UUID, Integer> updatedIndexes = new HashMap<>();
    for (UploadListing.Upload upload : source.listUploads()) {
      BlobExtent written = new BlobExtent(upload.blobId(), upload.writtenBytes());
      uploads.add(written);
      int index = nextChunkIndexes.getOrDefault(upload.blobId(), 0);
      for (int limit = index + MAX_CHUNKS_PER_READ - frames.size();
          index < limit && written.getChunkBytes(index) == Frames.TARGET_BYTES;
          index++) {
        try {
          frames.add(encodeChunk(written, index, readChunk(written, index)));
        } catch (SourceDamagedException _) {
          // The chunk is read again if a record commits the upload.
        }
      }
      updatedIndexes.put(upload.blobId(), index);
    }
    nextChunkIndexes = updatedIndexes;
    return new UploadChunks(
        frames, source.stagesUploads() && frames.isEmpty() ? uploads : List.of());
  }

  private List<Frame> readVerifiedChunks(BlobReference blob, List<Integer> indexes)
      throws IOException {
    if (hashPass == null || !hashPass.blob.id().equals(blob.id())) {
      hashPass = source.verifiesChunks(blob.id()) ? null : new HashPass(blob);
    }
    HashPass pass = hashPass;
    if (pass != null && !pass.hashChunks()) {
      return List.of();
    }
    BlobExtent extent = BlobExtent.of(blob);
    List<Frame> frames = new ArrayList<>();
    for (int index : indexes) {
      int length = readChunk(extent, index);
      if (pass != null && Hashes.computeCrc32c(chunk, 0, length) != pass.checksums[index]) {
        throw new SourceDamagedException(
            "chunk " + index + " of blob " + blob.id() + " has changed since its SHA-256 check");
      }
      frames.add(encodeChunk(extent, index, length));
    }
    return frames;
  }

  /** Reads into {@link #chunk}, and returns the length. */
  private int readChunk(BlobExtent blob, int index) throws IOException {
    int length = blob.getChunkBytes(index);
    if (!source.readBlob(
        blob.id(), BlobExtent.getChunkOffset(index), ByteBuffer.wrap(chunk, 0, length))) {
      throw new SourceDamagedException("blob " + blob.id() + " is missing or truncated");
    }
    return length;
  }

  private Frame encodeChunk(BlobExtent blob, int index, int length) {
    return Frames.encode(sequence, blob.getFrameSet(), index, chunk, length);
  }
}
