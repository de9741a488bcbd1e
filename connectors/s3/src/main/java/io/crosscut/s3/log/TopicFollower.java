package io.crosscut.s3.log;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes the new records of partition 0 to a listener as they arrive, on its own thread. It skips
 * records after a failure, so they can serve only as hints.
 */
public final class TopicFollower implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(TopicFollower.class);
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(500);

  private final Thread thread;
  private volatile boolean isClosed;

  TopicFollower(KafkaConnection kafka, String topic, Consumer<byte[]> listener) {
    thread =
        Thread.ofPlatform()
            .name("s3-journal-follower")
            .daemon()
            .start(() -> followTopic(kafka, topic, listener));
  }

  @Override
  public void close() {
    isClosed = true;
    thread.interrupt();
  }

  private void followTopic(KafkaConnection kafka, String topic, Consumer<byte[]> listener) {
    while (!isClosed) {
      try {
        pollRecords(kafka.createConsumer("auto.offset.reset=latest"), topic, listener);
      } catch (IOException | KafkaException e) {
        // The reader of the markers has the same failure, and reports it.
        LOGGER.debug("cannot follow topic '{}'", topic, e);
      }
      try {
        Thread.sleep(POLL_TIMEOUT);
      } catch (InterruptedException _) {
        return;
      }
    }
  }

  private void pollRecords(
      KafkaConsumer<byte[], byte[]> consumer, String topic, Consumer<byte[]> listener) {
    try {
      consumer.assign(List.of(new TopicPartition(topic, 0)));
      while (!isClosed) {
        for (ConsumerRecord<byte[], byte[]> record : consumer.poll(POLL_TIMEOUT)) {
          if (record.value() != null) {
            listener.accept(record.value());
          }
        }
      }
    } finally {
      // An interrupted thread cannot close a consumer without an error.
      var _ = Thread.interrupted();
      consumer.close(CloseOptions.timeout(Duration.ZERO));
    }
  }
}
