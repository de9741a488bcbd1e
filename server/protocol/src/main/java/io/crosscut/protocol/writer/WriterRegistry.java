package io.crosscut.protocol.writer;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.crosscut.platform.Clock;
import io.crosscut.platform.Connection;
import io.crosscut.platform.Message;
import io.crosscut.platform.Platform;
import io.crosscut.protocol.message.SessionProtocol.Hello;
import io.crosscut.protocol.message.ShippingProtocol.NewestMarker;
import io.crosscut.protocol.message.WriterProtocol.Candidate;
import io.crosscut.protocol.message.WriterProtocol.CompetingClaim;
import io.crosscut.protocol.message.WriterProtocol.IdentifyProcess;
import io.crosscut.protocol.message.WriterProtocol.LastWriter;
import io.crosscut.protocol.message.WriterProtocol.Priority;
import io.crosscut.protocol.message.WriterProtocol.WriterClaim;
import io.crosscut.protocol.message.WriterProtocol.WriterVote;
import io.crosscut.protocol.session.Acceptor;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A witness's side of the writer election (rule 18). The vote for an agent belongs to a connection,
 * because clones of a virtual machine's memory differ in nothing else. It stays there until that
 * connection returns it, closes or times out.
 */
public final class WriterRegistry {
  /** Five claims, and less than the timeout after which a dialer replaces its connection. */
  private static final long READ_IDLE_TIMEOUT_NANOS = MILLISECONDS.toNanos(500);

  private static final int MAX_COMPETING_CLAIMS = 8;
  private static final long MAX_QUEUED_BYTES = 64 << 10;

  private final Clock clock;
  private final Function<Hello, NewestMarker> newestMarkers;
  private final Map<Hello, Election> elections = new HashMap<>();
  private final WriterFile file;
  private long lastId;

  /** {@code newestMarkers} returns what this witness stores of an agent's source. */
  public WriterRegistry(
      Platform platform, Path dataDirectory, Function<Hello, NewestMarker> newestMarkers) {
    clock = platform.clock();
    file = new WriterFile(platform, dataDirectory);
    this.newestMarkers = newestMarkers;
  }

  /** Returns the registry's side of a new connection from {@code agent}. */
  public Member openMember(Hello agent, Connection connection) {
    return new Member(elections.computeIfAbsent(agent, Election::new), connection);
  }

  /** The state of one agent. */
  private final class Election {
    private final Hello agent;

    /** The open connections that have claimed, and closed ones that the predecessor omits. */
    private final List<Member> claimants = new ArrayList<>();

    private @Nullable Member grantee;

    /** Outlasts the grantee's connection, so that replacing that one loses no frame. */
    private long grantedProcessId;

    Election(Hello agent) {
      this.agent = agent;
    }

    void grantFreeVote() {
      if (grantee != null && grantee.isRunning()) {
        return;
      }
      grantee =
          claimants.stream()
              .filter(member -> member.isRunning() && member.getPriority() != Priority.REFUSED)
              .max(Comparator.comparing(Member::getCandidate, Candidate.ORDER))
              .orElse(null);
      if (grantee != null) {
        grantedProcessId = grantee.getCandidate().processId();
        grantee.grant = new Grant(++lastId, newestMarkers.apply(agent), file.findWriter(agent));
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
    private @Nullable Grant grant;
    private @Nullable WriterVote sentVote;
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
      return processId == election.grantedProcessId;
    }

    /**
     * Returns whether this connection has the vote although its process lacks part of the history.
     */
    public boolean hasVoteWhileOutdated() {
      return equals(election.grantee) && isRunning() && getPriority() == Priority.OUTDATED;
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
      claimedAtNanos = clock.getMonotonicNanos();
      // A claim that precedes a new grant cannot have been compared with its predecessor.
      isPredecessor = equals(election.grantee) && received.replacesPredecessor();
      Candidate candidate = received.candidate();
      if (isPredecessor && candidate.tail() != null) {
        file.putWriter(
            election.agent, LastWriter.fromCandidate(candidate, file.findWriter(election.agent)));
      }
      election.grantFreeVote();
      sendVote();
    }

    private void closeMember() {
      closed = true;
      if (isPredecessor) {
        election.claimants.remove(this);
      }
      election.grantFreeVote();
    }

    private void sendVote() {
      Grant state =
          equals(election.grantee) && grant != null
              ? grant
              : new Grant(0, newestMarkers.apply(election.agent), file.findWriter(election.agent));
      Member grantee = election.grantee;
      WriterVote vote =
          new WriterVote(
              getClaim().round(),
              state.id(),
              state.newestMarker(),
              state.predecessor(),
              election.claimants.stream()
                  .filter(other -> !other.equals(this))
                  .filter(other -> other.isRunning() || !other.isPredecessor)
                  .map(
                      other ->
                          new CompetingClaim(other.id, other.getCandidate(), other.isRunning()))
                  .toList(),
              grantee != null && grantee.getClaim().seenCompetitorIds().contains(id));
      if (!vote.equals(sentVote) && connection.getQueuedBytes() < MAX_QUEUED_BYTES) {
        sentVote = vote;
        connection.send(vote);
      }
    }

    private boolean isRunning() {
      return !closed && clock.getMonotonicNanos() - claimedAtNanos < READ_IDLE_TIMEOUT_NANOS;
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
