package io.crosscut.kafkaclient;

import static java.util.Objects.requireNonNullElse;

import io.crosscut.externalclient.DependencyContext;
import io.crosscut.externalclient.PositionDependency;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigDef;
import org.jspecify.annotations.Nullable;

/** The state that a tracked producer or consumer shares with its {@link TrackingInterceptor}. */
final class ClientTracker {
  static final String CONFIG_KEY = "crosscut.tracker";

  private final Supplier<DependencyContext> contextSupplier;
  private final Map<String, Object> configs;
  private final Map<TopicPartition, Long> streamIds = new ConcurrentHashMap<>();
  private final long readHistory;
  private final long groupHistory;
  private volatile @Nullable String clusterId;

  ClientTracker(Map<?, ?> configs, Supplier<DependencyContext> contextSupplier) {
    this.contextSupplier = contextSupplier;
    this.configs = new HashMap<>();
    configs.forEach((key, value) -> this.configs.put(key.toString(), value));
    readHistory =
        "read_committed".equals(getSetting(ConsumerConfig.ISOLATION_LEVEL_CONFIG))
            ? KafkaDependencies.COMMITTED_HISTORY
            : KafkaDependencies.LOG_HISTORY;
    groupHistory =
        KafkaDependencies.computeGroupHistory(
            requireNonNullElse(getSetting(ConsumerConfig.GROUP_ID_CONFIG), ""));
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
    }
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
            key -> KafkaDependencies.computeStreamId(knownId, key.topic(), key.partition()));
    return new PositionDependency(streamId, history, position);
  }

  /** Records that the application has seen the records of {@code partition} below an offset. */
  void recordRead(DependencyContext context, TopicPartition partition, long endOffset) {
    addDependency(context, createDependency(partition, readHistory, endOffset));
  }

  /** A value of {@code offsets} is null if the group has no offset for that partition. */
  void recordGroupOffsets(Map<TopicPartition, OffsetAndMetadata> offsets) {
    offsets.forEach(
        (partition, offset) -> {
          if (offset != null) {
            addDependency(getContext(), createDependency(partition, groupHistory, offset.offset()));
          }
        });
  }

  private static void addDependency(
      DependencyContext context, @Nullable PositionDependency dependency) {
    if (dependency == null) {
      context.recordOmission();
    } else {
      context.addDependency(dependency);
    }
  }
}
