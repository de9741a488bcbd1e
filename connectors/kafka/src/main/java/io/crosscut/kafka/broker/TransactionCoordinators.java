package io.crosscut.kafka.broker;

import io.crosscut.platform.Futures;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.DescribeTransactionsRequestData;
import org.apache.kafka.common.message.DescribeTransactionsResponseData;
import org.apache.kafka.common.message.ListTransactionsRequestData;
import org.apache.kafka.common.message.ListTransactionsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DescribeTransactionsRequest;
import org.apache.kafka.common.requests.DescribeTransactionsResponse;
import org.apache.kafka.common.requests.ListTransactionsRequest;
import org.apache.kafka.common.requests.ListTransactionsResponse;

/** Asks the transaction coordinators for commits whose control records are not yet written. */
public record TransactionCoordinators(ClusterClient client) {
  private static final String PREPARE_COMMIT = TransactionState.PREPARE_COMMIT.toString();

  /** Covers the handover between two coordinators, during which neither lists a transaction. */
  private static final Duration HANDOVER_TIMEOUT = Duration.ofSeconds(1);

  private static final Duration RETRY_INTERVAL = Duration.ofMillis(50);

  /**
   * Transactional ids with consecutive hash codes, so that each of up to 992 partitions of {@code
   * __transaction_state} has one. The agent has no privilege to describe that topic.
   */
  private static final List<String> PROBE_IDS =
      IntStream.range(0, 32 * 31)
          .mapToObj(index -> "crosscut-" + (char) ('A' + index / 31) + (char) ('A' + index % 31))
          .toList();

  /**
   * What the coordinators know about some producers.
   *
   * @param commitEpochs by producer id, the producer epoch that a prepared commit's control records
   *     will have
   * @param listedProducerIds those that a coordinator has reported, in any state
   */
  public record States(Map<Long, Integer> commitEpochs, Set<Long> listedProducerIds) {
    /** Returns whether every commit that the producer had requested has all its control records. */
    public boolean hasFinishedCommits(long producerId) {
      return listedProducerIds.contains(producerId) && !commitEpochs.containsKey(producerId);
    }
  }

  /**
   * Acts like {@link #readStates}, but proves that no coordinator has an unlisted producer: every
   * partition of their log had the same one before and after the listing.
   */
  public States readCompleteStates(Set<Long> producerIds) throws IOException {
    long startNanos = System.nanoTime();
    while (true) {
      Map<String, Set<Node>> coordinators = findProbeCoordinators();
      States states = readStates(producerIds);
      if (states.listedProducerIds.containsAll(producerIds)
          || (coordinators.size() == PROBE_IDS.size()
              && coordinators.equals(findProbeCoordinators()))) {
        return states;
      }
      if (System.nanoTime() - startNanos > HANDOVER_TIMEOUT.toNanos()) {
        throw new IOException(
            "a partition of __transaction_state has no leader, so an open transaction can have"
                + " committed");
      }
      Futures.sleepFor(RETRY_INTERVAL);
    }
  }

  /** Omits, without an error, the producers of a coordinator that is down. */
  public States readStates(Set<Long> producerIds) throws IOException {
    List<Node> brokers = List.copyOf(client.getLayout().brokersById().values());
    List<ListTransactionsResponse> listings =
        client
            .getConnections()
            .sendToAll(
                BrokerConnections.createCalls(
                    brokers,
                    new ListTransactionsRequest.Builder(
                        new ListTransactionsRequestData()
                            .setProducerIdFilters(List.copyOf(producerIds)))),
                ListTransactionsResponse.class,
                ClusterClient.REQUEST_TIMEOUT);
    States states = new States(new HashMap<>(), new HashSet<>());
    for (int index = 0; index < brokers.size(); index++) {
      ListTransactionsResponseData listing = listings.get(index).data();
      ClusterClient.requireSuccess(
          listing.errorCode(), "list the transactions of", brokers.get(index));
      List<String> preparedIds = new ArrayList<>();
      for (ListTransactionsResponseData.TransactionState listed : listing.transactionStates()) {
        states.listedProducerIds.add(listed.producerId());
        if (listed.transactionState().equals(PREPARE_COMMIT)) {
          preparedIds.add(listed.transactionalId());
        }
      }
      if (!preparedIds.isEmpty()) {
        for (DescribeTransactionsResponseData.TransactionState described :
            describeTransactions(brokers.get(index), preparedIds)) {
          ClusterClient.requireSuccess(
              described.errorCode(), "describe transaction", described.transactionalId());
          if (described.transactionState().equals(PREPARE_COMMIT)) {
            states.commitEpochs.put(described.producerId(), (int) described.producerEpoch());
          }
        }
      }
    }
    return states;
  }

  /** A listing omits, without an error, the transactions that this client may not describe. */
  public boolean canDescribeAllTransactions() throws IOException {
    Node broker = client.getLayout().brokersById().values().iterator().next();
    return describeTransactions(broker, List.of(UUID.randomUUID().toString()))
            .getFirst()
            .errorCode()
        != Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED.code();
  }

  /** Omits the ids without a coordinator that has loaded their partition. */
  private Map<String, Set<Node>> findProbeCoordinators() throws IOException {
    Map<String, Set<Node>> coordinators = new HashMap<>();
    for (Node broker : client.getLayout().brokersById().values()) {
      for (DescribeTransactionsResponseData.TransactionState probed :
          describeTransactions(broker, PROBE_IDS)) {
        Errors error = Errors.forCode(probed.errorCode());
        if (error == Errors.NONE || error == Errors.TRANSACTIONAL_ID_NOT_FOUND) {
          coordinators.computeIfAbsent(probed.transactionalId(), _ -> new HashSet<>()).add(broker);
        } else if (!(error.exception() instanceof RetriableException)) {
          ClusterClient.requireSuccess(probed.errorCode(), "describe the transactions of", broker);
        }
      }
    }
    return coordinators;
  }

  private List<DescribeTransactionsResponseData.TransactionState> describeTransactions(
      Node broker, List<String> transactionalIds) throws IOException {
    return client
        .sendRequest(
            broker,
            new DescribeTransactionsRequest.Builder(
                new DescribeTransactionsRequestData().setTransactionalIds(transactionalIds)),
            DescribeTransactionsResponse.class)
        .data()
        .transactionStates();
  }
}
