package io.crosscut.s3.log;

import io.crosscut.platform.Address;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ApiMessageType;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.FetchableTopicResponse;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsTopicResponse;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.ApiVersionsRequest;
import org.apache.kafka.common.requests.ApiVersionsResponse;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.utils.Utils;

/** A broker with one partition of empty records, and its own view of that partition's leader. */
final class ScriptedBroker implements Closeable {
  static final String TOPIC = "journal";

  private static final Uuid TOPIC_ID = new Uuid(1, 2);

  /** The first of {@code inSync} leads. */
  record View(int leaderEpoch, List<ScriptedBroker> inSync, long endOffset) {}

  volatile View view;
  volatile List<Integer> fencedReplicaIds = List.of();

  /** It lists these as unfenced brokers and replicas, beside the in-sync ones. */
  volatile List<ScriptedBroker> outOfSyncReplicas = List.of();

  /** How far it has applied its controller's log. */
  volatile LongSupplier metadataOffset = new AtomicLong()::incrementAndGet;

  private final int brokerId;
  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());

  ScriptedBroker(int brokerId) throws IOException {
    this.brokerId = brokerId;
    Thread.startVirtualThread(this::acceptConnections);
  }

  Address getAddress() {
    return new Address(listener.getInetAddress().getHostAddress(), listener.getLocalPort());
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }

  private void acceptConnections() {
    try {
      while (true) {
        Socket socket = listener.accept();
        Thread.startVirtualThread(() -> serveConnection(socket));
      }
    } catch (IOException _) {
      // The listener is closed.
    }
  }

  private void serveConnection(Socket socket) {
    try (socket) {
      DataInputStream input = new DataInputStream(socket.getInputStream());
      DataOutputStream output = new DataOutputStream(socket.getOutputStream());
      while (true) {
        ByteBuffer body = ByteBuffer.wrap(input.readNBytes(input.readInt()));
        RequestHeader header = RequestHeader.parse(body);
        AbstractRequest request =
            AbstractRequest.parseRequest(
                    header.apiKey(), header.apiVersion(), new ByteBufferAccessor(body))
                .request;
        ByteBuffer response =
            RequestUtils.serialize(
                header.toResponseHeader().data(),
                header.toResponseHeader().headerVersion(),
                answerRequest(request),
                header.apiVersion());
        output.writeInt(response.remaining());
        output.write(Utils.toArray(response));
      }
    } catch (IOException _) {
      // The client has disconnected.
    }
  }

  private ApiMessage answerRequest(AbstractRequest request) throws IOException {
    return switch (request) {
      case ApiVersionsRequest _ ->
          new ApiVersionsResponseData()
              .setFinalizedFeaturesEpoch(metadataOffset.getAsLong())
              .setApiKeys(
                  ApiVersionsResponse.filterApis(ApiMessageType.ListenerType.BROKER, false, false));
      case MetadataRequest _ -> describeView(view);
      case ListOffsetsRequest _ -> {
        var end = new ListOffsetsPartitionResponse().setOffset(view.endOffset());
        var topic = new ListOffsetsTopicResponse().setName(TOPIC).setPartitions(List.of(end));
        yield new ListOffsetsResponseData().setTopics(List.of(topic));
      }
      case FetchRequest fetch ->
          fetchRecord(fetch.data().topics().getFirst().partitions().getFirst().fetchOffset());
      default -> throw new IOException("no answer is scripted for " + request.apiKey());
    };
  }

  private FetchResponseData fetchRecord(long offset) {
    long endOffset = view.endOffset();
    var partition =
        new FetchResponseData.PartitionData()
            .setErrorCode((offset > endOffset ? Errors.OFFSET_OUT_OF_RANGE : Errors.NONE).code())
            .setHighWatermark(endOffset)
            .setRecords(
                offset < endOffset
                    ? MemoryRecords.withRecords(
                        offset, Compression.NONE, new SimpleRecord(new byte[0]))
                    : MemoryRecords.EMPTY);
    return new FetchResponseData()
        .setResponses(
            List.of(
                new FetchableTopicResponse()
                    .setTopicId(TOPIC_ID)
                    .setPartitions(List.of(partition))));
  }

  private MetadataResponseData describeView(View view) {
    MetadataResponseData metadata = new MetadataResponseData().setClusterId("cluster");
    List<ScriptedBroker> unfenced =
        Stream.concat(view.inSync().stream(), outOfSyncReplicas.stream()).toList();
    for (ScriptedBroker broker : unfenced) {
      metadata
          .brokers()
          .add(
              new MetadataResponseBroker()
                  .setNodeId(broker.brokerId)
                  .setHost(broker.getAddress().host())
                  .setPort(broker.getAddress().port()));
    }
    List<Integer> brokerIds = view.inSync().stream().map(broker -> broker.brokerId).toList();
    var partition =
        new MetadataResponsePartition()
            .setLeaderId(brokerIds.getFirst())
            .setLeaderEpoch(view.leaderEpoch())
            .setReplicaNodes(
                Stream.concat(
                        unfenced.stream().map(broker -> broker.brokerId), fencedReplicaIds.stream())
                    .toList())
            .setIsrNodes(brokerIds);
    metadata
        .topics()
        .add(
            new MetadataResponseTopic()
                .setName(TOPIC)
                .setTopicId(TOPIC_ID)
                .setPartitions(List.of(partition)));
    return metadata;
  }
}
