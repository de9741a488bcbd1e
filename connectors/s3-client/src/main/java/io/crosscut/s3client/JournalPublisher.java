package io.crosscut.s3client;

import io.crosscut.externalclient.PositionDependency;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** Publishes journal entries. A Kafka outage delays callers only until its first timeout. */
final class JournalPublisher implements AutoCloseable {
  private static final System.Logger LOGGER = System.getLogger(JournalPublisher.class.getName());
  private static final int MAX_QUEUED_ENTRY_COUNT = 4096;
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(5);

  private final Duration acknowledgementTimeout;
  private final Producer<byte[], byte[]> producer;

  /** Calls {@link Producer#send}, which blocks while metadata or buffer memory is missing. */
  private final ThreadPoolExecutor sender =
      new ThreadPoolExecutor(
          1,
          1,
          0,
          TimeUnit.SECONDS,
          new ArrayBlockingQueue<>(MAX_QUEUED_ENTRY_COUNT),
          task -> {
            Thread thread = new Thread(task, "crosscut-s3-journal");
            thread.setDaemon(true);
            return thread;
          });

  /** A circuit breaker, which a timeout opens and the next acknowledgement closes. */
  private final AtomicBoolean isUnavailable = new AtomicBoolean();

  JournalPublisher(Map<String, ?> kafkaProperties, Duration acknowledgementTimeout) {
    this.acknowledgementTimeout = acknowledgementTimeout;
    Map<String, Object> properties = new HashMap<>(kafkaProperties);
    properties.putIfAbsent(ProducerConfig.LINGER_MS_CONFIG, 0);
    properties.putIfAbsent(ProducerConfig.ENABLE_METRICS_PUSH_CONFIG, false);
    properties.put(ProducerConfig.ACKS_CONFIG, "all");
    // The application's own producer settings may have these.
    properties.remove(ProducerConfig.TRANSACTIONAL_ID_CONFIG);
    properties.remove(ProducerConfig.INTERCEPTOR_CLASSES_CONFIG);
    producer =
        new KafkaProducer<>(properties, new ByteArraySerializer(), new ByteArraySerializer());
  }

  /** Returns at once. The result is the journal's position after {@code entry}. */
  CompletableFuture<PositionDependency> publishEntry(BucketNames names, JournalEntry entry) {
    CompletableFuture<PositionDependency> result = new CompletableFuture<>();
    try {
      sender.execute(() -> sendEntry(names, entry, result));
    } catch (RejectedExecutionException e) {
      reportFailure(result, e);
    }
    return result;
  }

  /** Returns whether {@code publication} has succeeded within the timeout. */
  boolean awaitAcknowledgement(CompletableFuture<?> publication) {
    if (isUnavailable.get()) {
      return false;
    }
    try {
      publication.get(acknowledgementTimeout.toMillis(), TimeUnit.MILLISECONDS);
      return true;
    } catch (ExecutionException | TimeoutException e) {
      openCircuitBreaker(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    return false;
  }

  @Override
  public void close() {
    sender.shutdown();
    try {
      sender.awaitTermination(
          isUnavailable.get() ? 0 : CLOSE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
      producer.close(isUnavailable.get() ? Duration.ZERO : CLOSE_TIMEOUT);
    } catch (InterruptedException e) {
      producer.close(Duration.ZERO);
      Thread.currentThread().interrupt();
    } finally {
      sender.shutdownNow();
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The callback receives the outcome.
  private void sendEntry(
      BucketNames names, JournalEntry entry, CompletableFuture<PositionDependency> result) {
    try {
      producer.send(
          new ProducerRecord<>(names.getJournalTopic(), 0, null, entry.encodeEntry()),
          (metadata, failure) -> {
            if (failure == null) {
              isUnavailable.set(false);
              result.complete(
                  new PositionDependency(names.journalStreamId(), 0, metadata.offset() + 1));
            } else {
              reportFailure(result, failure);
            }
          });
    } catch (RuntimeException e) {
      reportFailure(result, e);
    }
  }

  private void reportFailure(CompletableFuture<?> result, Exception failure) {
    openCircuitBreaker(failure);
    result.completeExceptionally(failure);
  }

  private void openCircuitBreaker(Exception cause) {
    if (!isUnavailable.getAndSet(true)) {
      LOGGER.log(
          Level.WARNING,
          "the S3 journal is unavailable, so the backup finds new objects only by listing",
          cause);
    }
  }
}
