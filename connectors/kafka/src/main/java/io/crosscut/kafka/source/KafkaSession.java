package io.crosscut.kafka.source;

import static java.util.Objects.requireNonNull;

import io.crosscut.connector.source.SourceDivergedException;
import io.crosscut.connector.source.SourceTrimmedException;
import io.crosscut.kafka.KafkaConfig;
import io.crosscut.kafka.broker.BatchSpool;
import io.crosscut.kafka.broker.ClusterClient;
import io.crosscut.kafka.broker.ClusterLayout;
import io.crosscut.kafka.broker.LogReader;
import io.crosscut.kafka.cut.CutState;
import io.crosscut.kafka.cut.LogPrefix;
import io.crosscut.kafka.cut.PartitionId;
import io.crosscut.platform.Futures;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A source's connections to its cluster, with what it caches from them. Not thread-safe. */
final class KafkaSession implements Closeable {
  static final long DEFAULT_CACHE_BYTES = 64 << 20;
  private static final Duration SETTINGS_MAX_AGE = Duration.ofSeconds(1);

  /** Lets a broker that has not yet applied a topic's creation catch up with the controller. */
  private static final Duration METADATA_DELAY = Duration.ofSeconds(1);

  private final Supplier<KafkaConfig> config;
  private final ClusterClient client;
  private final LogReader reader;
  private final RecentStates states = new RecentStates();
  private final Set<PrefixSet.LoggedTransaction> hangingTransactions = new HashSet<>();
  private Map<String, SortedMap<String, String>> settingsByTopic = Map.of();
  private long settingsReadAtNanos;
  private long metadataOffset;
  private boolean areLogsVerified;

  KafkaSession(Supplier<KafkaConfig> config, long cacheBytes, @Nullable BatchSpool spool)
      throws IOException {
    this.config = config;
    client = new ClusterClient(config.get());
    reader = new LogReader(client, cacheBytes, spool);
    try {
      var _ = refreshLayout();
    } catch (IOException | RuntimeException e) {
      client.close();
      throw e;
    }
  }

  ClusterClient getClient() {
    return client;
  }

  LogReader getReader() {
    return reader;
  }

  RecentStates getStates() {
    return states;
  }

  /** Returns the open transactions that are proven to have no coordinator. Callers add to it. */
  Set<PrefixSet.LoggedTransaction> getHangingTransactions() {
    return hangingTransactions;
  }

  ClusterLayout refreshLayout() throws IOException {
    return client.refreshLayout(listTopics());
  }

  /** See {@link ClusterClient#discoverPartitions}. */
  ClusterLayout discoverPartitions() throws IOException {
    return client.discoverPartitions(listTopics());
  }

  /** See {@link ClusterClient#readFromConfirmedLeaders}. */
  <T> T readFromConfirmedLeaders(ClusterClient.LeaderRead<T> read) throws IOException {
    return client.readFromConfirmedLeaders(listTopics(), read);
  }

  private Set<String> listTopics() {
    Set<String> topics = config.get().listBackedUpTopics();
    topics.add(PartitionId.OFFSETS_TOPIC);
    return topics;
  }

  /**
   * Fails unless the cluster and its topics are still those of {@code state} (rule 17). The first
   * call also compares the logs: brokers that return to old disks end every session.
   */
  void requireSameCluster(CutState state) throws IOException {
    if (areLogsVerified) {
      requireSameTopics(state);
    } else {
      verifyLogs(state);
    }
  }

  /** Fails unless the cluster has the topics and the records of {@code state} (rule 12). */
  void verifyLogs(CutState state) throws IOException {
    requireSameTopics(state);
    reader.verifyLastBatches(state.indexPrefixes());
    areLogsVerified = true;
  }

  /**
   * A topic that is deleted or no longer configured needs a seeding. That accepts no loss, so the
   * rest of the cluster must be unchanged.
   */
  private void requireSameTopics(CutState state) throws IOException {
    if (state.clusterId().equals(client.getLayout().clusterId())
        && listRemovedTopics(state).isEmpty()) {
      return;
    }
    long requiredOffset = state.history().metadataOffset();
    long currentOffset = client.readMetadataOffset();
    if (requiredOffset == 0 || currentOffset < requiredOffset) {
      Futures.sleepFor(METADATA_DELAY);
      currentOffset = client.readMetadataOffset();
    }
    ClusterLayout layout = refreshLayout();
    if (!layout.clusterId().equals(state.clusterId())) {
      throw new SourceDivergedException(
          "the brokers belong to cluster %s, but the backup is of cluster %s"
              .formatted(layout.clusterId(), state.clusterId()));
    }
    List<String> removedTopics = listRemovedTopics(state);
    if (removedTopics.isEmpty()) {
      return;
    }
    Set<String> configuredTopics = config.get().listBackedUpTopics();
    // A configured topic comes first, because only its absence can be a loss.
    String topic =
        removedTopics.stream()
            .filter(configuredTopics::contains)
            .findFirst()
            .orElse(removedTopics.getFirst());
    Map<PartitionId, LogPrefix> remaining = state.indexPrefixes();
    remaining.keySet().removeIf(partition -> removedTopics.contains(partition.topic()));
    if (currentOffset < requiredOffset
        || !Set.copyOf(layout.listPartitions()).containsAll(remaining.keySet())) {
      throw new SourceDivergedException(
          ("the cluster lacks topic %s, and its metadata is older than the backup's; its"
                  + " controllers have old disks")
              .formatted(topic));
    }
    reader.verifyLastBatches(remaining);
    if (!configuredTopics.contains(topic)) {
      throw new SourceTrimmedException("topic " + topic + " was removed from the key topics");
    }
    if (requiredOffset == 0) {
      throw new SourceDivergedException(
          ("the cluster lacks the backup's topic %s, and the last cut is of an earlier release, so"
                  + " it cannot show whether it was deleted or lost")
              .formatted(topic));
    }
    throw new SourceTrimmedException(
        "topic %s was deleted%s"
            .formatted(topic, layout.topics().containsKey(topic) ? " and created again" : ""));
  }

  private List<String> listRemovedTopics(CutState state) throws IOException {
    Set<String> configuredTopics = config.get().listBackedUpTopics();
    ClusterLayout layout = client.getLayout();
    List<String> removedTopics = new ArrayList<>();
    state
        .topics()
        .forEach(
            (name, topic) -> {
              ClusterLayout.Topic current = layout.topics().get(name);
              if (!configuredTopics.contains(name)
                  || current == null
                  || !current.getUuid().equals(topic.id())) {
                removedTopics.add(name);
              }
            });
    return removedTopics;
  }

  /** Returns an offset of the controller's log after the topics of {@link #describeTopics}. */
  long getMetadataOffset() {
    return metadataOffset;
  }

  SortedMap<String, CutState.Topic> describeTopics() throws IOException {
    SortedMap<String, ClusterLayout.Topic> layouts = new TreeMap<>(client.getLayout().topics());
    layouts.remove(PartitionId.OFFSETS_TOPIC);
    if (!settingsByTopic.keySet().containsAll(layouts.keySet())
        || System.nanoTime() - settingsReadAtNanos > SETTINGS_MAX_AGE.toNanos()) {
      settingsByTopic = client.readSettings(layouts.keySet());
      metadataOffset = client.readMetadataOffset();
      settingsReadAtNanos = System.nanoTime();
    }
    SortedMap<String, CutState.Topic> topics = new TreeMap<>();
    layouts.forEach(
        (name, layout) ->
            topics.put(
                name,
                new CutState.Topic(
                    layout.getUuid(),
                    layout.leaders().firstEntry().getValue().replicaCount(),
                    requireNonNull(settingsByTopic.get(name)))));
    return topics;
  }

  @Override
  public void close() {
    reader.close();
    client.close();
  }
}
