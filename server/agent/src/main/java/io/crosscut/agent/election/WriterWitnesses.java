package io.crosscut.agent.election;

import static io.crosscut.protocol.config.ClusterConfig.QUORUM;

import io.crosscut.agent.shipping.ReplicaGroup;
import io.crosscut.agent.shipping.ReplicaGroups;
import io.crosscut.agent.source.SourceContext;
import io.crosscut.platform.Message;
import io.crosscut.protocol.config.NodeConfig.CoordinatorConfig;
import io.crosscut.protocol.message.WriterProtocol.Candidate;
import io.crosscut.protocol.message.WriterProtocol.CompetingClaim;
import io.crosscut.protocol.message.WriterProtocol.LastWriter;
import io.crosscut.protocol.message.WriterProtocol.WriterClaim;
import io.crosscut.protocol.message.WriterProtocol.WriterVote;
import io.crosscut.protocol.session.Dialer;
import io.crosscut.protocol.session.Endpoint;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The ballots of a {@link WriterElection}: one for each coordinator and each connected standby. */
final class WriterWitnesses {
  private static final long MAX_QUEUED_BYTES = 4 << 10;

  private final ReplicaGroups groups;
  private final Map<Ballot, Consumer<Message>> coordinators = new LinkedHashMap<>();

  WriterWitnesses(SourceContext context, ReplicaGroups groups) {
    this.groups = groups;
    for (CoordinatorConfig coordinator : context.config().coordinators()) {
      Ballot ballot = new Ballot();
      Dialer dialer =
          new Dialer(
              context.platform(),
              Endpoint.ofCoordinator(coordinator.name(), coordinator.address()),
              context.hello(),
              ballot);
      coordinators.put(
          ballot,
          claim -> {
            if (dialer.getQueuedBytes() < MAX_QUEUED_BYTES) {
              dialer.send(claim);
            }
          });
    }
  }

  Set<Ballot> listBallots() {
    return listSenders().keySet();
  }

  void sendClaims(Function<Ballot, Message> claimFactory) {
    listSenders().forEach((ballot, sender) -> sender.accept(claimFactory.apply(ballot)));
  }

  boolean isAnyCoordinatorConnected() {
    return coordinators.keySet().stream().anyMatch(ballot -> ballot.getVote().isPresent());
  }

  /** Counts the granted votes of the coordinators that know the last writer. */
  long countInformedCoordinatorVotes() {
    return coordinators.keySet().stream()
        .filter(Ballot::isGranted)
        .filter(ballot -> ballot.getVote().orElseThrow().predecessor() != null)
        .count();
  }

  /** Returns whether two standbys of the current group grant their votes. */
  boolean hasStandbyQuorum() {
    return hasStandbyQuorum(Ballot::isGranted);
  }

  /** Returns whether the ballots of two standbys of the current group satisfy {@code condition}. */
  boolean hasStandbyQuorum(Predicate<Ballot> condition) {
    return groups.getCurrentGroup().getLinks().stream()
            .filter(link -> condition.test(link.getBallot()))
            .count()
        >= QUORUM;
  }

  /** See {@link WriterClaim#grantIds}. */
  List<Long> listGrantIds() {
    return groups.listConnectedGroups().stream()
        .flatMap(group -> group.getLinks().stream())
        .map(link -> link.getBallot().getLastGrantId())
        .filter(grantId -> grantId != 0)
        .toList();
  }

  Stream<WriterVote> streamVotes() {
    return listBallots().stream().flatMap(ballot -> ballot.getVote().stream());
  }

  Stream<LastWriter> streamPredecessors() {
    return streamVotes().flatMap(vote -> Stream.ofNullable(vote.predecessor()));
  }

  Stream<Candidate> listRunningCompetitors() {
    return listBallots().stream()
        .flatMap(ballot -> ballot.listRunningCompetitors().stream())
        .map(CompetingClaim::candidate);
  }

  /** Returns each witness's ballot, and the function that sends to it. */
  private Map<Ballot, Consumer<Message>> listSenders() {
    Map<Ballot, Consumer<Message>> witnesses = new LinkedHashMap<>(coordinators);
    for (ReplicaGroup group : groups.listConnectedGroups()) {
      group.getLinks().forEach(link -> witnesses.put(link.getBallot(), link::sendControlMessage));
    }
    return witnesses;
  }
}
