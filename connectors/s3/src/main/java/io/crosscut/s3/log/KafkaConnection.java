package io.crosscut.s3.log;

import io.crosscut.platform.Address;
import io.crosscut.s3.S3Config;
import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Properties;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** The clients of the Kafka cluster that has a bucket's two topics. */
public final class KafkaConnection implements Closeable {
  private static final int REQUESTS_PER_CALL = 5;
  private static final long MIN_REQUEST_TIMEOUT_MS = 1000;

  private final Properties sharedProperties = new Properties();
  private final S3Config config;
  private final Duration timeout;
  private final Duration requestTimeout;
  private final Deque<Runnable> closeActions = new ArrayDeque<>();
  private final Admin admin;
  private final Producer<byte[], byte[]> producer;

  public KafkaConnection(S3Config config) throws IOException {
    this.config = config;
    timeout = config.getRequestTimeout();
    requestTimeout =
        Duration.ofMillis(Math.max(MIN_REQUEST_TIMEOUT_MS, timeout.toMillis() / REQUESTS_PER_CALL));
    sharedProperties.putAll(readProperties(config));
    sharedProperties.put("bootstrap.servers", getBootstrapServers());
    sharedProperties.put("enable.metrics.push", "false");
    // The defaults grow to 1 s, which would be added to a broker's failover.
    sharedProperties.put("retry.backoff.ms", "20");
    sharedProperties.put("retry.backoff.max.ms", "50");
    sharedProperties.put("reconnect.backoff.max.ms", "100");
    // A silent broker closes no connection. A request to it is repeated within the call's timeout,
    // and a client that waits for a connection to it learns of the new leader only periodically.
    sharedProperties.put("request.timeout.ms", Long.toString(requestTimeout.toMillis()));
    sharedProperties.put("metadata.max.age.ms", "250");
    try {
      Admin newAdmin =
          Admin.create(createProperties("default.api.timeout.ms=" + timeout.toMillis()));
      closeActions.push(() -> newAdmin.close(Duration.ZERO));
      admin = newAdmin;
      Producer<byte[], byte[]> newProducer =
          new KafkaProducer<>(
              createProperties(
                  "acks=all",
                  "linger.ms=0",
                  // A duplicate record is harmless, because nothing refers to it.
                  "enable.idempotence=false",
                  "max.block.ms=" + timeout.toMillis(),
                  "delivery.timeout.ms=" + timeout.toMillis()),
              new ByteArraySerializer(),
              new ByteArraySerializer());
      closeActions.push(() -> newProducer.close(Duration.ZERO));
      producer = newProducer;
    } catch (KafkaException e) {
      close();
      throw describeInvalidSettings(e);
    }
  }

  /** Returns the content of {@code journal_properties_file}. */
  public static Properties readProperties(S3Config config) throws IOException {
    Properties properties = new Properties();
    if (config.journalPropertiesFile() != null) {
      properties.load(
          new StringReader(Files.readString(config.journalPropertiesFile()).replace("\uFEFF", "")));
    }
    return properties;
  }

  /** Returns a reader of partition 0 of {@code topic}, which is closed with this connection. */
  public TopicReader openReader(String topic) throws IOException {
    TopicReader reader = new TopicReader(this, config, topic, requestTimeout);
    closeActions.push(reader::close);
    return reader;
  }

  String getBootstrapServers() {
    return config.journalServers().stream().map(Address::toString).collect(Collectors.joining(","));
  }

  /** Returns a consumer that the caller must close. Any thread may call this. */
  KafkaConsumer<byte[], byte[]> createConsumer(String... assignments) throws IOException {
    Properties properties = createProperties(assignments);
    properties.put("enable.auto.commit", "false");
    properties.put("allow.auto.create.topics", "false");
    properties.put("default.api.timeout.ms", Long.toString(timeout.toMillis()));
    try {
      return new KafkaConsumer<>(
          properties, new ByteArrayDeserializer(), new ByteArrayDeserializer());
    } catch (KafkaException e) {
      throw describeInvalidSettings(e);
    }
  }

  /** Starts to append to partition 0. The result follows all in-sync replicas' acknowledgement. */
  Future<RecordMetadata> sendRecord(String topic, byte[] value) throws IOException {
    try {
      return producer.send(new ProducerRecord<>(topic, 0, null, value));
    } catch (KafkaException e) {
      throw new IOException("cannot write to topic '" + topic + "': " + e.getMessage(), e);
    }
  }

  public Admin getAdmin() {
    return admin;
  }

  /** Throws an {@link IOException} whose cause is Kafka's exception. */
  public <T> T awaitReply(String action, Future<T> reply) throws IOException {
    try {
      return reply.get(2 * timeout.toMillis(), TimeUnit.MILLISECONDS);
    } catch (ExecutionException e) {
      throw new IOException("cannot " + action + ": " + e.getCause(), e.getCause());
    } catch (TimeoutException e) {
      throw new IOException("cannot " + action + ": no reply from journal_servers", e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while trying to " + action);
    }
  }

  @Override
  public void close() {
    while (!closeActions.isEmpty()) {
      closeActions.pop().run();
    }
  }

  private Properties createProperties(String... assignments) {
    Properties properties = new Properties();
    properties.putAll(sharedProperties);
    for (String assignment : assignments) {
      String[] parts = assignment.split("=", 2);
      properties.put(parts[0], parts[1]);
    }
    return properties;
  }

  /** Omits Kafka's message and the cause, which can quote a password. */
  private static IOException describeInvalidSettings(KafkaException failure) {
    Throwable cause = failure.getCause() == null ? failure : failure.getCause();
    return new IOException(
        "the Kafka client refuses journal_servers or journal_properties_file with a "
            + cause.getClass().getSimpleName()
            + "; check the host names, and the file's security settings");
  }
}
