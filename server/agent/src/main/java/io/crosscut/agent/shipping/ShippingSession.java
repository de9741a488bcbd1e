package io.crosscut.agent.shipping;

import static java.util.Objects.requireNonNull;

import io.crosscut.agent.source.SourceAccess;
import io.crosscut.agent.source.SourceContext;
import io.crosscut.connector.source.BlobSpool;
import io.crosscut.platform.Worker;
import io.crosscut.protocol.frame.BlobExtent;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.frame.Transfer;
import io.crosscut.protocol.frame.Transfer.BlobTransfer;
import io.crosscut.protocol.frame.Transfer.FrameTransfer;
import io.crosscut.protocol.message.ShippingProtocol.Frame;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Moves deltas from the source into the send window in epoch order, and unfinished uploads when
 * nothing else is waiting. It reads only what the window can take, so the backlog stays on disk.
 */
public final class ShippingSession {
  private static final int MAX_TRANSFERS_BEFORE_READ_AHEAD = 4;

  /**
   * A read of a source with a spool waits for the closure rounds, and starts the next downloads.
   */
  private static final int MAX_TRANSFERS_BEFORE_SPOOLING = 24;

  private static final int POLLS_PER_UPLOAD_LISTING = 3;

  /** Bounds the work of one poll, however many blobs a delta has. */
  private static final int MAX_CHECKED_BLOBS_PER_POLL = 1024;

  private static final int MAX_PREFETCHED_BLOBS = 32;

  /** Within one chunk, and small enough that a read of all prefetched blobs delays no marker. */
  private static final int MAX_PREFETCHED_BLOB_BYTES = 32 << 10;

  private final SourceAccess access;
  private final Worker.Task<TransferBatch> recordReader;
  private final @Nullable BlobSpool blobSpool;
  private final BlobReader blobReader;
  private final DamagedBlobs damagedBlobs;
  private final SendWindow window;
  private final LongUnaryOperator windowLimit;
  private final Deque<Transfer> transfers = new ArrayDeque<>();

  /** The blobs that were sent, until a poll finds that a node has completed their delta. */
  private final Deque<BlobTransfer> sentBlobs = new ArrayDeque<>();

  private final Runnable failureListener;
  private final Runnable restartListener;
  private Map<UUID, BlobReader.Result> prefetchedBlobs = new HashMap<>();
  private List<BlobExtent> stagedUploads = List.of();
  private long readingEpoch;
  private long contentBytes;
  private long pollCount;
  private boolean recordsDue = true;
  private boolean uploadsDue;
  private boolean reading;

  /** For the first of {@link #transfers}. It can overlap a read of records, which only appends. */
  private boolean readingSpool;

  private boolean closed;

  /**
   * {@code windowLimit} gives the window's size in bytes for an epoch; 0 stands for uploads. {@code
   * restartListener} must replace the session, because {@code recordReader} has failed after an
   * unknown number of records. The session closes {@code blobSpool}.
   */
  public ShippingSession(
      SourceContext context,
      SequenceId sequence,
      Worker.Task<TransferBatch> recordReader,
      @Nullable BlobSpool blobSpool,
      SendWindow window,
      LongUnaryOperator windowLimit,
      long firstEpoch,
      Runnable failureListener,
      Runnable restartListener) {
    access = context.access();
    this.recordReader = recordReader;
    this.blobSpool = blobSpool;
    this.failureListener = failureListener;
    this.restartListener = restartListener;
    blobReader = new BlobReader(sequence, context.source());
    damagedBlobs = new DamagedBlobs(context, sequence);
    this.window = window;
    this.windowLimit = windowLimit;
    readingEpoch = firstEpoch;
  }

  /** Returns the oldest epoch that is not completely in the window. */
  long getSendingEpoch() {
    return transfers.isEmpty() ? readingEpoch : transfers.getFirst().epoch();
  }

  /** Returns the uncompressed size of the frames so far, without unfinished uploads. */
  public long getContentBytes() {
    return contentBytes;
  }

  /** Returns whether the source thread is reading or compressing for this session. */
  boolean isReading() {
    return reading || readingSpool;
  }

  public DamagedBlobs getDamagedBlobs() {
    return damagedBlobs;
  }

  /** Looks for new records, markers and uploads. */
  void pollSource() {
    recordsDue = true;
    uploadsDue |= pollCount++ % POLLS_PER_UPLOAD_LISTING == 0;
    requeueDiscardedBlob();
    fillWindow();
  }

  void fillWindow() {
    if (!reading && !readingSpool) {
      // First, because the window may be closed to later epochs, as after a move.
      damagedBlobs.runTimers(transfers::addFirst);
    }

    while (hasWork() && window.hasCapacity(windowLimit.applyAsLong(getSendingEpoch()))) {
      Transfer next = transfers.peekFirst();
      if (readingSpool) {
        return;
      } else if (next instanceof FrameTransfer(long epoch, Frame frame)) {
        // The source thread compresses the next batch while this thread encrypts and sends.
        if (!reading && areRecordsDue() && transfers.size() <= getReadAheadThreshold()) {
          readRecords();
        }
        transfers.removeFirst();
        window.addFrame(epoch, frame);
        contentBytes += frame.contentBytes();
      } else if (reading && !isSpooled(next)) {
        return;
      } else if (next instanceof BlobTransfer blob) {
        readChunks(blob);
      } else if (areRecordsDue()) {
        readRecords();
      } else if (uploadsDue && window.hasCapacity(windowLimit.applyAsLong(0))) {
        readUploads();
      } else {
        return;
      }
    }
  }

  void close() {
    closed = true;
    damagedBlobs.close();
    if (blobSpool != null) {
      blobSpool.close();
    }
  }

  /** A node that trims its log discards an upload's chunks until it has the delta's manifest. */
  private void requeueDiscardedBlob() {
    for (int count = Math.min(sentBlobs.size(), MAX_CHECKED_BLOBS_PER_POLL); count > 0; count--) {
      BlobTransfer sent = sentBlobs.removeFirst();
      if (window.isDeltaComplete(sent.epoch())) {
        continue;
      }
      if (!reading
          && !readingSpool
          && sent.epoch() <= getSendingEpoch()
          && windowLimit.applyAsLong(sent.epoch()) > 0
          && listNeededChunks(sent).findAny().isPresent()) {
        transfers.addFirst(sent);
      } else {
        sentBlobs.addLast(sent);
      }
    }
  }

  private IntStream listNeededChunks(BlobTransfer transfer) {
    BlobExtent blob = transfer.getExtent();
    return IntStream.range(transfer.firstIndex(), blob.getChunkCount())
        .filter(index -> window.needsFrame(transfer.epoch(), blob.getFrameSet(), index));
  }

  private int getReadAheadThreshold() {
    return blobSpool == null ? MAX_TRANSFERS_BEFORE_READ_AHEAD : MAX_TRANSFERS_BEFORE_SPOOLING;
  }

  private boolean isSpooled(@Nullable Transfer transfer) {
    return blobSpool != null
        && transfer instanceof BlobTransfer blob
        && blobSpool.containsBlob(blob.getExtent().id());
  }

  private boolean areRecordsDue() {
    return recordsDue && !damagedBlobs.isFull();
  }

  private boolean hasWork() {
    return !closed && (recordsDue || uploadsDue || !transfers.isEmpty());
  }

  private void readRecords() {
    recordsDue = false;
    submitRead(
        recordReader,
        batch -> {
          transfers.addAll(batch.transfers());
          readingEpoch = batch.epoch();
          recordsDue |= !batch.caughtUp();
        },
        restartListener);
  }

  /** Reads the next chunks that neither an earlier session nor the upload phase has delivered. */
  private void readChunks(BlobTransfer transfer) {
    BlobExtent blob = transfer.getExtent();
    if (transfer.firstIndex() == 0) {
      window.assignEpoch(blob.getFrameSet(), transfer.epoch());
    }
    List<Integer> indexes =
        listNeededChunks(transfer).limit(BlobReader.MAX_CHUNKS_PER_READ).boxed().toList();
    if (indexes.isEmpty()) {
      transfers.removeFirst();
      sentBlobs.addLast(transfer.moveToIndex(0));
      damagedBlobs.removeBlob(blob.id());
      if (blobSpool != null) {
        blobSpool.releaseBlob(blob.id());
      }
      return;
    }
    if (isSpooled(transfer)) {
      readSpooledChunks(requireNonNull(blobSpool), transfer, indexes);
      return;
    }
    BlobReader.Result prefetched = prefetchedBlobs.remove(blob.id());
    if (prefetched != null) {
      acceptChunks(transfer, indexes, prefetched);
      return;
    }
    List<BlobTransfer> following = listPrefetchableBlobs(blob);
    submitRead(
        () -> {
          Map<UUID, BlobReader.Result> results = new HashMap<>();
          results.put(blob.id(), blobReader.readCommittedChunks(transfer.object().blob(), indexes));
          for (BlobTransfer next : following) {
            results.put(
                next.getExtent().id(),
                blobReader.readCommittedChunks(next.object().blob(), List.of(0)));
          }
          return results;
        },
        results -> {
          acceptChunks(transfer, indexes, requireNonNull(results.remove(blob.id())));
          // Damage is reported only from a blob's own read.
          results.values().removeIf(result -> result.frames().isEmpty());
          prefetchedBlobs = results;
        },
        this::retryRead);
  }

  private void readSpooledChunks(BlobSpool spool, BlobTransfer transfer, List<Integer> indexes) {
    BlobExtent blob = transfer.getExtent();
    readingSpool = true;
    access
        .getSpoolThread()
        .submit(
            () -> blobReader.readSpooledChunks(spool, blob, indexes),
            frames ->
                runUnlessClosed(
                    () -> {
                      readingSpool = false;
                      if (frames.isEmpty()) {
                        spool.releaseBlob(blob.id());
                      }
                      acceptChunks(transfer, indexes, new BlobReader.Result(frames, null));
                      fillWindow();
                    }));
  }

  /**
   * Returns the small blobs that follow {@code first} in a backlog. One task on the source thread
   * for each would limit the rate to that of thread switches.
   */
  private List<BlobTransfer> listPrefetchableBlobs(BlobExtent first) {
    if (first.getChunkCount() > 1 || transfers.size() <= MAX_PREFETCHED_BLOBS) {
      return List.of();
    }
    return transfers.stream()
        .skip(1)
        .limit(MAX_PREFETCHED_BLOBS)
        .filter(BlobTransfer.class::isInstance)
        .map(BlobTransfer.class::cast)
        .filter(next -> next.getExtent().size() <= MAX_PREFETCHED_BLOB_BYTES)
        .filter(next -> listNeededChunks(next).findAny().isPresent())
        .toList();
  }

  private void acceptChunks(
      BlobTransfer transfer, List<Integer> indexes, BlobReader.Result result) {
    if (result.damage() != null) {
      transfers.removeFirst();
      damagedBlobs.addBlob(transfer, result.damage());
    } else if (!result.frames().isEmpty()) {
      transfers.removeFirst();
      transfers.addFirst(transfer.moveToIndex(indexes.getLast() + 1));
      result
          .frames()
          .reversed()
          .forEach(frame -> transfers.addFirst(new FrameTransfer(transfer.epoch(), frame)));
    }
  }

  private void readUploads() {
    Map<UUID, Boolean> isStoredByUpload = new HashMap<>();
    // A frame that the window neither has nor needs is on two standbys.
    if (!stagedUploads.isEmpty() && !window.containsEpoch(0)) {
      for (BlobExtent upload : stagedUploads) {
        isStoredByUpload.put(
            upload.id(),
            IntStream.range(0, upload.getChunkCount())
                .noneMatch(index -> window.needsFrame(0, upload.getFrameSet(), index)));
      }
    }
    submitRead(
        () -> blobReader.readUploadedChunks(isStoredByUpload),
        chunks -> {
          uploadsDue = !chunks.frames().isEmpty();
          stagedUploads = chunks.stagedUploads();
          chunks.frames().forEach(frame -> window.addFrame(0, frame));
        },
        this::retryRead);
  }

  private void retryRead() {
    reading = false;
    fillWindow();
  }

  private <T> void submitRead(Worker.Task<T> read, Consumer<T> callback, Runnable retryCallback) {
    reading = true;
    access.submitRead(
        read,
        result -> {
          reading = false;
          if (!closed) {
            callback.accept(result);
            fillWindow();
          }
        },
        () -> runUnlessClosed(failureListener),
        () -> runUnlessClosed(retryCallback));
  }

  private void runUnlessClosed(Runnable callback) {
    if (!closed) {
      callback.run();
    }
  }
}
