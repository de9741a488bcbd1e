package io.crosscut.kafka.broker;

import io.crosscut.kafka.KafkaConfig;
import io.crosscut.platform.Address;
import io.crosscut.platform.Futures;
import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.BootstrapConfiguration;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.ManualMetadataUpdater;
import org.apache.kafka.clients.MetadataRecoveryStrategy;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.network.Selector;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;

/**
 * Sends requests of Kafka's protocol, with the client library's TLS, SASL and version negotiation.
 * The library's consumer cannot be used: it hides producer ids, control records and the bytes of a
 * batch. Not thread-safe.
 */
public final class BrokerConnections implements Closeable {
  /** A request, and the broker that receives it. */
  public record Call(Node broker, AbstractRequest.Builder<?> request) {
    /** A broker serves each connection's requests in sequence, so metadata has a connection. */
    private Node getConnection() {
      return request instanceof MetadataRequest.Builder && broker.id() >= 0
          ? new Node(Integer.MAX_VALUE - broker.id(), broker.host(), broker.port())
          : broker;
    }
  }

  /** Metadata requests whose answers can arrive during other calls. */
  static final class PendingMetadata {
    private final Exchange exchange;

    private PendingMetadata(Exchange exchange) {
      this.exchange = exchange;
    }

    /** Returns the answer of each broker, and adds the others to {@code failures}. */
    Map<Node, MetadataResponse> awaitResponses(Map<Node, String> failures) throws IOException {
      exchange.runUntil(exchange.pendingIndexes::isEmpty);
      failures.putAll(exchange.failures);
      Map<Node, MetadataResponse> responses = new HashMap<>();
      exchange.responses.forEach(
          (index, response) ->
              responses.put(exchange.calls.get(index).broker, (MetadataResponse) response));
      return responses;
    }
  }

  private static final int MAX_IN_FLIGHT_REQUESTS = 5;
  private static final long POLL_TIMEOUT_MS = 50;

  /** How often a call without an answer checks whether the cluster has given up its broker. */
  private static final Duration FENCING_CHECK_INTERVAL = Duration.ofMillis(200);

  private static final Duration BOOTSTRAP_POLL_INTERVAL = Duration.ofMillis(250);
  private static final int BOOTSTRAP_POLL_TIMEOUT_MS = 10_000;

  private final List<MetadataResponse> polledResponses = new ArrayList<>();
  private final List<Node> bootstrapNodes = new ArrayList<>();
  private final Metrics metrics = new Metrics();
  private final NetworkClient client;
  private long polledAtNanos = System.nanoTime();

  BrokerConnections(KafkaConfig config) throws IOException {
    client = ClientSettings.createClient(config, this::createNetworkClient);
    for (Address address : config.bootstrapServers()) {
      // Negative ids keep these connections apart from those to known brokers.
      bootstrapNodes.add(new Node(-1 - bootstrapNodes.size(), address.host(), address.port()));
    }
  }

  static List<Call> createCalls(Collection<Node> brokers, AbstractRequest.Builder<?> request) {
    return brokers.stream().map(broker -> new Call(broker, request)).toList();
  }

  /** Returns the answer of the fastest bootstrap server. */
  MetadataResponse readMetadata(MetadataRequest.Builder request, Duration timeout)
      throws IOException {
    return sendToAny(createCalls(bootstrapNodes, request), MetadataResponse.class, timeout);
  }

  /** Asks each of {@code brokers}. The timeout starts when the caller awaits the answers. */
  PendingMetadata requestEachMetadata(
      Collection<Node> brokers, MetadataRequest.Builder request, Duration timeout) {
    Exchange exchange = new Exchange(createCalls(brokers, request), timeout);
    exchange.sendReadyCalls();
    return new PendingMetadata(exchange);
  }

  /**
   * Returns the bootstrap servers' answers to the previous call, and periodically asks them again.
   * It never waits, because any of them may be down; the answers arrive during other calls.
   */
  List<MetadataResponse> pollBootstrapServers(MetadataRequest.Builder request) {
    if (System.nanoTime() - polledAtNanos > BOOTSTRAP_POLL_INTERVAL.toNanos()) {
      polledAtNanos = System.nanoTime();
      long nowMs = Time.SYSTEM.milliseconds();
      for (Node node : bootstrapNodes) {
        if (client.ready(node, nowMs) && !client.hasInFlightRequests(node.idString())) {
          client.send(
              client.newClientRequest(
                  node.idString(),
                  request,
                  nowMs,
                  /* expectResponse= */ true,
                  BOOTSTRAP_POLL_TIMEOUT_MS,
                  response -> {
                    if (response.responseBody() instanceof MetadataResponse metadata) {
                      polledResponses.add(metadata);
                    }
                  }),
              nowMs);
        }
      }
    }
    List<MetadataResponse> responses = List.copyOf(polledResponses);
    polledResponses.clear();
    return responses;
  }

  /** Sends all {@code calls} concurrently, and returns their responses in the same order. */
  public <T extends AbstractResponse> List<T> sendToAll(
      List<Call> calls, Class<T> responseType, Duration timeout) throws IOException {
    return new Exchange(calls, timeout)
        .awaitResponses(calls.size()).stream().map(responseType::cast).toList();
  }

  /** Sends all {@code calls} concurrently, and returns the first response. */
  public <T extends AbstractResponse> T sendToAny(
      List<Call> calls, Class<T> responseType, Duration timeout) throws IOException {
    return responseType.cast(new Exchange(calls, timeout).awaitResponses(1).getFirst());
  }

  @Override
  public void close() {
    client.close();
    metrics.close();
  }

  private NetworkClient createNetworkClient(Properties settings) {
    AdminClientConfig config = new AdminClientConfig(settings);
    LogContext logContext = new LogContext();
    Selector selector =
        new Selector(
            config.getLong(AdminClientConfig.CONNECTIONS_MAX_IDLE_MS_CONFIG),
            metrics,
            Time.SYSTEM,
            "crosscut",
            ClientUtils.createChannelBuilder(config, Time.SYSTEM, logContext),
            logContext);
    long setupTimeoutMs =
        config.getLong(AdminClientConfig.SOCKET_CONNECTION_SETUP_TIMEOUT_MS_CONFIG);
    return new NetworkClient(
        selector,
        new ManualMetadataUpdater(),
        config.getString(AdminClientConfig.CLIENT_ID_CONFIG),
        MAX_IN_FLIGHT_REQUESTS,
        /* reconnectBackoffMs= */ 0,
        /* reconnectBackoffMax= */ 0,
        config.getInt(AdminClientConfig.SEND_BUFFER_CONFIG),
        config.getInt(AdminClientConfig.RECEIVE_BUFFER_CONFIG),
        /* defaultRequestTimeoutMs= */ Integer.MAX_VALUE,
        setupTimeoutMs,
        setupTimeoutMs,
        Time.SYSTEM,
        /* discoverBrokerVersions= */ true,
        new ApiVersions(),
        logContext,
        MetadataRecoveryStrategy.NONE,
        BootstrapConfiguration.DISABLED,
        /* metadataClusterCheckEnable= */ false);
  }

  /** Concurrent calls with one deadline, which a quota's pause postpones. */
  private final class Exchange {
    private final List<Call> calls;
    private final Duration timeout;
    private final Set<Integer> unsentIndexes = new TreeSet<>();
    private final Set<Integer> pendingIndexes = new TreeSet<>();
    private final SortedMap<Integer, AbstractResponse> responses = new TreeMap<>();
    private final Map<Node, String> failures = new LinkedHashMap<>();
    private long startNanos;

    Exchange(List<Call> calls, Duration timeout) {
      this.calls = calls;
      this.timeout = timeout;
      IntStream.range(0, calls.size()).forEach(unsentIndexes::add);
      pendingIndexes.addAll(unsentIndexes);
    }

    List<AbstractResponse> awaitResponses(int requiredCount) throws IOException {
      runUntil(
          () ->
              responses.size() >= requiredCount
                  || responses.size() + pendingIndexes.size() < requiredCount);
      if (responses.size() < requiredCount) {
        throw new IOException(String.join("; ", failures.values()));
      }
      return List.copyOf(responses.values());
    }

    void runUntil(BooleanSupplier isFinished) throws InterruptedIOException {
      startNanos = System.nanoTime();
      long checkedAtNanos = startNanos;
      try {
        while (!isFinished.getAsBoolean()) {
          if (Thread.currentThread().isInterrupted()) {
            throw Futures.convertInterruption();
          } else if (System.nanoTime() - startNanos > timeout.toNanos()) {
            String problem = "did not answer within " + timeout.toMillis() + " ms";
            List.copyOf(pendingIndexes).forEach(index -> recordFailure(index, problem));
          } else if (System.nanoTime() - checkedAtNanos > FENCING_CHECK_INTERVAL.toNanos()) {
            abandonFencedBrokers();
            checkedAtNanos = System.nanoTime();
          } else {
            advanceCalls();
          }
        }
      } finally {
        for (int index = 0; index < calls.size(); index++) {
          if (!responses.containsKey(index)) {
            client.disconnect(calls.get(index).getConnection().idString());
          }
        }
      }
    }

    /** A frozen or cut-off broker closes no connection, but the others stop listing it. */
    private void abandonFencedBrokers() throws InterruptedIOException {
      if (bootstrapNodes.contains(calls.getFirst().broker)) {
        return;
      }
      Set<Integer> liveIds;
      try {
        liveIds =
            readMetadata(new MetadataRequest.Builder(List.of(), false), FENCING_CHECK_INTERVAL)
                .brokersById()
                .keySet();
      } catch (InterruptedIOException e) {
        throw e;
      } catch (IOException _) {
        // The calls' own timeout applies.
        return;
      }
      for (int index : List.copyOf(pendingIndexes)) {
        if (!liveIds.contains(calls.get(index).broker.id())) {
          recordFailure(index, "does not answer, and its cluster has fenced it");
        }
      }
    }

    private void sendReadyCalls() {
      for (int index : List.copyOf(unsentIndexes)) {
        Call call = calls.get(index);
        long nowMs = Time.SYSTEM.milliseconds();
        Node connection = call.getConnection();
        if (client.ready(connection, nowMs)) {
          unsentIndexes.remove(index);
          client.send(
              client.newClientRequest(
                  connection.idString(),
                  call.request,
                  nowMs,
                  /* expectResponse= */ true,
                  Integer.MAX_VALUE,
                  response -> recordResponse(index, response)),
              nowMs);
        } else if (client.throttleDelayMs(connection, nowMs) > 0) {
          // The broker has asked for this pause, so it is no sign of a failure.
          startNanos = System.nanoTime();
        }
      }
    }

    private void advanceCalls() {
      sendReadyCalls();
      client.poll(POLL_TIMEOUT_MS, Time.SYSTEM.milliseconds());
      for (int index : List.copyOf(unsentIndexes)) {
        Node connection = calls.get(index).getConnection();
        if (client.connectionFailed(connection)) {
          Exception refusal = client.authenticationException(connection);
          recordFailure(
              index,
              refusal == null
                  ? "is unreachable, or needs another security.protocol"
                  : "failed the authentication: " + refusal.getMessage());
        }
      }
    }

    private void recordResponse(int index, ClientResponse response) {
      if (response.hasResponse()) {
        pendingIndexes.remove(index);
        responses.put(index, response.responseBody());
      } else if (response.versionMismatch() != null) {
        recordFailure(index, "is too old: " + response.versionMismatch().getMessage());
      } else {
        recordFailure(index, "closed the connection");
      }
    }

    private void recordFailure(int index, String problem) {
      Node broker = calls.get(index).broker;
      unsentIndexes.remove(index);
      pendingIndexes.remove(index);
      failures.put(broker, "broker " + broker.host() + ":" + broker.port() + " " + problem);
    }
  }
}
