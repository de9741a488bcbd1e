package io.crosscut.restore;

import static java.util.Objects.requireNonNullElse;

import io.crosscut.admin.DeltaReader;
import io.crosscut.connector.source.RecordSink;
import io.crosscut.protocol.frame.DeltaManifest;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.message.CatalogProtocol.Delta;
import io.crosscut.protocol.message.CatalogProtocol.ReadFrames;
import io.crosscut.protocol.message.ShippingProtocol.Frame;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Reads the record frames of consecutive deltas or parts, with many requests in flight. */
final class RecordFrameReader implements AutoCloseable {
  /** Consecutive frames of the delta that {@code manifest} describes. */
  record FrameGroup(DeltaManifest manifest, List<Frame> frames, boolean endsDelta) {}

  private static final int DELTAS_PER_REQUEST = 128;
  private static final int MAX_PENDING_DELTA_REQUESTS = 8;
  private static final long POSITION_BYTES_PER_REQUEST = 4 << 20;

  /** Agents ship records as they commit, so a frame can have any size from a few bytes. */
  private static final long BYTES_PER_REQUEST = 512 << 10;

  private static final int MIN_FRAMES_PER_REQUEST = 2;
  private static final int MAX_FRAMES_PER_REQUEST = 256;
  private static final int MAX_PENDING_FRAME_REQUESTS = 32;

  /** Above this value of {@link #PREFETCHED_BYTES}, each reader has only one pending request. */
  private static final long MAX_PREFETCHED_BYTES = 256 << 20;

  /** The estimated size of the pending frame requests of all readers, which share one heap. */
  private static final AtomicLong PREFETCHED_BYTES = new AtomicLong();

  private final DeltaReader reader;
  private final SequenceId sequence;
  private final Prefetcher<List<Delta>> deltaReads;
  private final Prefetcher<List<FrameGroup>> frameReads =
      new Prefetcher<>(MAX_PENDING_FRAME_REQUESTS, this::createFrameRead);
  private final Deque<FrameGroup> groups = new ArrayDeque<>();
  private final Deque<Delta> deltas = new ArrayDeque<>();

  /** This reader's part of {@link #PREFETCHED_BYTES}, by request. */
  private final Deque<Long> requestSizes = new ArrayDeque<>();

  /** The remaining requests for the first of {@link #deltas}. */
  private Iterator<FrameRange> requests = Collections.emptyIterator();

  RecordFrameReader(DeltaReader reader, SequenceId sequence, long firstNumber, long lastNumber)
      throws IOException {
    this.reader = reader;
    this.sequence = sequence;
    int pageSize = readPageSize(firstNumber, lastNumber);
    deltaReads =
        Prefetcher.fromRequests(
            MAX_PENDING_DELTA_REQUESTS,
            LongStream.iterate(firstNumber, first -> first <= lastNumber, first -> first + pageSize)
                .iterator(),
            first -> readAllDeltas(first, Math.min(lastNumber, first + pageSize - 1)));
  }

  /** Returns the number of deltas in a request, so that large markers do not exhaust the heap. */
  private int readPageSize(long firstNumber, long lastNumber) throws IOException {
    if (lastNumber - firstNumber < MAX_PENDING_DELTA_REQUESTS) {
      return DELTAS_PER_REQUEST;
    }
    long positionBytes =
        readAllDeltas(firstNumber, firstNumber)
            .getFirst()
            .manifest()
            .markerEntry()
            .marker()
            .countPositionBytes();
    return Math.clamp(
        POSITION_BYTES_PER_REQUEST / Math.max(1, positionBytes), 1, DELTAS_PER_REQUEST);
  }

  /** Returns null after the last delta. A delta without records yields one empty group. */
  @Nullable FrameGroup readGroup() throws IOException {
    if (groups.isEmpty()) {
      groups.addAll(requireNonNullElse(frameReads.takeResult(), List.of()));
      releaseOldestRequest();
    }
    return groups.pollFirst();
  }

  /** The size of {@code delta} includes its blobs, so the mean is limited to that of a record. */
  private static long estimateFrameBytes(Delta delta) {
    return Math.min(
        RecordSink.MAX_RECORD_BYTES,
        delta.compressedBytes() / Math.max(1, delta.manifest().recordFrameCount()));
  }

  private void reserveRequest(long byteCount) {
    requestSizes.addLast(byteCount);
    PREFETCHED_BYTES.addAndGet(byteCount);
  }

  private void releaseOldestRequest() {
    PREFETCHED_BYTES.addAndGet(-requireNonNullElse(requestSizes.pollFirst(), 0L));
  }

  private List<Delta> readAllDeltas(long first, long last) throws IOException {
    List<Delta> page = new ArrayList<>();
    while (first + page.size() <= last) {
      page.addAll(reader.readDeltas(sequence, first + page.size(), last));
    }
    return page;
  }

  private @Nullable Callable<List<FrameGroup>> createFrameRead() throws IOException {
    if (!requestSizes.isEmpty() && PREFETCHED_BYTES.get() > MAX_PREFETCHED_BYTES) {
      return null;
    }
    if (deltas.isEmpty()) {
      List<Delta> page = deltaReads.takeResult();
      if (page == null) {
        return null;
      }
      deltas.addAll(page);
    }
    Delta delta = deltas.getFirst();
    if (!requests.hasNext()) {
      List<DeltaManifest> smallDeltas = takeSmallDeltas();
      if (!smallDeltas.isEmpty()) {
        reserveRequest(BYTES_PER_REQUEST);
        return () -> readWholeDeltas(smallDeltas);
      }
      requests = splitDelta(delta);
    }
    FrameRange request = requests.next();
    reserveRequest((request.endIndex() - request.firstIndex()) * estimateFrameBytes(delta));
    boolean endsDelta = !requests.hasNext();
    if (endsDelta) {
      deltas.removeFirst();
    }
    return () -> List.of(new FrameGroup(delta.manifest(), request.readFrames(reader), endsDelta));
  }

  /** Removes the first deltas, as many as fit into one request. */
  private List<DeltaManifest> takeSmallDeltas() {
    List<DeltaManifest> manifests = new ArrayList<>();
    for (long byteCount = 0; !deltas.isEmpty(); manifests.add(deltas.removeFirst().manifest())) {
      byteCount += deltas.getFirst().compressedBytes();
      if (byteCount > BYTES_PER_REQUEST) {
        break;
      }
    }
    return manifests;
  }

  /** Discards the rest of a reply whose node has a later delta from another shipping session. */
  private List<FrameGroup> readWholeDeltas(List<DeltaManifest> manifests) throws IOException {
    int remainingCount = manifests.stream().mapToInt(DeltaManifest::recordFrameCount).sum();
    Deque<Frame> reply = new ArrayDeque<>();
    List<FrameGroup> wholeDeltas = new ArrayList<>();
    for (DeltaManifest manifest : manifests) {
      List<Frame> frames = new ArrayList<>();
      for (int index = 0; index < manifest.recordFrameCount(); index++) {
        if (!startsWithFrame(reply, manifest, index)) {
          reply =
              new ArrayDeque<>(
                  reader.readFrames(
                      new ReadFrames(
                          sequence,
                          manifest.getEpoch(),
                          manifest.getRecordSet(),
                          index,
                          remainingCount)));
        }
        frames.add(reply.removeFirst());
        remainingCount--;
      }
      wholeDeltas.add(new FrameGroup(manifest, frames, true));
    }
    return wholeDeltas;
  }

  private static boolean startsWithFrame(Deque<Frame> reply, DeltaManifest manifest, int index) {
    return !reply.isEmpty()
        && reply.getFirst().set().equals(manifest.getRecordSet())
        && reply.getFirst().index() == index;
  }

  private Iterator<FrameRange> splitDelta(Delta delta) {
    DeltaManifest manifest = delta.manifest();
    int frameCount = manifest.recordFrameCount();
    return new FrameRange(sequence, manifest.getEpoch(), manifest.getRecordSet(), 0, frameCount)
        .splitIntoRequests(
            Math.clamp(
                BYTES_PER_REQUEST * frameCount / Math.max(1, delta.compressedBytes()),
                MIN_FRAMES_PER_REQUEST,
                MAX_FRAMES_PER_REQUEST));
  }

  @Override
  public void close() {
    while (!requestSizes.isEmpty()) {
      releaseOldestRequest();
    }
    frameReads.close();
    deltaReads.close();
  }
}
