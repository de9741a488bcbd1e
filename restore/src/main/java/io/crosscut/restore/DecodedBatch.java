package io.crosscut.restore;

import io.crosscut.catalog.Futures;
import io.crosscut.core.codec.Cbor;
import io.crosscut.core.codec.CorruptDataException;
import io.crosscut.core.codec.Hashes;
import io.crosscut.core.frame.BlobExtent;
import io.crosscut.core.frame.DeltaManifest;
import io.crosscut.core.frame.RecordBatch;
import io.crosscut.core.frame.StreamChains;
import io.crosscut.core.restore.SourceWriter;
import io.crosscut.core.source.BlobReference;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.PrimitiveIterator;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive records of one delta, for which everything that does not depend on earlier records is
 * done ahead of the commit: they are hashed and encoded, and their blobs are being copied.
 */
final class DecodedBatch implements Closeable {
  private final SourceWriter.Batch records;
  private final int streamCount;
  private final Consumer<BlobReference> blobConsumer;
  private final List<Future<Long>> blobSizes = new ArrayList<>();

  /** For each record, its stream index and then its hash. */
  private final LongStream.Builder chainInput = LongStream.builder();

  private long remainingSkipCount;
  private long recordBytes;

  /** The first {@code skipCount} records are ignored, because they are already stored. */
  DecodedBatch(
      SourceWriter.Batch records,
      int streamCount,
      long skipCount,
      Function<BlobReference, Future<Long>> blobCopier) {
    this.records = records;
    this.streamCount = streamCount;
    remainingSkipCount = skipCount;
    blobConsumer = blob -> blobSizes.add(blobCopier.apply(blob));
  }

  /** Adds the records of frames, and returns how many later records are still to be skipped. */
  long addFrames(List<byte[]> contents) throws IOException {
    for (byte[] content : contents) {
      RecordBatch.readRecords(content, this::addRecord);
    }
    return remainingSkipCount;
  }

  private void addRecord(int streamIndex, byte[] bytes, int offset, int length) throws IOException {
    if (remainingSkipCount > 0) {
      remainingSkipCount--;
      return;
    }
    if (streamIndex >= streamCount) {
      throw new CorruptDataException(
          "a record has stream index "
              + streamIndex
              + ", but its source has "
              + streamCount
              + " streams");
    }
    BlobExtent.findReferences(bytes, offset, length, blobConsumer);
    chainInput.add(streamIndex).add(Hashes.computeHash(bytes, offset, length));
    records.acceptRecord(streamIndex, bytes, offset, length);
    recordBytes += length;
  }

  /**
   * Waits for the blobs, commits the records after {@code previous}, and returns the new progress.
   *
   * @param endedDelta the manifest of the delta if this is its last batch
   */
  SourceProgress commitAfter(SourceProgress previous, @Nullable DeltaManifest endedDelta)
      throws IOException {
    long byteCount = previous.byteCount() + recordBytes;
    for (Future<Long> blobSize : blobSizes) {
      byteCount += Futures.awaitResult(blobSize);
    }
    StreamChains chains = new StreamChains(previous.chains());
    long recordCount = previous.recordCount();
    for (PrimitiveIterator.OfLong input = chainInput.build().iterator(); input.hasNext(); ) {
      chains.addRecordHash((int) input.nextLong(), input.nextLong());
      recordCount++;
    }
    long nextNumber = previous.nextNumber();
    if (endedDelta != null) {
      if (!Arrays.equals(
          chains.addMarker(endedDelta.markerEntry().marker()), endedDelta.chains())) {
        throw new CorruptDataException(
            "the records in "
                + previous.sequence().describeDelta(nextNumber)
                + " do not match their hash chains");
      }
      nextNumber++;
      recordCount = 0;
    }
    SourceProgress progress =
        new SourceProgress(
            previous.sequence(), nextNumber, recordCount, chains.copyChains(), byteCount);
    records.commitRecords(Cbor.encode(progress));
    return progress;
  }

  @Override
  public void close() throws IOException {
    records.close();
  }
}
