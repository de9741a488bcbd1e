package io.crosscut.kafka.broker;

import static java.util.Objects.requireNonNull;

import io.crosscut.kafka.KafkaConfig;
import io.crosscut.kafka.broker.BrokerConnections.Call;
import io.crosscut.kafka.broker.BrokerConnections.PendingMetadata;
import io.crosscut.kafka.cut.PartitionId;
import io.crosscut.kafka.cut.TopicDefaults;
import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData.DescribeConfigsResource;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResourceResult;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResult;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsTopicResponse;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.ApiVersionsRequest;
import org.apache.kafka.common.requests.ApiVersionsResponse;
import org.apache.kafka.common.requests.DescribeConfigsRequest;
import org.apache.kafka.common.requests.DescribeConfigsResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.jspecify.annotations.Nullable;

/** Reads the leaders, offsets and settings of topics. Not thread-safe. */
public final class ClusterClient implements Closeable {
  /** An offset that a partition's leader reports. */
  public enum OffsetKind {
    LOG_START(ListOffsetsRequest.EARLIEST_TIMESTAMP, IsolationLevel.READ_UNCOMMITTED),
    LAST_STABLE(ListOffsetsRequest.LATEST_TIMESTAMP, IsolationLevel.READ_COMMITTED),
    /**
     * A new leader refuses this request until its high watermark has reached the old leader's
     * (KIP-207). A fetch response would report the lower one.
     */
    HIGH_WATERMARK(ListOffsetsRequest.LATEST_TIMESTAMP, IsolationLevel.READ_UNCOMMITTED);

    private final long timestamp;
    private final IsolationLevel isolationLevel;

    OffsetKind(long timestamp, IsolationLevel isolationLevel) {
      this.timestamp = timestamp;
      this.isolationLevel = isolationLevel;
    }
  }

  /** Requests to the leaders of {@link #getLayout}, which can be repeated. */
  @FunctionalInterface
  public interface LeaderRead<T> {
    T readFromLeaders() throws IOException;
  }

  /** Limits a request that a broker answers from memory. */
  static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);

  /** Also covers the first TLS and SASL handshakes of a process. */
  private static final Duration BOOTSTRAP_TIMEOUT = Duration.ofSeconds(10);

  /** For this long, a broker without a known partition is not asked again after a failure. */
  private static final Duration FAILED_BROKER_PAUSE = Duration.ofMinutes(1);

  private final BrokerConnections connections;
  private final ControllerContacts contacts = new ControllerContacts(this::readMetadataOffsets);
  private final Map<Node, Long> failedAtNanosByBroker = new HashMap<>();

  /** For each partition, the leader epoch in which a broker has answered with its end. */
  private final Map<PartitionId, Integer> answeredEpochs = new HashMap<>();

  private @Nullable ClusterLayout layout;

  /** The responses that were merged last, and the result. Most refreshes get the same ones. */
  private Map<Node, MetadataResponseData> mergedResponses = Map.of();

  private @Nullable ClusterLayout mergedLayout;

  public ClusterClient(KafkaConfig config) throws IOException {
    connections = new BrokerConnections(config);
  }

  public static void requireSuccess(short errorCode, String action, Object subject)
      throws IOException {
    Errors error = Errors.forCode(errorCode);
    if (error != Errors.NONE) {
      throw new IOException(
          "cannot %s %s: %s (%s)".formatted(action, subject, error, error.message()),
          error.exception());
    }
  }

  public BrokerConnections getConnections() {
    return connections;
  }

  /** Returns the result of the last {@link #refreshLayout}. */
  public ClusterLayout getLayout() throws IOException {
    if (layout == null) {
      throw new IOException("the last request for the partitions' leaders has failed");
    }
    return layout;
  }

  /**
   * Reads the leaders of {@code topics}, and proves that each still led when this call began. A
   * deposed leader can answer every request, but its successor was one of its in-sync replicas, and
   * a broker reports a leader epoch before it acts in it. So all of those must answer. If they are
   * no majority of the replicas, the leader must also be in contact with its controller. After a
   * failure, this first asks any bootstrap server.
   */
  public ClusterLayout refreshLayout(Collection<String> topics) throws IOException {
    return refreshLayout(topics, /* asksAllBrokers= */ false);
  }

  /**
   * Acts like {@link #refreshLayout}, but also asks the brokers without a known partition. Only the
   * replicas of a new partition are certain to know it when it acknowledges a record.
   */
  public ClusterLayout discoverPartitions(Collection<String> topics) throws IOException {
    return refreshLayout(topics, /* asksAllBrokers= */ true);
  }

  private ClusterLayout refreshLayout(Collection<String> topics, boolean asksAllBrokers)
      throws IOException {
    MetadataRequest.Builder request = createMetadataRequest(topics);
    ClusterLayout known = layout;
    layout = null;
    if (known == null || known.listInSyncBrokers().isEmpty()) {
      known =
          ClusterLayout.mergeResponses(
              Map.of(Node.noNode(), connections.readMetadata(request, BOOTSTRAP_TIMEOUT)));
    }
    Set<Node> brokers = known.listInSyncBrokers();
    if (asksAllBrokers) {
      failedAtNanosByBroker
          .values()
          .removeIf(nanos -> System.nanoTime() - nanos > FAILED_BROKER_PAUSE.toNanos());
      known.brokersById().values().stream()
          .filter(broker -> !failedAtNanosByBroker.containsKey(broker))
          .forEach(brokers::add);
    }
    return finishRefresh(request, known, startRefresh(request, known, brokers));
  }

  /**
   * Acts like {@link #refreshLayout} followed by {@code read}, in one round trip. The proof and the
   * read both concern the moment at which this call began, so their order does not matter. If the
   * layout has changed, the read's result or failure is discarded, and the read is repeated.
   */
  public <T> T readFromConfirmedLeaders(Collection<String> topics, LeaderRead<T> read)
      throws IOException {
    ClusterLayout known = layout;
    if (known == null || known.listInSyncBrokers().isEmpty()) {
      var _ = refreshLayout(topics);
      return read.readFromLeaders();
    }
    MetadataRequest.Builder request = createMetadataRequest(topics);
    PendingMetadata pending = startRefresh(request, known, known.listInSyncBrokers());
    T result;
    try {
      result = read.readFromLeaders();
    } catch (InterruptedIOException e) {
      throw e;
    } catch (IOException e) {
      // The failed read can have outlasted the pending answers, and a failover with them.
      var _ = pending.awaitResponses(new HashMap<>());
      if (refreshLayout(topics).equals(known)) {
        throw e;
      }
      return read.readFromLeaders();
    }
    // A read that has refreshed the layout itself has used two.
    boolean isOneLayout = known.equals(layout);
    if (finishRefresh(request, known, pending).equals(known) && isOneLayout) {
      return result;
    }
    var _ = refreshLayout(topics);
    return read.readFromLeaders();
  }

  private static MetadataRequest.Builder createMetadataRequest(Collection<String> topics) {
    return new MetadataRequest.Builder(List.copyOf(topics), /* allowAutoTopicCreation= */ false);
  }

  private PendingMetadata startRefresh(
      MetadataRequest.Builder request, ClusterLayout known, Set<Node> requiredBrokers)
      throws IOException {
    Set<Node> brokers = new HashSet<>(requiredBrokers);
    // An eligible leader replica (KIP-966) or an unclean election can give another successor.
    for (MetadataResponse response : connections.pollBootstrapServers(request)) {
      if (!known.equals(mergedLayout) || !mergedResponses.containsValue(response.data())) {
        ClusterLayout polled = ClusterLayout.mergeResponses(Map.of(Node.noNode(), response));
        if (polled.clusterId().equals(known.clusterId()) && polled.hasChangeAfter(known)) {
          brokers.addAll(polled.listInSyncBrokers());
        }
      }
    }
    return connections.requestEachMetadata(brokers, request, REQUEST_TIMEOUT);
  }

  private ClusterLayout finishRefresh(
      MetadataRequest.Builder request, ClusterLayout previous, PendingMetadata pending)
      throws IOException {
    layout = null;
    Map<Node, String> failures = new HashMap<>();
    Map<Node, MetadataResponse> responses = pending.awaitResponses(failures);
    Set<Node> contactedLeaders = new HashSet<>();
    while (true) {
      ClusterLayout known = responses.isEmpty() ? previous : mergeResponses(responses);
      Set<Node> unasked = known.listInSyncBrokers();
      unasked.removeAll(responses.keySet());
      if (!Collections.disjoint(unasked, failures.keySet())
          || (responses.isEmpty() && !failures.isEmpty())) {
        throw new IOException(String.join("; ", failures.values()));
      }
      if (unasked.isEmpty()) {
        failures.keySet().forEach(broker -> failedAtNanosByBroker.put(broker, System.nanoTime()));
        Set<Node> leaders = known.listMinorityLeaders();
        if (contactedLeaders.containsAll(leaders) || contacts.requireRecentContact(leaders)) {
          layout = known;
          return known;
        }
        // A leader that has just reached its controller again can have learned of its successor.
        contactedLeaders.addAll(leaders);
        responses.keySet().removeAll(leaders);
        unasked = leaders;
      }
      responses.putAll(
          connections
              .requestEachMetadata(unasked, request, REQUEST_TIMEOUT)
              .awaitResponses(failures));
    }
  }

  private ClusterLayout mergeResponses(Map<Node, MetadataResponse> responses) throws IOException {
    Map<Node, MetadataResponseData> contents = new HashMap<>();
    responses.forEach((broker, response) -> contents.put(broker, response.data()));
    if (mergedLayout == null || !contents.equals(mergedResponses)) {
      mergedLayout = ClusterLayout.mergeResponses(responses);
      mergedResponses = contents;
    }
    return mergedLayout;
  }

  /** Returns the highest result of {@link #readMetadataOffsets} among the layout's brokers. */
  public long readMetadataOffset() throws IOException {
    Set<Node> brokers = getLayout().listInSyncBrokers();
    if (brokers.isEmpty()) {
      List<Call> calls =
          BrokerConnections.createCalls(
              getLayout().brokersById().values(), new ApiVersionsRequest.Builder());
      return connections
          .sendToAny(calls, ApiVersionsResponse.class, REQUEST_TIMEOUT)
          .data()
          .finalizedFeaturesEpoch();
    }
    return Collections.max(readMetadataOffsets(brokers).values());
  }

  /**
   * Returns how far each broker has applied the controller's log. A broker reports that offset as
   * the epoch of its features, which needs no privilege.
   */
  private Map<Node, Long> readMetadataOffsets(Collection<Node> brokers) throws IOException {
    List<Call> calls = BrokerConnections.createCalls(brokers, new ApiVersionsRequest.Builder());
    List<ApiVersionsResponse> responses =
        connections.sendToAll(calls, ApiVersionsResponse.class, REQUEST_TIMEOUT);
    Map<Node, Long> offsets = new HashMap<>();
    for (int index = 0; index < calls.size(); index++) {
      Node broker = calls.get(index).broker();
      requireSuccess(responses.get(index).data().errorCode(), "read the features of", broker);
      offsets.put(broker, responses.get(index).data().finalizedFeaturesEpoch());
    }
    return offsets;
  }

  public Map<PartitionId, Long> readOffsets(Collection<PartitionId> partitions, OffsetKind kind)
      throws IOException {
    if (kind != OffsetKind.LOG_START) {
      requireCaughtUpLeaders(partitions);
    }
    return requestOffsets(partitions, kind);
  }

  /**
   * Fails unless each leader's high watermark has reached its predecessor's. It discards the end
   * that a new leader returns: a broker reads that offset before it checks whether its high
   * watermark has caught up, so the answer can precede acknowledged records.
   */
  void requireCaughtUpLeaders(Collection<PartitionId> partitions) throws IOException {
    Map<PartitionId, Integer> newEpochs = new HashMap<>();
    for (PartitionId partition : partitions) {
      int epoch = getLayout().getLeader(partition).epoch();
      if (answeredEpochs.getOrDefault(partition, -1) != epoch) {
        newEpochs.put(partition, epoch);
      }
    }
    if (!newEpochs.isEmpty()) {
      var _ = requestOffsets(newEpochs.keySet(), OffsetKind.HIGH_WATERMARK);
      answeredEpochs.putAll(newEpochs);
    }
  }

  private Map<PartitionId, Long> requestOffsets(Collection<PartitionId> partitions, OffsetKind kind)
      throws IOException {
    Map<Node, Map<TopicPartition, ListOffsetsPartition>> queriesByBroker = new HashMap<>();
    for (PartitionId partition : partitions) {
      queriesByBroker
          .computeIfAbsent(getLayout().getLeaderBroker(partition), _ -> new HashMap<>())
          .put(
              new TopicPartition(partition.topic(), partition.index()),
              new ListOffsetsPartition()
                  .setPartitionIndex(partition.index())
                  .setCurrentLeaderEpoch(getLayout().getLeader(partition).epoch())
                  .setTimestamp(kind.timestamp));
    }
    List<Call> calls = new ArrayList<>();
    queriesByBroker.forEach(
        (broker, queries) ->
            calls.add(
                new Call(
                    broker,
                    ListOffsetsRequest.Builder.forConsumer(true, kind.isolationLevel)
                        .setTargetTimes(ListOffsetsRequest.toListOffsetsTopics(queries)))));
    Map<PartitionId, Long> offsets = new HashMap<>();
    for (ListOffsetsResponse response :
        connections.sendToAll(calls, ListOffsetsResponse.class, REQUEST_TIMEOUT)) {
      for (ListOffsetsTopicResponse topic : response.topics()) {
        for (ListOffsetsPartitionResponse answer : topic.partitions()) {
          PartitionId partition = new PartitionId(topic.name(), answer.partitionIndex());
          requireSuccess(answer.errorCode(), "read the offsets of", partition);
          offsets.put(partition, answer.offset());
        }
      }
    }
    return offsets;
  }

  public long readOffset(PartitionId partition, OffsetKind kind) throws IOException {
    return requireNonNull(readOffsets(List.of(partition), kind).get(partition));
  }

  /** Returns, by topic, the effective settings, except those that have Kafka's defaults. */
  public Map<String, SortedMap<String, String>> readSettings(Collection<String> topics)
      throws IOException {
    Map<String, SortedMap<String, String>> settingsByTopic = new HashMap<>();
    if (topics.isEmpty()) {
      return settingsByTopic;
    }
    DescribeConfigsRequestData request = new DescribeConfigsRequestData();
    for (String topic : topics) {
      request
          .resources()
          .add(
              new DescribeConfigsResource()
                  .setResourceType(ConfigResource.Type.TOPIC.id())
                  .setResourceName(topic)
                  .setConfigurationKeys(null));
    }
    Node broker = getLayout().getLeaderBroker(new PartitionId(topics.iterator().next(), 0));
    DescribeConfigsResponse response =
        sendRequest(
            broker, new DescribeConfigsRequest.Builder(request), DescribeConfigsResponse.class);
    for (DescribeConfigsResult result : response.data().results()) {
      requireSuccess(result.errorCode(), "read the settings of topic", result.resourceName());
      SortedMap<String, String> settings = new TreeMap<>();
      for (DescribeConfigsResourceResult setting : result.configs()) {
        if (setting.value() != null
            && (setting.configSource() != DescribeConfigsResponse.ConfigSource.DEFAULT_CONFIG.id()
                || TopicDefaults.mustStoreValue(setting.name(), setting.value()))) {
          settings.put(setting.name(), setting.value());
        }
      }
      settingsByTopic.put(result.resourceName(), settings);
    }
    return settingsByTopic;
  }

  @Override
  public void close() {
    connections.close();
  }

  <T extends AbstractResponse> T sendRequest(
      Node broker, AbstractRequest.Builder<?> request, Class<T> responseType) throws IOException {
    return connections.sendToAny(List.of(new Call(broker, request)), responseType, REQUEST_TIMEOUT);
  }
}
