package io.crosscut.protocol.writer;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.Proof;
import io.crosscut.platform.Clock;
import io.crosscut.platform.Connection;
import io.crosscut.platform.Message;
import io.crosscut.platform.Platform;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.message.SessionProtocol.Hello;
import io.crosscut.protocol.message.ShippingProtocol.NewestMarker;
import io.crosscut.protocol.message.WriterProtocol.Candidate;
import io.crosscut.protocol.message.WriterProtocol.ComparedTail;
import io.crosscut.protocol.message.WriterProtocol.CompetingClaim;
import io.crosscut.protocol.message.WriterProtocol.IdentifyProcess;
import io.crosscut.protocol.message.WriterProtocol.LastWriter;
import io.crosscut.protocol.message.WriterProtocol.Priority;
import io.crosscut.protocol.message.WriterProtocol.RenewClaim;
import io.crosscut.protocol.message.WriterProtocol.WriterClaim;
import io.crosscut.protocol.message.WriterProtocol.WriterTerm;
import io.crosscut.protocol.message.WriterProtocol.WriterVote;
import io.crosscut.protocol.session.Acceptor;
import io.crosscut.protocol.topology.TopologyVersion;
import io.crosscut.protocol.topology.UnclosedCuts;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A witness's side of the writer election (rule 18). The vote for an agent belongs to a connection,
 * because clones of a virtual machine's memory differ in nothing else. It stays there until that
 * connection returns it, closes or times out. Among the agents of an external source, it always
 * goes to the running one of the highest rank.
 *
 * <p>It also keeps each {@link Candidate#unreportedBreak} until the witness has a topology that has
 * an alert for it, or in which the writer has found no loss.
 */
public final class WriterRegistry {
  /** The node's stored state. The defaults are those of a coordinator. */
  public interface Witness {
    /** Returns what this node stores of the source of {@code agent}. */
    default NewestMarker getNewestMarker(Hello agent) {
      return NewestMarker.NONE;
    }

    /** See {@link WriterVote#refusedProofs}. */
    default List<Proof> listRefusedProofs(Hello agent) {
      return List.of();
    }

    /** See {@link WriterVote#unclosedCuts}. */
    default @Nullable UnclosedCuts findUnclosedCuts(Hello agent) {
      return null;
    }

    /** See {@link WriterVote#acknowledgedEpoch}. */
    default long getAcknowledgedEpoch() {
      return 0;
    }

    default boolean hasTopology(TopologyVersion version) {
      return true;
    }

    /** Follows each claim that has an open {@link Candidate#unreportedBreak}. */
    default void onUnreportedBreak() {}
  }

  /** Five claims, and less than the timeout after which a dialer replaces its connection. */
  private static final long READ_IDLE_TIMEOUT_NANOS = MILLISECONDS.toNanos(500);

  /** A longer interval between two renewals shows a delay of the link or of this node. */
  private static final long MAX_RENEWAL_INTERVAL_NANOS = MILLISECONDS.toNanos(50);

  private static final long MAX_LEASE_NANOS = MILLISECONDS.toNanos(2000);

  static final int MAX_COMPETING_CLAIMS = 8;
  private static final long MAX_QUEUED_BYTES = 64 << 10;

  private final Clock clock;
  private final RandomGenerator random;
  private final Witness witness;
  private final Map<AgentId, Election> elections = new HashMap<>();
  private final WriterFile file;
  private long lastId;

  public WriterRegistry(Platform platform, Path dataDirectory, Witness witness) {
    clock = platform.clock();
    random = platform.random();
    file = new WriterFile(platform, dataDirectory);
    this.witness = witness;
    lastId = file.findGreatestClaimId();
  }

  /** Returns the processes of {@code agent} whose {@link Candidate#unreportedBreak} is open. */
  public List<Candidate> listReporters(int timeline, String agent) {
    return file.listReporters(timeline, agent).stream().map(CompetingClaim::candidate).toList();
  }

  /** Returns the ends of the log of {@code sequence} that the last writer's disk has had. */
  public List<Marker> listTails(SequenceId sequence, String agent) {
    return file.listTails(sequence, agent);
  }

  /**
   * Returns whether the last vote for {@code agent} was one of {@code grantIds}. If not, another
   * process may have been elected without the markers that the holder of those grants ships.
   */
  public boolean hasLastGrant(int timeline, String agent, List<Long> grantIds) {
    Election election = elections.get(new AgentId(timeline, agent));
    return election != null
        && election.lastGrantee != null
        && grantIds.contains(requireNonNull(election.lastGrantee.grant).id());
  }

  /** Returns the registry's side of a new connection from {@code agent}. */
  public Member openMember(Hello agent, Connection connection) {
    AgentId id = new AgentId(agent.timeline(), agent.name());
    return new Member(elections.computeIfAbsent(id, _ -> new Election(agent)), connection);
  }

  /** Omits the rest of a {@link Hello}, so that processes of different releases compete. */
  private record AgentId(int timeline, String name) {}

  /** The state of one agent. */
  private final class Election {
    private final Hello agent;

    /** The open connections that have claimed, and closed ones that the predecessor omits. */
    private final List<Member> claimants = new ArrayList<>();

    private @Nullable Member grantee;

    /** Outlasts the grantee's connection, so that replacing that one loses no frame. */
    private @Nullable Member lastGrantee;

    Election(Hello agent) {
      this.agent = agent;
    }

    void grantFreeVote() {
      Member previous = grantee;
      if (previous != null && previous.isRunning() && previous.getCandidate().term() == null) {
        return;
      }
      grantee =
          claimants.stream()
              .filter(member -> member.isRunning() && member.getPriority() != Priority.REFUSED)
              .max(Comparator.comparing(member -> CandidateRank.of(member.getCandidate())))
              .orElse(null);
      if (grantee != null && !grantee.equals(previous)) {
        claimants.forEach(member -> member.soleActivityNanos = 0);
        lastGrantee = grantee;
        grantee.grant =
            new Grant(
                random.nextLong(1, Long.MAX_VALUE),
                witness.getNewestMarker(agent),
                grantee.findPredecessor());
        grantee.sendVote();
      }
    }

    void addClaimant(Member member) {
      if (claimants.size() > MAX_COMPETING_CLAIMS) {
        claimants.stream()
            .filter(other -> !other.equals(grantee))
            .min(Comparator.comparingLong(other -> other.claimedAtNanos))
            .ifPresent(claimants::remove);
      }
      claimants.add(member);
    }
  }

  private record Grant(long id, NewestMarker newestMarker, @Nullable LastWriter predecessor) {}

  /** One connection of an agent. */
  public final class Member {
    private final long id = ++lastId;
    private final Election election;
    private final Connection connection;

    private long processId;
    private @Nullable WriterClaim claim;
    private long claimedAtNanos;

    /** For how long this process has been heard since the grantee was. */
    private long soleActivityNanos;

    private boolean isLeaseExpired;
    private @Nullable Grant grant;
    private @Nullable WriterVote sentVote;

    private @Nullable ComparedTail comparedTail;
    private boolean isPredecessor;
    private boolean closed;

    private Member(Election election, Connection connection) {
      this.election = election;
      this.connection = connection;
    }

    /** Returns a session that passes all messages but the election's to {@code session}. */
    public Acceptor.Session wrapSession(Acceptor.Session session) {
      return new Acceptor.Session() {
        @Override
        public void onMessage(Message message) {
          switch (message) {
            case IdentifyProcess(long identified) -> processId = identified;
            case WriterClaim received -> acceptClaim(received);
            case RenewClaim() -> {
              if (claim != null) {
                renewLease();
                election.grantFreeVote();
              }
            }
            default -> session.onMessage(message);
          }
        }

        @Override
        public void onClose() {
          closeMember();
          session.onClose();
        }
      };
    }

    /** Returns whether the last vote was for this connection's process. */
    public boolean mayWrite() {
      return election.lastGrantee != null
          && processId == election.lastGrantee.getCandidate().processId();
    }

    /** Returns the newest {@link WriterClaim#grantIds} of this process if it {@link #mayWrite}. */
    public List<Long> listGrantIds() {
      return mayWrite() ? requireNonNull(election.lastGrantee).getClaim().grantIds() : List.of();
    }

    /** Returns whether another connection has the vote, and has not timed out. */
    public boolean isVoteGrantedToOther() {
      Member grantee = election.grantee;
      return grantee != null && !grantee.equals(this) && grantee.isRunning();
    }

    private void acceptClaim(WriterClaim received) {
      if (!election.claimants.contains(this)) {
        election.addClaimant(this);
      }
      if (equals(election.grantee) && received.round() != getClaim().round()) {
        election.grantee = null;
      }
      claim = received;
      renewLease();
      // A claim that precedes a new grant cannot have been compared with its predecessor.
      isPredecessor = equals(election.grantee) && received.replacesPredecessor();
      Candidate candidate = received.candidate();
      if (isPredecessor && candidate.tail() != null) {
        file.putWriter(election.agent, LastWriter.fromCandidate(candidate, findPredecessor()));
      }
      if (isPredecessor) {
        file.removeUncomparedClaims(election.agent, stored -> stored.id() == id);
      } else if (candidate.tail() != null && candidate.term() == null) {
        file.putUncomparedClaim(election.agent, new CompetingClaim(id, candidate, false, false));
      }
      updateReporters(received);

      election.grantFreeVote();
      sendVote();
    }

    private void renewLease() {
      long intervalNanos = clock.getMonotonicNanos() - claimedAtNanos;
      claimedAtNanos += intervalNanos;
      isLeaseExpired = false;
      Member grantee = election.grantee;
      WriterTerm term = grantee == null ? null : grantee.getCandidate().term();
      if (equals(grantee)) {
        election.claimants.forEach(member -> member.soleActivityNanos = 0);
      } else if (grantee != null && term != null) {
        soleActivityNanos += Math.clamp(intervalNanos, 0, MAX_RENEWAL_INTERVAL_NANOS);
        grantee.isLeaseExpired |=
            getPriority() == Priority.CURRENT && soleActivityNanos > term.leaseNanos();
      }
    }

    private void updateReporters(WriterClaim received) {
      Candidate candidate = received.candidate();
      Hello agent = election.agent;
      if (candidate.unreportedBreak() != null) {
        if (candidate.priority() == Priority.WRITER || !isCompared()) {
          file.putReporter(agent, new CompetingClaim(id, candidate, false, false));
          witness.onUnreportedBreak();
        }
      } else if (witness.hasTopology(
          new TopologyVersion(agent.timeline(), received.topologyEpoch()))) {
        for (ComparedTail compared : received.comparedTails()) {
          election.claimants.stream()
              .filter(member -> member.id == compared.competitorId())
              .forEach(member -> member.comparedTail = compared);
        }
        Predicate<CompetingClaim> isCompared =
            stored ->
                received
                    .comparedTails()
                    .contains(
                        new ComparedTail(stored.id(), stored.candidate().listTailPositions()));
        file.removeReporters(agent, isCompared.or(reporter -> reporter.id() == id));
        file.removeUncomparedClaims(agent, isCompared);
      }
    }

    /** Includes the claims from before a restart of this node, so that a writer compares them. */
    private List<CompetingClaim> listCompetitors() {
      Map<Long, CompetingClaim> claimsById = new LinkedHashMap<>();
      election.claimants.stream()
          .filter(
              other ->
                  other.isRunning()
                      || (!other.isPredecessor && other.getCandidate().term() == null))
          .forEach(
              other ->
                  claimsById.put(
                      other.id,
                      new CompetingClaim(
                          other.id,
                          other.getPublishedCandidate(),
                          other.isRunning(),
                          other.isCompared())));
      for (CompetingClaim reporter :
          file.listReporters(election.agent.timeline(), election.agent.name())) {
        claimsById.merge(reporter.id(), reporter, (last, stored) -> last.running() ? last : stored);
      }
      file.listUncomparedClaims(election.agent)
          .forEach(stored -> claimsById.putIfAbsent(stored.id(), stored));
      claimsById.remove(id);
      return List.copyOf(claimsById.values());
    }

    private void closeMember() {
      closed = true;
      if (isPredecessor || (claim != null && getCandidate().term() != null)) {
        election.claimants.remove(this);
      }
      election.grantFreeVote();
    }

    private void sendVote() {
      Grant state = equals(election.grantee) && grant != null ? grant : describeLastWriter();
      Member grantee = election.grantee;
      WriterVote vote =
          new WriterVote(
              getClaim().round(),
              state.id(),
              state.newestMarker(),
              state.predecessor(),
              listCompetitors(),
              grantee != null && grantee.getClaim().seenCompetitorIds().contains(id),
              witness.listRefusedProofs(election.agent),
              witness.findUnclosedCuts(election.agent),
              witness.getAcknowledgedEpoch());
      if (!vote.equals(sentVote) && connection.getQueuedBytes() < MAX_QUEUED_BYTES) {
        connection.send(vote);
        sentVote = vote;
      }
    }

    /** An agent of an external source compares nothing before it has the vote. */
    private Grant describeLastWriter() {
      return getCandidate().term() == null
          ? new Grant(0, witness.getNewestMarker(election.agent), findPredecessor())
          : new Grant(0, NewestMarker.NONE, null);
    }

    private Candidate getPublishedCandidate() {
      return getCandidate().term() == null ? getCandidate() : getCandidate().removeLogState();
    }

    private @Nullable LastWriter findPredecessor() {
      return file.findWriter(election.agent, getCandidate().sequence().source());
    }

    private boolean isCompared() {
      return new ComparedTail(id, getCandidate().listTailPositions()).equals(comparedTail);
    }

    private boolean isRunning() {
      WriterTerm term = claim == null ? null : getCandidate().term();
      long timeoutNanos =
          term != null
              ? Math.clamp(term.leaseNanos(), READ_IDLE_TIMEOUT_NANOS, MAX_LEASE_NANOS)
              : READ_IDLE_TIMEOUT_NANOS;
      return !closed
          && !isLeaseExpired
          && clock.getMonotonicNanos() - claimedAtNanos < timeoutNanos;
    }

    private WriterClaim getClaim() {
      return requireNonNull(claim);
    }

    private Candidate getCandidate() {
      return getClaim().candidate();
    }

    private Priority getPriority() {
      return getCandidate().priority();
    }
  }
}
