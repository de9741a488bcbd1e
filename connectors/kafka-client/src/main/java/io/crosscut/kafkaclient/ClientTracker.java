package io.crosscut.kafkaclient;

import io.crosscut.externalclient.DependencyContext;
import io.crosscut.externalclient.DependencyToken;
import io.crosscut.externalclient.InvalidDependencyTokenException;
import io.crosscut.externalclient.ObservationTimes;
import io.crosscut.externalclient.PositionDependency;
import io.crosscut.externalclient.StreamIds;
import io.crosscut.externalclient.WriteDestination;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.Headers;
import org.jspecify.annotations.Nullable;

/** The state that a tracked producer or consumer shares with its {@link TrackingInterceptor}. */
final class ClientTracker {
  static final String CONFIG_KEY = "crosscut.tracker";

  /** The default of {@code max.poll.interval.ms}. */
  private static final long MAX_PREFETCH_AGE_MS = 300_000;

  private final Supplier<DependencyContext> contextSupplier;
  private final Map<String, Object> configs;
  private final Map<TopicPartition, Long> streamIds = new ConcurrentHashMap<>();
  private final Map<String, Long> timeStreamIds = new ConcurrentHashMap<>();
  private final Map<Long, String> topicsByStreamId = new ConcurrentHashMap<>();
  private final Map<String, WriteDestination> destinationsByTopic = new ConcurrentHashMap<>();
  private final long readHistory;
  private final @Nullable GroupTracker group;
  private volatile @Nullable String clusterId;

  ClientTracker(Map<?, ?> configs, Supplier<DependencyContext> contextSupplier) {
    this.contextSupplier = contextSupplier;
    this.configs = new HashMap<>();
    if (configs instanceof Properties properties) {
      // Only these methods show the defaults of a Properties.
      for (Object key : Collections.list(properties.propertyNames())) {
        this.configs.put(key.toString(), properties.getProperty(key.toString()));
      }
    }
    configs.forEach((key, value) -> this.configs.put(key.toString(), value));
    readHistory =
        "read_committed".equals(getSetting(ConsumerConfig.ISOLATION_LEVEL_CONFIG))
            ? KafkaDependencies.COMMITTED_HISTORY
            : KafkaDependencies.LOG_HISTORY;
    String groupId = getSetting(ConsumerConfig.GROUP_ID_CONFIG);
    group = groupId == null ? null : new GroupTracker(this, groupId);
  }

  /** Returns the application's settings, with the interceptor before any of its own. */
  Map<String, Object> createClientConfigs() {
    String key = ConsumerConfig.INTERCEPTOR_CLASSES_CONFIG;
    List<Object> interceptors = new ArrayList<>(List.of(TrackingInterceptor.class));
    if (configs.get(key) != null) {
      interceptors.addAll(
          (List<?>) ConfigDef.parseType(key, configs.get(key), ConfigDef.Type.LIST));
    }
    Map<String, Object> clientConfigs = new HashMap<>(configs);
    clientConfigs.put(key, interceptors);
    clientConfigs.put(CONFIG_KEY, this);
    return clientConfigs;
  }

  @Nullable String getSetting(String key) {
    Object value = configs.get(key);
    return value == null ? null : value.toString().trim();
  }

  DependencyContext getContext() {
    return contextSupplier.get();
  }

  void setClusterId(@Nullable String reportedId) {
    if (reportedId != null && !reportedId.equals(clusterId)) {
      clusterId = reportedId;
      streamIds.clear();
      timeStreamIds.clear();
      topicsByStreamId.clear();
    }
  }

  /** Returns null for a client without {@code group.id}. */
  @Nullable GroupTracker getGroup() {
    return group;
  }

  /** The cluster's id can be unknown before the first send, so its address identifies it. */
  WriteDestination getDestination(String topic) {
    return destinationsByTopic.computeIfAbsent(
        topic,
        key ->
            new WriteDestination(
                StreamIds.computeStreamId(
                    "kafka-topic",
                    String.valueOf(getSetting(ConsumerConfig.BOOTSTRAP_SERVERS_CONFIG)),
                    topic),
                dependency -> topic.equals(topicsByStreamId.get(dependency.streamId()))));
  }

  /** Returns null if the cluster has reported no id. */
  @Nullable PositionDependency createDependency(
      TopicPartition partition, long history, long position) {
    String knownId = clusterId;
    if (knownId == null) {
      return null;
    }
    long streamId =
        streamIds.computeIfAbsent(
            partition,
            key -> {
              long id = KafkaDependencies.computeStreamId(knownId, key.topic(), key.partition());
              topicsByStreamId.put(id, key.topic());
              return id;
            });
    return new PositionDependency(streamId, history, position);
  }

  /** Records that the application has seen the records of {@code partition} below an offset. */
  void recordRead(DependencyContext context, TopicPartition partition, long endOffset) {
    recordRead(context, partition, endOffset, Long.MAX_VALUE);
  }

  /**
   * A consumer can have fetched the last record long before it returns it, but not before {@code
   * timestampMs}. A much older timestamp is that of an event, or the consumer is behind.
   */
  void recordRead(
      DependencyContext context, TopicPartition partition, long endOffset, long timestampMs) {
    PositionDependency dependency = createDependency(partition, readHistory, endOffset);
    if (dependency == null) {
      context.recordOmission();
      return;
    }
    long nowMs = System.currentTimeMillis();
    context.addTimedDependency(
        dependency,
        ObservationTimes.createTime(
            getTimeStreamId(partition.topic()),
            Math.max(nowMs - MAX_PREFETCH_AGE_MS, Math.min(nowMs, timestampMs))));
  }

  /** Requires that the cluster has reported its id. */
  long getTimeStreamId(String topic) {
    return timeStreamIds.computeIfAbsent(
        topic,
        key -> KafkaDependencies.computeTimeStreamId(Objects.requireNonNull(clusterId), key));
  }

  /**
   * Adds what a consumed record depends on, because no cut reads its token if {@code topic} is not
   * backed up. An old record's dependencies precede every closure that is still running.
   */
  void recordRecordToken(
      DependencyContext context, String topic, long timestampMs, @Nullable Headers headers) {
    DependencyToken token = readRecentToken(timestampMs, headers);
    if (token != null) {
      context.addCarriedDependencies(token, getDestination(topic));
    }
  }

  /** Acts like {@link #recordRecordToken} for each of {@code records}. */
  void recordRecordTokens(
      DependencyContext context, String topic, List<? extends ConsumerRecord<?, ?>> records) {
    context.addCarriedDependencies(
        records.stream()
            .map(record -> readRecentToken(record.timestamp(), record.headers()))
            .filter(Objects::nonNull)
            .toList(),
        getDestination(topic));
  }

  private static @Nullable DependencyToken readRecentToken(
      long timestampMs, @Nullable Headers headers) {
    if (headers == null
        || timestampMs
            < System.currentTimeMillis() - DependencyContext.CARRIED_RETENTION.toMillis()) {
      return null;
    }
    Header header = headers.lastHeader(KafkaDependencies.TOKEN_HEADER);
    if (header == null || header.value() == null) {
      return null;
    }
    try {
      return DependencyToken.decodeBytes(header.value());
    } catch (InvalidDependencyTokenException e) {
      // The backup counts that record, or else the reader's next write, as untracked.
      return null;
    }
  }

  void recordPosition(
      DependencyContext context, TopicPartition partition, long history, long position) {
    PositionDependency dependency = createDependency(partition, history, position);
    if (dependency == null) {
      context.recordOmission();
    } else {
      context.addDependency(dependency);
    }
  }
}
