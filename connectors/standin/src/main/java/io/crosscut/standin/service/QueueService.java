package io.crosscut.standin.service;

import io.crosscut.connector.source.MutationWriter;
import io.crosscut.platform.Clock;
import io.crosscut.platform.codec.ByteWriter;
import io.crosscut.standin.StandinConfig;
import io.crosscut.standin.store.StateStore;
import io.crosscut.standin.store.StoredValue;
import io.crosscut.standinclient.ServiceDirectory;
import io.crosscut.standinclient.StandinException;
import io.crosscut.standinclient.wire.FrameReader;
import io.crosscut.standinclient.wire.FrameWriter;
import io.crosscut.standinclient.wire.Limits;
import io.crosscut.standinclient.wire.Request;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The partitions of a queue server. */
public final class QueueService implements Service {
  private static final Logger LOGGER = LoggerFactory.getLogger(QueueService.class);

  /** Bounds both the memory of a partition and how long a message outlives its retention. */
  private static final int AGE_SAMPLES_PER_RETENTION = 32;

  /** A due sample waits up to this long for the next call of {@link #runMaintenance}. */
  private static final long MAX_SAMPLE_DELAY_NANOS = MAINTENANCE_INTERVAL_NANOS;

  private final StateStore store;
  private final Clock clock;
  private final UsageDetector usage;
  private final OptionalLong retentionNanos;
  private final List<QueuePartition> partitions = new CopyOnWriteArrayList<>();
  private final BitSet changedPartitions = new BitSet();

  /** The partitions with expired messages that have no trim record yet. */
  private final BitSet expiredPartitions = new BitSet();

  /** The partitions whose offsets were unreadable. Only the constructor changes it. */
  private final Map<Integer, String> errorsByStreamIndex = new HashMap<>();

  /** Whether a write, or a read that waits for a trim, has followed the last maintenance. */
  private final AtomicBoolean isTrimRequested = new AtomicBoolean();

  private long nextExpiryNanos;

  public QueueService(StandinConfig standin, StateStore store, Clock clock, UsageDetector usage)
      throws IOException {
    this.store = store;
    this.clock = clock;
    this.usage = usage;
    Double retentionS = standin.retentionS();
    retentionNanos =
        retentionS == null ? OptionalLong.empty() : OptionalLong.of((long) (retentionS * 1e9));
    nextExpiryNanos = clock.getMonotonicNanos();
    for (int streamIndex = 0; streamIndex < standin.streams().size(); streamIndex++) {
      partitions.add(readPartition(streamIndex));
    }
  }

  private QueuePartition readPartition(int streamIndex) {
    try {
      return new QueuePartition(
          store.readStartOffset(streamIndex), store.readEndOffset(streamIndex));
    } catch (IOException e) {
      String error = e.getMessage() + "; repair that file and restart the server, or fail over";
      LOGGER.error(
          "the partition with stream index {} fails every request: {}", streamIndex, error);
      errorsByStreamIndex.put(streamIndex, error);
      return new QueuePartition(0, 0);
    }
  }

  private void requireKnownOffsets(int streamIndex, Request request) {
    if (!errorsByStreamIndex.isEmpty() && errorsByStreamIndex.containsKey(streamIndex)) {
      throw new StandinException(
          StandinException.Code.STORAGE_FAILURE,
          "the offsets of %s are unknown: %s"
              .formatted(request.stream(), errorsByStreamIndex.get(streamIndex)));
    }
  }

  @Override
  public void updateStreams(List<String> streams, ServiceDirectory directory) {
    while (partitions.size() < streams.size()) {
      partitions.add(new QueuePartition(0, 0));
    }
  }

  @Override
  public long executeWrite(
      int streamIndex, Request request, BooleanSupplier isClientActive, MutationWriter mutations) {
    isTrimRequested.setRelease(true);
    requireKnownOffsets(streamIndex, request);
    FrameReader arguments = request.arguments();
    QueuePartition partition = partitions.get(streamIndex);
    return switch (request.operation()) {
      case PUBLISH -> {
        ByteBuffer key = KeyPages.encodeKey(arguments.readKey());
        ByteBuffer value = arguments.readValueView();
        long offset = partition.allocateOffset();
        mutations.append(offset, key, value);
        changedPartitions.set(streamIndex);
        yield offset;
      }
      case COMMIT_OFFSET -> {
        ByteBuffer key = ReservedKey.GROUP_OFFSET.wrapKey(arguments.readKey());
        long offset = arguments.readLong();
        Limits.checkRange("nextOffset", offset, 0, partition.getCommittedEndOffset());
        mutations.put(key, ByteBuffer.allocate(Long.BYTES).putLong(0, offset));
        yield 0;
      }
      default -> throw Service.createUnsupportedError(request);
    };
  }

  @Override
  public void finishCommit() {
    changedPartitions.stream().forEach(streamIndex -> partitions.get(streamIndex).finishCommit());
    changedPartitions.clear();
  }

  @Override
  public Read prepareRead(int streamIndex, Request request) {
    requireKnownOffsets(streamIndex, request);
    FrameReader arguments = request.arguments();
    return switch (request.operation()) {
      case CONSUME -> {
        long offset = arguments.readLong();
        int maxCount = arguments.readInt();
        int timeoutMs = arguments.readInt();
        Limits.checkRange("offset", offset, 0, Long.MAX_VALUE);
        Limits.checkRange("maxCount", maxCount, 1, Limits.MAX_PAGE_ENTRIES);
        Limits.checkRange("timeout in ms", timeoutMs, 0, Limits.MAX_POLL_TIMEOUT_MS);
        QueuePartition partition = partitions.get(streamIndex);
        Read read =
            partition.deferUntilMessage(
                reply -> writeMessages(streamIndex, offset, maxCount, reply), offset, timeoutMs);
        if (partition.hasExpiredMessages()) {
          isTrimRequested.set(true);
        }
        yield read;
      }
      case FETCH_OFFSET -> {
        byte[] key = ReservedKey.GROUP_OFFSET.encodeKey(arguments.readKey());
        yield reply -> {
          StoredValue value = store.findValue(streamIndex, key);
          reply.writeBoolean(value != null);
          if (value != null) {
            reply.writeLong(value.getContent().getLong());
          }
        };
      }
      default -> throw Service.createUnsupportedError(request);
    };
  }

  private void writeMessages(int streamIndex, long requestedOffset, int maxCount, FrameWriter reply)
      throws IOException {
    QueuePartition partition = partitions.get(streamIndex);
    long endOffset = partition.getCommittedEndOffset();
    long firstOffset = Math.max(requestedOffset, partition.getCommittedStartOffset());
    AtomicInteger messageCount = new AtomicInteger();
    if (firstOffset < endOffset) {
      store.scanEntries(
          streamIndex,
          firstOffset,
          (offset, key, value) -> {
            if (offset < endOffset) {
              reply.writeBoolean(true).writeLong(offset).writeValue(key).writeValue(value);
            }
            return offset + 1 < endOffset
                && messageCount.incrementAndGet() < maxCount
                && reply.getSize() < KeyPages.TARGET_PAGE_BYTES;
          });
    }
    reply
        .writeBoolean(false)
        .writeLong(Math.min(partition.getCommittedStartOffset(), endOffset))
        .writeLong(endOffset);
  }

  @Override
  public void runMaintenance(RecordAppender appender) throws IOException {
    expireMessages();
    boolean isBackedUp = usage.pollBackupProgress();
    if (!isTrimRequested.getAndSet(false) && !isBackedUp) {
      // This may be an idle clone, whose trim record would flag cuts.
      return;
    }
    for (int streamIndex : expiredPartitions.stream().toArray()) {
      ByteWriter record = new ByteWriter();
      new MutationWriter(record).trim(partitions.get(streamIndex).trimExpiredMessages());
      appender.appendRecord(streamIndex, record.asByteBuffer());
      changedPartitions.set(streamIndex);
    }
    expiredPartitions.clear();
  }

  /** Ages are measured on the monotonic clock, so a step of the wall clock expires nothing. */
  private void expireMessages() {
    long nowNanos = clock.getMonotonicNanos();
    if (retentionNanos.isEmpty() || nowNanos - nextExpiryNanos < 0) {
      return;
    }
    nextExpiryNanos =
        nowNanos + retentionNanos.getAsLong() / AGE_SAMPLES_PER_RETENTION - MAX_SAMPLE_DELAY_NANOS;
    for (int streamIndex = 0; streamIndex < partitions.size(); streamIndex++) {
      if (partitions.get(streamIndex).expireMessages(nowNanos, retentionNanos.getAsLong())) {
        expiredPartitions.set(streamIndex);
      }
    }
  }
}
