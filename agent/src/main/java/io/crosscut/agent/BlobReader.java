package io.crosscut.agent;

import io.crosscut.core.frame.BlobExtent;
import io.crosscut.core.frame.Frames;
import io.crosscut.core.frame.SequenceId;
import io.crosscut.core.protocol.ShippingProtocol.Frame;
import io.crosscut.core.source.Source;
import io.crosscut.core.source.SourceDivergedException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;

/** Reads blob chunks as frames, on the source thread. */
final class BlobReader {
  static final int MAX_CHUNKS_PER_READ = 4;

  private final SequenceId sequence;
  private final Source source;
  private final byte[] chunk = new byte[Frames.TARGET_BYTES];
  private Map<UUID, Integer> nextChunkIndexes = new HashMap<>();

  BlobReader(SequenceId sequence, Source source) {
    this.sequence = sequence;
    this.source = source;
  }

  /** Reads chunks of a blob that a committed record refers to. */
  List<Frame> readCommittedChunks(BlobExtent blob, List<Integer> indexes) throws IOException {
    List<Frame> frames = new ArrayList<>();
    for (int index : indexes) {
      frames.add(
          readChunk(blob, index)
              .orElseThrow(
                  () ->
                      new SourceDivergedException(
                          "chunk " + index + " of committed blob " + blob.id() + " is missing")));
    }
    return frames;
  }

  /** Reads the next full chunks of uploads in progress; none if all written chunks were read. */
  List<Frame> readUploadedChunks() throws IOException {
    List<Frame> frames = new ArrayList<>();
    Map<UUID, Integer> updatedIndexes = new HashMap<>();
    for (Source.Upload upload : source.listUploads()) {
      BlobExtent written = new BlobExtent(upload.blobId(), upload.writtenBytes());
      int index = nextChunkIndexes.getOrDefault(upload.blobId(), 0);
      for (int limit = index + MAX_CHUNKS_PER_READ - frames.size();
          index < limit && written.getChunkBytes(index) == Frames.TARGET_BYTES;
          index++) {
        readChunk(written, index).ifPresent(frames::add);
      }
      updatedIndexes.put(upload.blobId(), index);
    }
    nextChunkIndexes = updatedIndexes;
    return frames;
  }

  private Optional<Frame> readChunk(BlobExtent blob, int index) throws IOException {
    int length = blob.getChunkBytes(index);
    return source.readBlob(
            blob.id(), BlobExtent.getChunkOffset(index), ByteBuffer.wrap(chunk, 0, length))
        ? Optional.of(Frames.encode(sequence, blob.getFrameSet(), index, chunk, length))
        : Optional.empty();
  }
}
