package io.crosscut.s3.log;

import io.crosscut.connector.source.SourceTrimmedException;
import io.crosscut.kafka.broker.ClusterClient.OffsetKind;
import io.crosscut.s3.S3Config;
import io.crosscut.s3.log.PartitionLeader.Answer;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.InvalidOffsetException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.utils.Utils;

/** Reads ranges of partition 0 of a topic. Thread-safe. */
public final class TopicReader {
  /** A record's offset and value, which is empty for a tombstone. */
  public record TopicRecord(long offset, byte[] value) {}

  /** The records before {@code endOffset}, from the requested start. */
  public record Batch(List<TopicRecord> records, long endOffset) {}

  private static final Duration POLL_TIMEOUT = Duration.ofMillis(50);

  private final KafkaConnection kafka;
  private final PartitionLeader leader;
  private final TopicPartition partition;
  private final Duration timeout;
  private final Duration requestTimeout;
  private Consumer<byte[], byte[]> consumer;

  /** The consumer's position, or -1. A seek would discard the records that it has buffered. */
  private long nextOffset = -1;

  private boolean isClosed;

  TopicReader(KafkaConnection kafka, S3Config config, String topic, Duration requestTimeout)
      throws IOException {
    this.kafka = kafka;
    this.requestTimeout = requestTimeout;
    timeout = config.getRequestTimeout();
    partition = new TopicPartition(topic, 0);
    leader = new PartitionLeader(config, topic);
    try {
      consumer = createConsumer(kafka, partition, kafka.getBootstrapServers());
    } catch (IOException e) {
      leader.close();
      throw e;
    }
  }

  /** Returns the high watermark, which is above every record acknowledged with acks=all. */
  public long readEndOffset() throws IOException {
    return readEnd().offset();
  }

  synchronized Answer readEnd() throws IOException {
    return askLeader(OffsetKind.HIGH_WATERMARK);
  }

  public synchronized long readStartOffset() throws IOException {
    return askLeader(OffsetKind.LOG_START).offset();
  }

  /**
   * Reads one fetch's records from {@code startOffset}, which is below {@code endOffset}.
   *
   * @throws SourceTrimmedException if the topic does not have {@code startOffset}
   */
  public synchronized Batch readBatch(long startOffset, long endOffset) throws IOException {
    try {
      Optional<Batch> batch = pollBatch(startOffset, endOffset, requestTimeout);
      if (batch.isPresent()) {
        return batch.get();
      }
    } catch (SourceTrimmedException unconfirmed) {
      // A deposed leader gives the same answer for the records of its successor.
    }
    Node broker = readEnd().broker();
    Consumer<byte[], byte[]> previous = consumer;
    consumer = createConsumer(kafka, partition, Utils.formatAddress(broker.host(), broker.port()));
    nextOffset = -1;
    previous.close(CloseOptions.timeout(Duration.ZERO));
    return pollBatch(startOffset, endOffset, timeout)
        .orElseThrow(
            () ->
                new IOException(
                    "topic '%s' has returned no record at offset %d within %d ms"
                        .formatted(partition.topic(), startOffset, timeout.toMillis())));
  }

  synchronized void close() {
    isClosed = true;
    leader.close();
    consumer.close(CloseOptions.timeout(Duration.ZERO));
  }

  private Answer askLeader(OffsetKind kind) throws IOException {
    if (isClosed) {
      throw new IOException("the reader of topic '" + partition.topic() + "' is closed");
    }
    return leader.readOffset(kind);
  }

  private static Consumer<byte[], byte[]> createConsumer(
      KafkaConnection kafka, TopicPartition partition, String bootstrapServers) throws IOException {
    // A reader polls only for records that exist. A waiting fetch would delay the next request on
    // its connection.
    Consumer<byte[], byte[]> consumer =
        kafka.createConsumer(
            "bootstrap.servers=" + bootstrapServers,
            "auto.offset.reset=none",
            "fetch.max.wait.ms=0");
    consumer.assign(List.of(partition));
    return consumer;
  }

  private Optional<Batch> pollBatch(long startOffset, long endOffset, Duration maxDuration)
      throws IOException {
    long startNanos = System.nanoTime();
    try {
      if (nextOffset != startOffset) {
        consumer.seek(partition, startOffset);
      }
      nextOffset = -1;
      while (System.nanoTime() - startNanos < maxDuration.toNanos()) {
        List<ConsumerRecord<byte[], byte[]>> records =
            consumer.poll(POLL_TIMEOUT).records(partition);
        long position = consumer.position(partition);
        if (position > startOffset) {
          nextOffset = position;
          return Optional.of(
              new Batch(
                  records.stream()
                      .filter(record -> record.offset() < endOffset)
                      .map(
                          record ->
                              new TopicRecord(
                                  record.offset(),
                                  Objects.requireNonNullElse(record.value(), new byte[0])))
                      .toList(),
                  Math.min(position, endOffset)));
        }
      }
      return Optional.empty();
    } catch (InvalidOffsetException e) {
      throw describeLoss(startOffset);
    } catch (KafkaException | IllegalStateException e) {
      throw describeFailure(e);
    }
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
