package io.crosscut.agent.seeding;

import io.crosscut.agent.shipping.TransferBatch;
import io.crosscut.connector.source.RecordSink;
import io.crosscut.connector.source.SourceSnapshot;
import io.crosscut.platform.EventLoop;
import io.crosscut.platform.Worker;
import io.crosscut.platform.codec.ByteWriter;
import io.crosscut.protocol.frame.BaseEncoder;
import io.crosscut.protocol.frame.DeltaManifest;
import io.crosscut.protocol.frame.Frames;
import io.crosscut.protocol.frame.RecordBatch;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.frame.Transfer;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Turns a snapshot into the transfers of a base, ahead of the send window. One thread reads and
 * another compresses, so that neither waits for the source thread or delays its markers.
 * Measurements: journal/seeding-speed.md.
 */
public final class SnapshotReader {
  /** The threads that an agent's readers share. */
  public record Threads(Worker reader, Worker encoder) {
    public static Threads create(EventLoop loop) {
      return new Threads(
          loop.createWorker("snapshot-reader"), loop.createWorker("snapshot-encoder"));
    }
  }

  /** Records in the format of {@link RecordBatch}. */
  private record Records(byte[] bytes, boolean last) {}

  /** Transfers, and the size of the records that they encode. */
  private record EncodedBatch(TransferBatch batch, int recordBytes) {}

  private static final int MAX_READ_AHEAD_BATCHES = 16;

  /** A read can exceed its target by one record of {@link RecordSink#MAX_RECORD_BYTES}. */
  private static final long MAX_READ_AHEAD_BYTES = 16 << 20;

  private final Threads threads;
  private final SourceSnapshot snapshot;
  private final BaseEncoder encoder;
  private final Runnable batchListener;
  private final ByteWriter readBuffer = new ByteWriter();
  private final Queue<EncodedBatch> batches = new ConcurrentLinkedQueue<>();
  private final AtomicLong untakenBytes = new AtomicLong();
  private int runningBatchCount;

  private long takenPartNumber = 1;
  private volatile boolean readingEnded;
  private volatile long partCount = Long.MAX_VALUE;
  private volatile @Nullable IOException failure;

  /**
   * Calls {@code batchListener} on the event loop when {@link #takeBatch} may have a new result.
   */
  SnapshotReader(Threads threads, SequenceId base, OpenSnapshot opened, Runnable batchListener) {
    this.threads = threads;
    this.batchListener = batchListener;
    snapshot = opened.snapshot();
    encoder = new BaseEncoder(base, opened.streamCount());
  }

  /** Returns {@code Long.MAX_VALUE} until the last part is encoded. */
  long getPartCount() {
    return partCount;
  }

  /** Replaces the batches that were taken. */
  void readAhead() {
    while (!readingEnded && runningBatchCount + batches.size() < MAX_READ_AHEAD_BATCHES) {
      runningBatchCount++;
      threads
          .reader()
          .submit(
              this::readRecords,
              records ->
                  threads.encoder().submit(() -> encodeRecords(records), _ -> finishBatch()));
    }
  }

  /**
   * Runs on the source thread. Removes and returns the transfers that are ready, or throws the
   * failure of a read.
   */
  TransferBatch takeBatch() throws IOException {
    IOException cause = failure;
    if (cause != null) {
      throw cause;
    }
    List<Transfer> transfers = new ArrayList<>();
    for (EncodedBatch encoded = batches.poll(); encoded != null; encoded = batches.poll()) {
      transfers.addAll(encoded.batch.transfers());
      takenPartNumber = encoded.batch.epoch();
      untakenBytes.addAndGet(-encoded.recordBytes);
    }
    return new TransferBatch(transfers, takenPartNumber, true);
  }

  /** Stops reading, and runs {@code callback} once the snapshot may be closed. */
  void stopReading(Runnable callback) {

    readingEnded = true;
    threads.reader().submit(() -> true, _ -> callback.run());
  }

  private Records readRecords() {
    readBuffer.clear();
    boolean last = false;
    try {
      // The sizes of the earlier reads were unknown when this one was submitted.
      last =
          !readingEnded
              && untakenBytes.get() < MAX_READ_AHEAD_BYTES
              && snapshot.readRecords(
                  Frames.TARGET_BYTES,
                  (streamIndex, bytes, offset, length) ->
                      RecordBatch.appendRecord(readBuffer, streamIndex, bytes, offset, length));
    } catch (IOException e) {
      failure = e;
    }
    if (last || failure != null) {
      readingEnded = true;
    }
    untakenBytes.addAndGet(readBuffer.getSize());
    return new Records(Arrays.copyOf(readBuffer.getArray(), readBuffer.getSize()), last);
  }

  private boolean encodeRecords(Records records) throws IOException {
    RecordBatch.readRecords(records.bytes(), encoder);
    if (records.last()) {
      partCount = encoder.getPartNumber();
      encoder.finishBase(new DeltaManifest.BaseEnd(null));
    }
    return batches.add(
        new EncodedBatch(
            new TransferBatch(encoder.takeTransfers(), encoder.getPartNumber(), records.last()),
            records.bytes().length));
  }

  private void finishBatch() {
    runningBatchCount--;
    readAhead();
    batchListener.run();
  }
}
