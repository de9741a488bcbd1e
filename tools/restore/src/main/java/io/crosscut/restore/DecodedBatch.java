package io.crosscut.restore;

import static java.util.Objects.requireNonNullElseGet;

import io.crosscut.connector.restore.SourceWriter;
import io.crosscut.connector.source.MutationReader;
import io.crosscut.connector.source.MutationWriter;
import io.crosscut.platform.Futures;
import io.crosscut.platform.codec.BinaryCodec;
import io.crosscut.platform.codec.ByteWriter;
import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.platform.codec.Hashes;
import io.crosscut.protocol.frame.BlobExtent;
import io.crosscut.protocol.frame.DeltaManifest;
import io.crosscut.protocol.frame.Frames;
import io.crosscut.protocol.frame.RecordBatch;
import io.crosscut.protocol.frame.SourceProgress;
import io.crosscut.protocol.frame.StreamChains;
import io.crosscut.protocol.message.ShippingProtocol.Frame;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive frames of one sequence, for which everything that does not depend on earlier records
 * is done ahead of the commit: the records are hashed and encoded, and their blobs are being
 * copied.
 */
final class DecodedBatch implements Closeable {
  /** The frames that belong to one delta. */
  private static final class Segment {
    final DeltaManifest manifest;
    final List<Frame> frames = new ArrayList<>();

    int recordCount;
    boolean endsDelta;

    Segment(DeltaManifest manifest) {
      this.manifest = manifest;
    }
  }

  /** The hashes that decoding passes to the commit. */
  private static final class HashBuffers {
    /** For each record, its stream index and then its hash. */
    final ByteWriter chainInput = new ByteWriter();

    final ByteWriter digestEntries = new ByteWriter();
  }

  private static final Queue<HashBuffers> IDLE_BUFFERS = new ArrayBlockingQueue<>(32);

  /** Every pooled buffer grows to the largest content that it has had. */
  private static final int MAX_IDLE_BUFFER_BYTES = 2 << 20;

  private static final int TARGET_BYTES = 1 << 20;
  private static final int MAX_SEGMENTS = 64;

  private final SourceWriter.Batch records;
  private final List<Segment> segments = new ArrayList<>();
  private final List<Future<Long>> blobSizes = new ArrayList<>();
  private final @Nullable DigestLog digestLog;
  private final @Nullable RecordFilter filter;
  private final HashBuffers buffers = requireNonNullElseGet(IDLE_BUFFERS.poll(), HashBuffers::new);
  private final MutationHasher hasher = new MutationHasher(this::addDigestEntry);
  private long contentBytes;
  private long remainingSkipCount;
  private long recordBytes;

  /**
   * The commit adds the mutations to {@code digestLog}, unless that is null. The hash chains also
   * cover the mutations that {@code filter} omits.
   */
  DecodedBatch(
      SourceWriter.Batch records, @Nullable DigestLog digestLog, @Nullable RecordFilter filter) {
    this.filter = filter;
    this.records = records;
    this.digestLog = digestLog;
  }

  void addFrame(DeltaManifest manifest, Frame frame) {
    getOpenSegment(manifest).frames.add(frame);
    contentBytes += frame.contentBytes();
  }

  void endDelta(DeltaManifest manifest) {
    getOpenSegment(manifest).endsDelta = true;
  }

  long getContentBytes() {
    return contentBytes;
  }

  boolean isEmpty() {
    return segments.isEmpty();
  }

  /** Blobs end a batch, because an interrupted restore copies all blobs of a batch again. */
  boolean isFull() {
    return contentBytes >= TARGET_BYTES
        || segments.size() >= MAX_SEGMENTS
        || (segments.getLast().endsDelta && !segments.getLast().manifest.blobs().isEmpty());
  }

  private Segment getOpenSegment(DeltaManifest manifest) {
    if (segments.isEmpty() || segments.getLast().endsDelta) {
      segments.add(new Segment(manifest));
    }
    return segments.getLast();
  }

  /**
   * Decodes all records but the first {@code skipCount}, which are already stored, and returns how
   * many later records are still to be skipped.
   */
  long decodeFrames(long skipCount, BlobCopier blobCopier, byte[] contentBuffer)
      throws IOException {
    remainingSkipCount = skipCount;
    ByteWriter filteredRecord = new ByteWriter();
    for (Segment segment : segments) {
      for (Frame frame : segment.frames) {
        RecordBatch.readRecords(
            Frames.decode(frame, contentBuffer),
            frame.contentBytes(),
            (streamIndex, bytes, offset, length) -> {
              if (remainingSkipCount > 0) {
                remainingSkipCount--;
                return;
              }
              hashRecord(segment, streamIndex, bytes, offset, length);
              if (filter == null) {
                storeRecord(segment, blobCopier, streamIndex, bytes, offset, length);
                return;
              }
              filteredRecord.clear();
              MutationReader.visitMutations(
                  bytes,
                  offset,
                  length,
                  filter.createVisitor(streamIndex, new MutationWriter(filteredRecord)));
              if (filteredRecord.getSize() > 0) {
                storeRecord(
                    segment,
                    blobCopier,
                    streamIndex,
                    filteredRecord.getArray(),
                    0,
                    filteredRecord.getSize());
              }
            });
      }
      segment.frames.clear();
    }
    return remainingSkipCount;
  }

  private void hashRecord(Segment segment, int streamIndex, byte[] bytes, int offset, int length)
      throws IOException {
    int streamCount = segment.manifest.chains().length;
    if (streamIndex >= streamCount) {
      throw new CorruptDataException(
          "a record has stream index "
              + streamIndex
              + ", but its source has "
              + streamCount
              + " streams");
    }
    segment.recordCount++;
    buffers.chainInput.writeLong(streamIndex);
    buffers.chainInput.writeLong(Hashes.computeHash(bytes, offset, length));
  }

  private void storeRecord(
      Segment segment, BlobCopier blobCopier, int streamIndex, byte[] bytes, int offset, int length)
      throws IOException {
    records.acceptRecord(streamIndex, bytes, offset, length);
    if (digestLog != null) {
      MutationReader.visitMutations(bytes, offset, length, hasher.selectStream(streamIndex));
    }
    recordBytes += length;
    if (!segment.manifest.blobs().isEmpty()) {
      BlobExtent.findReferences(
          bytes,
          offset,
          length,
          blob -> blobSizes.add(blobCopier.startCopy(segment.manifest.getEpoch(), blob)));
    }
  }

  private void addDigestEntry(long keyHigh, long keyLow, long entryHash) {
    buffers.digestEntries.writeLong(keyHigh);
    buffers.digestEntries.writeLong(keyLow);
    buffers.digestEntries.writeLong(entryHash);
  }

  /**
   * Waits for the blobs, commits the records after {@code previous}, and returns the new progress.
   */
  SourceProgress commitAfter(SourceProgress previous) throws IOException {
    long byteCount = previous.byteCount() + recordBytes;
    for (Future<Long> blobSize : blobSizes) {
      byteCount += Futures.awaitResult(blobSize);
    }
    StreamChains chains = new StreamChains(previous.chains());
    long recordCount = previous.recordCount();
    long nextNumber = previous.nextNumber();
    ByteBuffer chainInput = buffers.chainInput.asByteBuffer();
    for (Segment segment : segments) {
      extendChains(chains, chainInput, segment.recordCount);
      recordCount += segment.recordCount;
      if (segment.endsDelta) {
        if (!Arrays.equals(
            chains.addMarker(segment.manifest.markerEntry().marker()), segment.manifest.chains())) {
          throw new CorruptDataException(
              "the records in "
                  + previous.sequence().describeDelta(nextNumber)
                  + " do not match their hash chains");
        }
        nextNumber++;
        recordCount = 0;
      }
    }
    SourceProgress progress =
        new SourceProgress(
            previous.sequence(), nextNumber, recordCount, chains.copyChains(), byteCount);
    records.commitRecords(BinaryCodec.encode(progress, SourceProgress.class));
    if (digestLog != null) {
      addDigestEntries(digestLog, buffers.digestEntries.asByteBuffer());
    }
    return progress;
  }

  private static void extendChains(StreamChains chains, ByteBuffer chainInput, int recordCount) {
    for (int index = 0; index < recordCount; index++) {
      chains.addRecordHash((int) chainInput.getLong(), chainInput.getLong());
    }
  }

  private static void addDigestEntries(DigestLog digestLog, ByteBuffer entries) throws IOException {
    while (entries.hasRemaining()) {
      digestLog.addEntry(entries.getLong(), entries.getLong(), entries.getLong());
    }
  }

  /** Passes the buffers on to another batch, so it must be called only once. */
  @Override
  public void close() throws IOException {
    buffers.chainInput.clear();
    buffers.digestEntries.clear();
    if (buffers.chainInput.getArray().length + buffers.digestEntries.getArray().length
        <= MAX_IDLE_BUFFER_BYTES) {
      var _ = IDLE_BUFFERS.offer(buffers);
    }
    records.close();
  }
}
