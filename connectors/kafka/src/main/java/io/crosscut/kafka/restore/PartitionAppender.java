package io.crosscut.kafka.restore;

import io.crosscut.kafka.KafkaConfig;
import io.crosscut.kafka.broker.BrokerConnections.Call;
import io.crosscut.kafka.broker.ClusterClient;
import io.crosscut.kafka.cut.PartitionId;
import io.crosscut.platform.Futures;
import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.ProduceResponse;
import org.apache.kafka.common.requests.TransactionResult;
import org.apache.kafka.common.requests.WriteTxnMarkersRequest;
import org.apache.kafka.common.requests.WriteTxnMarkersResponse;

/**
 * Appends to one new partition, and checks that everything lands at the expected offset. After a
 * failure, the partition's high watermark shows whether the request has had its effect.
 */
final class PartitionAppender implements Closeable {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);
  private static final int MAX_MARKERS_PER_REQUEST = 2000;

  /** No coordinator reaches this id, because they count from 0. */
  private static final long UNUSED_PRODUCER_ID = Long.MAX_VALUE;

  private static final int ABORT_BATCH_BYTES =
      MemoryRecords.withEndTransactionMarker(
              UNUSED_PRODUCER_ID, (short) 0, new EndTransactionMarker(ControlRecordType.ABORT, 0))
          .sizeInBytes();

  /** The partition has records that this restore has not counted. */
  private static final class OffsetMismatchException extends IOException {
    OffsetMismatchException(PartitionId partition, long actualOffset, long expectedOffset) {
      super(
          "%s of the destination ends at offset %d, not %d; stop all its clients"
              .formatted(partition, actualOffset, expectedOffset));
    }
  }

  @FunctionalInterface
  private interface Request {
    void sendRequest() throws IOException;
  }

  private final ClusterClient client;
  private final PartitionId partition;
  private final Uuid topicId;
  private long endOffset;
  private long appendedBytes;
  private boolean isEndKnown;

  PartitionAppender(KafkaConfig destination, PartitionId partition, Uuid topicId)
      throws IOException {
    client = new ClusterClient(destination);
    this.partition = partition;
    this.topicId = topicId;
  }

  long getEndOffset() {
    return endOffset;
  }

  long getAppendedBytes() {
    return appendedBytes;
  }

  /** Appends one batch of {@code recordCount} records. */
  void appendBatch(MemoryRecords batch, int recordCount) throws IOException {
    long startOffset = endOffset;
    appendUntil(
        startOffset + recordCount,
        () -> {
          requireOffset(endOffset, startOffset);
          requireOffset(produceBatch(batch), startOffset);
          endOffset += recordCount;
        });
    appendedBytes += batch.sizeInBytes();
  }

  /**
   * Fills the offsets up to {@code targetOffset} with the abort records of empty transactions. They
   * are the only records that a client can write and that no consumer receives.
   */
  void skipOffsets(long targetOffset) throws IOException {
    appendedBytes += Math.max(0, targetOffset - endOffset) * ABORT_BATCH_BYTES;
    while (endOffset < targetOffset) {
      long chunkEnd = Math.min(targetOffset, endOffset + MAX_MARKERS_PER_REQUEST);
      appendUntil(
          chunkEnd,
          () -> {
            writeAbortMarkers((int) (chunkEnd - endOffset));
            endOffset = chunkEnd;
          });
    }
  }

  /** Fails unless the partition ends where this appender has counted. */
  void verifyEndOffset() throws IOException {
    isEndKnown = false;
    appendUntil(endOffset, () -> {});
  }

  @Override
  public void close() {
    client.close();
  }

  private void appendUntil(long targetOffset, Request request) throws IOException {
    long startNanos = System.nanoTime();
    while (true) {
      try {
        if (!isEndKnown) {
          readEndOffset(targetOffset);
        }
        if (endOffset < targetOffset) {
          isEndKnown = false;
          request.sendRequest();
        }
        isEndKnown = true;
        return;
      } catch (OffsetMismatchException | InterruptedIOException e) {
        throw e;
      } catch (IOException e) {
        boolean isRefusal =
            e.getCause() instanceof ApiException && !(e.getCause() instanceof RetriableException);
        if (isRefusal || System.nanoTime() - startNanos > RETRY_TIMEOUT.toNanos()) {
          throw e;
        }
        Futures.sleepFor(RETRY_INTERVAL);
      }
    }
  }

  private void readEndOffset(long maxOffset) throws IOException {
    if (!client
        .refreshLayout(List.of(partition.topic()))
        .getTopic(partition.topic())
        .id()
        .equals(topicId)) {
      throw new IOException("a broker has another topic named " + partition.topic());
    }
    long highWatermark = client.readOffset(partition, ClusterClient.OffsetKind.HIGH_WATERMARK);
    requireOffset(highWatermark, Math.clamp(highWatermark, endOffset, maxOffset));
    endOffset = highWatermark;
  }

  /** Returns the offset of the batch's first record. */
  private long produceBatch(MemoryRecords batch) throws IOException {
    ProduceRequestData request =
        new ProduceRequestData().setAcks((short) -1).setTimeoutMs((int) REQUEST_TIMEOUT.toMillis());
    request
        .topicData()
        .add(
            new TopicProduceData()
                .setName(partition.topic())
                .setTopicId(topicId)
                .setPartitionData(
                    List.of(
                        new PartitionProduceData().setIndex(partition.index()).setRecords(batch))));
    PartitionProduceResponse response =
        sendToLeader(ProduceRequest.builder(request), ProduceResponse.class)
            .data()
            .responses()
            .iterator()
            .next()
            .partitionResponses()
            .getFirst();
    ClusterClient.requireSuccess(response.errorCode(), "write to", partition);
    return response.baseOffset();
  }

  private void writeAbortMarkers(int count) throws IOException {
    WriteTxnMarkersRequest.TxnMarkerEntry marker =
        new WriteTxnMarkersRequest.TxnMarkerEntry(
            UNUSED_PRODUCER_ID,
            /* producerEpoch= */ (short) 0,
            /* coordinatorEpoch= */ 0,
            TransactionResult.ABORT,
            List.of(new TopicPartition(partition.topic(), partition.index())),
            /* transactionVersion= */ (short) 0);
    WriteTxnMarkersResponse response =
        sendToLeader(
            new WriteTxnMarkersRequest.Builder(Collections.nCopies(count, marker)),
            WriteTxnMarkersResponse.class);
    for (Errors error : response.errorCounts().keySet()) {
      ClusterClient.requireSuccess(error.code(), "fill unused offsets of", partition);
    }
  }

  private <T extends AbstractResponse> T sendToLeader(
      AbstractRequest.Builder<?> request, Class<T> responseType) throws IOException {
    Call call = new Call(client.getLayout().getLeaderBroker(partition), request);
    return client.getConnections().sendToAny(List.of(call), responseType, REQUEST_TIMEOUT);
  }

  private void requireOffset(long actualOffset, long expectedOffset) throws IOException {
    if (actualOffset != expectedOffset) {
      throw new OffsetMismatchException(partition, actualOffset, expectedOffset);
    }
  }
}
