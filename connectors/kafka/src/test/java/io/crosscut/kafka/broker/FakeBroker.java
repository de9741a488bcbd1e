package io.crosscut.kafka.broker;

import io.crosscut.kafka.KafkaConfig;
import io.crosscut.kafka.cut.PartitionId;
import io.crosscut.platform.Address;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ApiMessageType;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.DescribeTransactionsResponseData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ListTransactionsResponseData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.ApiVersionsRequest;
import org.apache.kafka.common.requests.ApiVersionsResponse;
import org.apache.kafka.common.requests.DescribeConfigsRequest;
import org.apache.kafka.common.requests.DescribeTransactionsRequest;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListTransactionsRequest;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.utils.Utils;

/** Answers requests about one partition as a test dictates, in states that a broker soon leaves. */
final class FakeBroker implements Closeable {
  static final PartitionId PARTITION = new PartitionId("payments", 0);

  volatile Uuid topicId = new Uuid(1, 2);
  volatile LongSupplier highWatermark = () -> 0;
  volatile Function<FetchRequest, FetchResponseData> fetchHandler = _ -> new FetchResponseData();

  /** Whether the partition's leader also leads an offsets log. */
  volatile boolean hasOffsetsLog;

  volatile long offsetsLogEnd;

  /** Runs on the connection's thread, before the request is answered. */
  volatile Consumer<ApiKeys> requestListener = _ -> {};

  /** Closes each connection at its next request. */
  volatile boolean isDown;

  /** How far it has applied its controller's log. */
  volatile LongSupplier metadataOffset = new AtomicLong()::incrementAndGet;

  /** It lists these as unfenced, beside the in-sync replicas. */
  volatile List<FakeBroker> otherBrokers = List.of();

  /** Whether it reports a second partition, which it leads alone. */
  volatile boolean hasNewPartition;

  /** Whether it leads each of 50 partitions of the coordinators' log. It knows no producer. */
  volatile IntPredicate leadsTransactionLog = _ -> true;

  private final int brokerId;
  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final Queue<Socket> sockets = new ConcurrentLinkedQueue<>();
  private volatile View view;

  private record View(int leaderEpoch, List<FakeBroker> inSync) {}

  FakeBroker(int brokerId) throws IOException {
    this.brokerId = brokerId;
    view = new View(0, List.of(this));
    Thread.ofPlatform().daemon().start(this::acceptConnections);
  }

  static ClusterClient createClient(FakeBroker... bootstrapServers) throws IOException {
    return new ClusterClient(createConfig(bootstrapServers));
  }

  static KafkaConfig createConfig(FakeBroker... bootstrapServers) {
    List<Address> addresses = Arrays.stream(bootstrapServers).map(FakeBroker::getAddress).toList();
    return new KafkaConfig("bus", null, addresses, List.of(PARTITION.topic()), 8, null, null);
  }

  /** Reports {@code inSync} as the unfenced brokers and in-sync replicas, with the leader first. */
  void setView(int leaderEpoch, FakeBroker... inSync) {
    view = new View(leaderEpoch, List.of(inSync));
  }

  FetchResponseData createFetchResponse(FetchResponseData.PartitionData answer) {
    return new FetchResponseData()
        .setResponses(
            List.of(
                new FetchResponseData.FetchableTopicResponse()
                    .setTopicId(topicId)
                    .setPartitions(List.of(answer))));
  }

  @Override
  public void close() throws IOException {
    listener.close();
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  private Address getAddress() {
    return new Address(listener.getInetAddress().getHostAddress(), listener.getLocalPort());
  }

  private void acceptConnections() {
    try {
      while (true) {
        Socket socket = listener.accept();
        sockets.add(socket);
        Thread.ofPlatform().daemon().start(() -> serveConnection(socket));
      }
    } catch (IOException _) {
      // The test has closed the listener.
    }
  }

  private void serveConnection(Socket socket) {
    try (socket) {
      DataInputStream input = new DataInputStream(socket.getInputStream());
      while (true) {
        ByteBuffer body = ByteBuffer.wrap(input.readNBytes(input.readInt()));
        if (isDown) {
          return;
        }
        RequestHeader header = RequestHeader.parse(body);
        requestListener.accept(header.apiKey());
        byte[] response =
            Utils.toArray(
                RequestUtils.serialize(
                    header.toResponseHeader().data(),
                    header.toResponseHeader().headerVersion(),
                    answerRequest(header, new ByteBufferAccessor(body)),
                    header.apiVersion()));
        socket
            .getOutputStream()
            .write(
                ByteBuffer.allocate(Integer.BYTES + response.length)
                    .putInt(response.length)
                    .put(response)
                    .array());
      }
    } catch (IOException _) {
      // The client or the test has closed the connection.
    }
  }

  private ApiMessage answerRequest(RequestHeader header, ByteBufferAccessor body) {
    return switch (AbstractRequest.parseRequest(header.apiKey(), header.apiVersion(), body)
        .request) {
      case ApiVersionsRequest _ ->
          new ApiVersionsResponseData()
              .setFinalizedFeaturesEpoch(metadataOffset.getAsLong())
              .setApiKeys(
                  ApiVersionsResponse.filterApis(ApiMessageType.ListenerType.BROKER, false, false));
      case MetadataRequest _ -> describeView();
      case ListOffsetsRequest request ->
          new ListOffsetsResponseData()
              .setTopics(request.topics().stream().map(this::describeOffset).toList());
      case DescribeConfigsRequest _ ->
          new DescribeConfigsResponseData()
              .setResults(
                  List.of(
                      new DescribeConfigsResponseData.DescribeConfigsResult()
                          .setResourceName(PARTITION.topic())));
      case FetchRequest request -> fetchHandler.apply(request);
      case ListTransactionsRequest _ -> new ListTransactionsResponseData();
      case DescribeTransactionsRequest request ->
          new DescribeTransactionsResponseData()
              .setTransactionStates(
                  request.data().transactionalIds().stream()
                      .map(this::describeTransaction)
                      .toList());
      default -> throw new UnsupportedOperationException(header.toString());
    };
  }

  private DescribeTransactionsResponseData.TransactionState describeTransaction(String id) {
    Errors error =
        leadsTransactionLog.test(Utils.abs(id.hashCode()) % 50)
            ? Errors.TRANSACTIONAL_ID_NOT_FOUND
            : Errors.NOT_COORDINATOR;
    return new DescribeTransactionsResponseData.TransactionState()
        .setTransactionalId(id)
        .setErrorCode(error.code());
  }

  private MetadataResponseData describeView() {
    View current = view;
    MetadataResponseData metadata = new MetadataResponseData().setClusterId("cluster");
    for (FakeBroker broker :
        Stream.concat(current.inSync.stream(), otherBrokers.stream()).toList()) {
      metadata
          .brokers()
          .add(
              new MetadataResponseData.MetadataResponseBroker()
                  .setNodeId(broker.brokerId)
                  .setHost(broker.getAddress().host())
                  .setPort(broker.getAddress().port()));
    }
    metadata
        .topics()
        .add(
            new MetadataResponseData.MetadataResponseTopic()
                .setName(PARTITION.topic())
                .setTopicId(topicId)
                .setPartitions(
                    List.of(
                        new MetadataResponseData.MetadataResponsePartition()
                            .setLeaderId(current.inSync.getFirst().brokerId)
                            .setLeaderEpoch(current.leaderEpoch)
                            .setReplicaNodes(List.of(0, 1, 2))
                            .setIsrNodes(
                                current.inSync.stream().map(broker -> broker.brokerId).toList()))));
    if (hasNewPartition) {
      MetadataResponseData.MetadataResponseTopic topic = metadata.topics().find(PARTITION.topic());
      topic.setPartitions(
          List.of(
              topic.partitions().getFirst(),
              new MetadataResponseData.MetadataResponsePartition()
                  .setPartitionIndex(1)
                  .setLeaderId(brokerId)
                  .setLeaderEpoch(0)
                  .setReplicaNodes(List.of(brokerId))
                  .setIsrNodes(List.of(brokerId))));
    }
    if (hasOffsetsLog) {
      metadata
          .topics()
          .add(
              metadata
                  .topics()
                  .find(PARTITION.topic())
                  .duplicate()
                  .setName(PartitionId.OFFSETS_TOPIC)
                  .setTopicId(new Uuid(5, 6)));
    }
    return metadata;
  }

  private ListOffsetsResponseData.ListOffsetsTopicResponse describeOffset(
      ListOffsetsRequestData.ListOffsetsTopic topic) {
    long offset = 0;
    if (topic.partitions().getFirst().timestamp() != ListOffsetsRequest.EARLIEST_TIMESTAMP) {
      offset = topic.name().equals(PARTITION.topic()) ? highWatermark.getAsLong() : offsetsLogEnd;
    }
    return new ListOffsetsResponseData.ListOffsetsTopicResponse()
        .setName(topic.name())
        .setPartitions(
            List.of(new ListOffsetsResponseData.ListOffsetsPartitionResponse().setOffset(offset)));
  }
}
