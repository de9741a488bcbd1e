package io.crosscut.kafka;

import static java.util.Objects.requireNonNullElse;

import io.crosscut.connector.config.KeyConstraints;
import io.crosscut.connector.config.SourceConfig;
import io.crosscut.kafka.cut.PartitionId;
import io.crosscut.kafkaclient.KafkaDependencies;
import io.crosscut.platform.Address;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A {@code [[kafka]]} table: the topics of one cluster, or the destination of their restore.
 *
 * <p>Each partition takes the next unused stream when the agent first sees it, so adding a topic or
 * a partition needs no change of the topology until {@code maxPartitions} is reached.
 *
 * @param clientPropertiesFile the {@code security.protocol}, {@code ssl.*} and {@code sasl.*}
 *     settings of a Kafka client
 * @param restore read only from a destination's table
 */
public record KafkaConfig(
    String name,
    @Nullable String host,
    List<Address> bootstrapServers,
    List<String> topics,
    @Nullable Integer maxPartitions,
    @Nullable Path clientPropertiesFile,
    @Nullable RestoreOptions restore)
    implements SourceConfig {
  /**
   * A {@code [kafka.restore]} table.
   *
   * @param topicSettings replace the backed-up settings of every topic
   */
  public record RestoreOptions(
      @Nullable Boolean preserveOffsets,
      @Nullable Integer replicationFactor,
      Map<String, String> topicSettings) {
    public boolean preservesOffsets() {
      return requireNonNullElse(preserveOffsets, true);
    }
  }

  static final String SERVICE = "kafka";

  private static final int DEFAULT_MAX_PARTITIONS = 128;

  /** The state of more partitions could not fit into one position. */
  private static final int PARTITION_LIMIT = 4096;

  private static final Pattern TOPIC_SYNTAX = Pattern.compile("[A-Za-z0-9._-]{1,249}");
  private static final Set<String> INTERNAL_TOPICS =
      Set.of(PartitionId.OFFSETS_TOPIC, "__transaction_state", "__share_group_state");

  @Override
  public String service() {
    return SERVICE;
  }

  /** The count is clamped, because this is called before {@link #validateKeys}. */
  @Override
  public List<String> streams() {
    return IntStream.range(0, Math.clamp(getStreamCount(), 1, PARTITION_LIMIT))
        .mapToObj(index -> name + "/" + index)
        .toList();
  }

  @Override
  public String getHost() {
    return host != null ? host : bootstrapServers.getFirst().host();
  }

  @Override
  public String describeLocation() {
    return "Kafka source " + name;
  }

  @Override
  public void validateKeys() {
    KeyConstraints.require(
        !bootstrapServers.isEmpty(),
        "bootstrap_servers",
        "is empty; list the brokers as \"host:port\"");
    KeyConstraints.require(
        getStreamCount() >= 1 && getStreamCount() <= PARTITION_LIMIT,
        "max_partitions",
        "is %s; set it to between 1 and %s",
        getStreamCount(),
        PARTITION_LIMIT);
    for (String topic : topics) {
      KeyConstraints.require(
          TOPIC_SYNTAX.matcher(topic).matches(),
          "topics",
          "has '%s', which is not a topic name; list each topic in full, without patterns",
          topic);
      KeyConstraints.require(
          !INTERNAL_TOPICS.contains(topic),
          "topics",
          "has the internal topic %s; remove it. Group offsets are backed up with their topics",
          topic);
    }
    int replicationFactor = requireNonNullElse(getRestoreOptions().replicationFactor, 1);
    KeyConstraints.require(
        replicationFactor >= 1 && replicationFactor <= Short.MAX_VALUE,
        "restore.replication_factor",
        "is %s; set it to between 1 and the number of brokers",
        replicationFactor);
  }

  public int getStreamCount() {
    return requireNonNullElse(maxPartitions, DEFAULT_MAX_PARTITIONS);
  }

  /** Returns {@code topics}, and the topic in which transactional producers store tokens. */
  public Set<String> listBackedUpTopics() {
    Set<String> names = new TreeSet<>(topics);
    names.add(KafkaDependencies.COMMIT_TOKEN_TOPIC);
    return names;
  }

  public RestoreOptions getRestoreOptions() {
    return restore != null ? restore : new RestoreOptions(null, null, Map.of());
  }

  public boolean sharesBrokerWith(KafkaConfig other) {
    return !Collections.disjoint(bootstrapServers, other.bootstrapServers);
  }
}
