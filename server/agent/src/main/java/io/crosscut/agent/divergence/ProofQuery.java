package io.crosscut.agent.divergence;

import io.crosscut.agent.shipping.ReplicaGroups;
import io.crosscut.agent.shipping.StandbyLink;
import io.crosscut.connector.source.Proof;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.message.CatalogProtocol.CheckProofs;
import io.crosscut.protocol.message.CatalogProtocol.Request;
import io.crosscut.protocol.message.CatalogProtocol.Verdict;
import io.crosscut.protocol.message.CatalogProtocol.Verdicts;
import io.crosscut.protocol.topology.SourceHistory;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Asks the standbys whether cut {@code epoch} has the writes of {@code proofs}. */
record ProofQuery(long requestId, long epoch, List<Proof> proofs) {
  void sendRequest(ReplicaGroups groups, SourceHistory history) {
    Request request =
        new Request(requestId, new CheckProofs(history.getSequenceAt(epoch), epoch, proofs));
    listLinks(groups).forEach(link -> link.sendControlMessage(request));
  }

  /**
   * Returns a verdict for each proof, or none yet. One node can hold a history that was never
   * saved, so two must have the same hash chain.
   */
  List<Verdict> collectVerdicts(ReplicaGroups groups) {
    List<Verdict> verdicts = List.of();
    Map<Long, Verdicts> answersByChain = new HashMap<>();
    for (StandbyLink link : listLinks(groups)) {
      Verdicts answer = link.findVerdicts(requestId).orElse(null);
      if (answer != null && answer.verdicts().size() == proofs.size()) {
        Verdicts other = answersByChain.put(answer.chain(), answer);
        if (other != null) {
          verdicts =
              IntStream.range(0, proofs.size())
                  .mapToObj(
                      index ->
                          answer.verdicts().get(index).getStronger(other.verdicts().get(index)))
                  .toList();
        }
      }
    }
    return verdicts;
  }

  /** Returns whether two nodes have answered, and none has verdicts, as for an expired cut. */
  boolean isCutUnavailable(ReplicaGroups groups) {
    List<Verdicts> answers =
        listLinks(groups).stream().flatMap(link -> link.findVerdicts(requestId).stream()).toList();
    return answers.size() >= ClusterConfig.QUORUM
        && answers.stream().allMatch(answer -> answer.verdicts().isEmpty());
  }

  /** Returns the greatest {@link Verdicts#cutPosition} of the answers, or 0. */
  long findCutPosition(ReplicaGroups groups) {
    return listLinks(groups).stream()
        .flatMap(link -> link.findVerdicts(requestId).stream())
        .mapToLong(Verdicts::cutPosition)
        .max()
        .orElse(0);
  }

  private static List<StandbyLink> listLinks(ReplicaGroups groups) {
    return groups.listConnectedGroups().stream()
        .flatMap(group -> group.getLinks().stream())
        .toList();
  }
}
