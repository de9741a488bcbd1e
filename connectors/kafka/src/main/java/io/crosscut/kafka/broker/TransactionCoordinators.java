package io.crosscut.kafka.broker;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.common.Node;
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
  private static final String ONGOING = TransactionState.ONGOING.toString();

  /**
   * What the coordinators know about some producers.
   *
   * @param commitEpochs by producer id, the producer epoch that a prepared commit's control records
   *     will have
   * @param listedProducerIds those that a coordinator has reported, in any state
   */
  public record States(
      Map<Long, Integer> commitEpochs, Set<Long> ongoingProducerIds, Set<Long> listedProducerIds) {
    /** Returns whether every commit that the producer had requested has all its control records. */
    public boolean hasFinishedCommits(long producerId) {
      return listedProducerIds.contains(producerId) && !commitEpochs.containsKey(producerId);
    }
  }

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
    States states = new States(new HashMap<>(), new HashSet<>(), new HashSet<>());
    for (int index = 0; index < brokers.size(); index++) {
      ListTransactionsResponseData listing = listings.get(index).data();
      ClusterClient.requireSuccess(
          listing.errorCode(), "list the transactions of", brokers.get(index));
      List<String> preparedIds = new ArrayList<>();
      for (ListTransactionsResponseData.TransactionState listed : listing.transactionStates()) {
        states.listedProducerIds.add(listed.producerId());
        if (listed.transactionState().equals(PREPARE_COMMIT)) {
          preparedIds.add(listed.transactionalId());
        } else if (listed.transactionState().equals(ONGOING)) {
          states.ongoingProducerIds.add(listed.producerId());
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
