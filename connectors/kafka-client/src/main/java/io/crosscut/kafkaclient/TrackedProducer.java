package io.crosscut.kafkaclient;

import io.crosscut.externalclient.DependencyContext;
import io.crosscut.externalclient.PositionDependency;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.Serializer;
import org.jspecify.annotations.Nullable;

/**
 * A {@link KafkaProducer} that stores the token of a {@link DependencyContext} in a header of each
 * record, and adds each acknowledged record and committed transaction to that context.
 *
 * <p>It requires {@code acks=all}. A transactional one also needs the topic {@link
 * KafkaDependencies#COMMIT_TOKEN_TOPIC}, to which it sends records with a null key and value.
 */
public final class TrackedProducer<K, V> extends KafkaProducer<K, V> {
  private final ClientTracker tracker;
  private volatile int commitTokenPartition;
  private volatile @Nullable TransactionTracker transaction;

  /** Takes the settings of a {@link KafkaProducer}, as a map or as {@code Properties}. */
  public TrackedProducer(Map<?, ?> configs) {
    this(configs, null, null);
  }

  /** A null serializer is created from {@code configs}. */
  public TrackedProducer(
      Map<?, ?> configs,
      @Nullable Serializer<K> keySerializer,
      @Nullable Serializer<V> valueSerializer) {
    this(configs, keySerializer, valueSerializer, DependencyContext::getCurrent);
  }

  /** Calls {@code contextSupplier} on the thread that sends or commits. */
  public TrackedProducer(
      Map<?, ?> configs,
      @Nullable Serializer<K> keySerializer,
      @Nullable Serializer<V> valueSerializer,
      Supplier<DependencyContext> contextSupplier) {
    this(createTracker(configs, contextSupplier), keySerializer, valueSerializer);
  }

  private TrackedProducer(
      ClientTracker tracker,
      @Nullable Serializer<K> keySerializer,
      @Nullable Serializer<V> valueSerializer) {
    super(
        createConfigs(tracker),
        wrapSerializer(tracker, keySerializer),
        wrapSerializer(tracker, valueSerializer));
    this.tracker = tracker;
  }

  @Override
  public Future<RecordMetadata> send(ProducerRecord<K, V> record, @Nullable Callback callback) {
    DependencyContext context = tracker.getContext();
    DependencyContext.PendingWrite write =
        context.startWrite(tracker.getDestination(record.topic()));
    TransactionTracker openTransaction = transaction;
    // Kafka runs this callback before it completes the future.
    Callback trackingCallback =
        (metadata, failure) -> {
          if (failure == null) {
            recordAcknowledgement(context, write, openTransaction, metadata);
          }
          if (callback != null) {
            callback.onCompletion(metadata, failure);
          }
        };
    Future<RecordMetadata> result =
        super.send(copyWithToken(record, write.getEncodedToken()), trackingCallback);
    if (openTransaction != null) {
      openTransaction.recordSend(record.topic(), write.getToken());
    }
    return result;
  }

  @Override
  public void initTransactions() {
    super.initTransactions();
    String topic = KafkaDependencies.COMMIT_TOKEN_TOPIC;
    try {
      commitTokenPartition =
          Math.floorMod(
              Objects.hashCode(tracker.getSetting(ProducerConfig.TRANSACTIONAL_ID_CONFIG)),
              partitionsFor(topic).size());
    } catch (TimeoutException e) {
      throw new TimeoutException(
          "a transactional TrackedProducer needs the topic " + topic + "; create it", e);
    }
  }

  @Override
  public void beginTransaction() {
    super.beginTransaction();
    transaction = new TransactionTracker();
  }

  @Override
  public void sendOffsetsToTransaction(
      Map<TopicPartition, OffsetAndMetadata> offsets, ConsumerGroupMetadata groupMetadata) {
    super.sendOffsetsToTransaction(offsets, groupMetadata);
    TransactionTracker openTransaction = transaction;
    if (openTransaction != null && !offsets.isEmpty()) {
      openTransaction.recordOffsets();
    }
  }

  /**
   * The commit makes the records visible, so they also depend on what the context has gained since
   * they were sent, such as a database row. One more record of the transaction stores that.
   */
  @Override
  public void commitTransaction() {
    DependencyContext context = tracker.getContext();
    TransactionTracker openTransaction = transaction;
    if (openTransaction != null) {
      storeCommitToken(context, openTransaction);
      openTransaction.recordCommitStart();
    }
    super.commitTransaction();
    transaction = null;
    if (openTransaction != null) {
      openTransaction.recordCommit(context);
    }
  }

  @Override
  public void abortTransaction() {
    super.abortTransaction();
    transaction = null;
  }

  /** The application can repeat a commit after an exception of this method. */
  private void storeCommitToken(DependencyContext context, TransactionTracker openTransaction) {
    if (openTransaction.needsTokenRecord(
        topic -> context.startWrite(tracker.getDestination(topic)).getToken())) {
      // If this record fails, so does the commit.
      Future<RecordMetadata> unused =
          send(
              new ProducerRecord<>(
                  KafkaDependencies.COMMIT_TOKEN_TOPIC, commitTokenPartition, null, null));
    }
    if (openTransaction.hasTokenRecord()) {
      // The client's sender thread checks for unsent records before it takes its next request. If
      // it is descheduled in between, the commit overtakes this record and succeeds without it.
      flush();
    }
  }

  private void recordAcknowledgement(
      DependencyContext context,
      DependencyContext.PendingWrite write,
      @Nullable TransactionTracker openTransaction,
      RecordMetadata metadata) {
    // A broker can acknowledge a duplicate of an old batch without its offset.
    PositionDependency position =
        metadata.hasOffset()
            ? tracker.createDependency(
                new TopicPartition(metadata.topic(), metadata.partition()),
                KafkaDependencies.LOG_HISTORY,
                metadata.offset() + 1)
            : null;
    if (position == null) {
      context.recordOmission();
      return;
    }
    if (openTransaction != null) {
      openTransaction.recordAcknowledgement(metadata.topic(), position);
    }
    write.recordTimedAcknowledgement(position, tracker.getTimeStreamId(metadata.topic()));
  }

  /** Replaces the token of a forwarded record, and leaves the application's record unchanged. */
  private static <K, V> ProducerRecord<K, V> copyWithToken(
      ProducerRecord<K, V> record, byte[] encodedToken) {
    ProducerRecord<K, V> copy =
        new ProducerRecord<>(
            record.topic(),
            record.partition(),
            record.timestamp(),
            record.key(),
            record.value(),
            Arrays.asList(record.headers().toArray()));
    copy.headers()
        .remove(KafkaDependencies.TOKEN_HEADER)
        .add(KafkaDependencies.TOKEN_HEADER, encodedToken);
    return copy;
  }

  private static Map<String, Object> createConfigs(ClientTracker tracker) {
    Map<String, Object> configs = tracker.createClientConfigs();
    if (isTransactional(tracker)) {
      TokenSkippingSerializer.replaceSerializers(configs);
    }
    return configs;
  }

  private static <T> @Nullable Serializer<T> wrapSerializer(
      ClientTracker tracker, @Nullable Serializer<T> serializer) {
    return serializer != null && isTransactional(tracker)
        ? new TokenSkippingSerializer<>(serializer)
        : serializer;
  }

  private static boolean isTransactional(ClientTracker tracker) {
    return tracker.getSetting(ProducerConfig.TRANSACTIONAL_ID_CONFIG) != null;
  }

  private static ClientTracker createTracker(
      Map<?, ?> configs, Supplier<DependencyContext> contextSupplier) {
    ClientTracker tracker = new ClientTracker(configs, contextSupplier);
    String acks = tracker.getSetting(ProducerConfig.ACKS_CONFIG);
    if (acks != null && !acks.equalsIgnoreCase("all") && !acks.equals("-1")) {
      throw new ConfigException(
          ProducerConfig.ACKS_CONFIG,
          acks,
          "a TrackedProducer needs acks=all, because a failover can lose any other write");
    }
    return tracker;
  }
}
