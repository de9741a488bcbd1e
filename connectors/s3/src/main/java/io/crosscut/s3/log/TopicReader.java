package io.crosscut.s3.log;

import io.crosscut.connector.source.SourceTrimmedException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.InvalidOffsetException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;

/** Reads ranges of partition 0 of a topic. Thread-safe. */
public final class TopicReader {
  /** A record's offset and value, which is empty for a tombstone. */
  public record TopicRecord(long offset, byte[] value) {}

  /** The records before {@code endOffset}, from the requested start. */
  public record Batch(List<TopicRecord> records, long endOffset) {}

  private static final Duration POLL_TIMEOUT = Duration.ofMillis(50);

  /** A repeated call waits for the elapsed time divided by this. */
  private static final int REPEATED_CALL_DIVISOR = 5;

  private final Consumer<byte[], byte[]> consumer;
  private final TopicPartition partition;
  private final Duration timeout;
  private final Duration requestTimeout;

  /** The consumer's position, or -1. A seek would discard the records that it has buffered. */
  private long nextOffset = -1;

  TopicReader(
      Consumer<byte[], byte[]> consumer, String topic, Duration timeout, Duration requestTimeout) {
    this.requestTimeout = requestTimeout;
    this.consumer = consumer;
    this.timeout = timeout;
    partition = new TopicPartition(topic, 0);
    consumer.assign(List.of(partition));
  }

  /** Returns the high watermark, which is above every record acknowledged with acks=all. */
  public synchronized long readEndOffset() throws IOException {
    long startNanos = System.nanoTime();
    // A call waits for the leader that was known at its start, although the consumer soon learns of
    // a silent one's successor. So the calls after the first are short.
    Duration callTimeout = requestTimeout;
    while (true) {
      try {
        return Objects.requireNonNull(
            consumer.endOffsets(List.of(partition), callTimeout).get(partition));
      } catch (TimeoutException e) {
        Duration elapsed = Duration.ofNanos(System.nanoTime() - startNanos);
        if (elapsed.compareTo(timeout) >= 0) {
          throw describeFailure(e);
        }
        callTimeout = elapsed.dividedBy(REPEATED_CALL_DIVISOR);
      } catch (KafkaException | IllegalStateException e) {
        throw describeFailure(e);
      }
    }
  }

  public synchronized long readStartOffset() throws IOException {
    try {
      return Objects.requireNonNull(consumer.beginningOffsets(List.of(partition)).get(partition));
    } catch (KafkaException | IllegalStateException e) {
      throw describeFailure(e);
    }
  }

  /**
   * Reads one fetch's records from {@code startOffset}, which is below {@code endOffset}.
   *
   * @throws SourceTrimmedException if the topic does not have {@code startOffset}
   */
  public synchronized Batch readBatch(long startOffset, long endOffset) throws IOException {
    long startNanos = System.nanoTime();
    try {
      if (nextOffset != startOffset) {
        consumer.seek(partition, startOffset);
      }
      nextOffset = -1;
      while (System.nanoTime() - startNanos < timeout.toNanos()) {
        List<ConsumerRecord<byte[], byte[]>> records =
            consumer.poll(POLL_TIMEOUT).records(partition);
        long position = consumer.position(partition);
        if (position > startOffset) {
          nextOffset = position;
          return new Batch(
              records.stream()
                  .filter(record -> record.offset() < endOffset)
                  .map(
                      record ->
                          new TopicRecord(
                              record.offset(),
                              Objects.requireNonNullElse(record.value(), new byte[0])))
                  .toList(),
              Math.min(position, endOffset));
        }
      }
    } catch (InvalidOffsetException e) {
      throw describeLoss(startOffset);
    } catch (KafkaException | IllegalStateException e) {
      throw describeFailure(e);
    }
    throw new IOException(
        "topic '%s' has returned no record at offset %d within %d ms"
            .formatted(partition.topic(), startOffset, timeout.toMillis()));
  }

  public SourceTrimmedException describeLoss(long offset) {
    return new SourceTrimmedException(
        "topic '%s' no longer has the record at offset %d".formatted(partition.topic(), offset));
  }

  private IOException describeFailure(RuntimeException cause) {
    return new IOException(
        "cannot read topic '" + partition.topic() + "': " + cause.getMessage(), cause);
  }
}
