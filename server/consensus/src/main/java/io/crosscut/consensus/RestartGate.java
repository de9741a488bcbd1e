package io.crosscut.consensus;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.consensus.Envelope.Report;
import io.crosscut.platform.Clock;
import java.io.IOException;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a restarted member from contradicting a vote or an acknowledgement that its disk may have
 * lost.
 *
 * <p>Every vote that the member gave is bounded by a peer's term, and every entry that it helped to
 * commit is in a peer's log. So it joins only above the terms that its peers report, and supports
 * no candidate, itself included, whose log is behind theirs. That is safe with reports from both
 * peers. One report suffices only if the disk is not stale, or if an operator has accepted the
 * other peer's absence. See journal/restart-gate.md.
 */
final class RestartGate {
  /** A peer that has sent no report for this long counts as unreachable. */
  static final long PEER_TIMEOUT_NANOS = SECONDS.toNanos(1);

  /** Exceeds the flushes that an earlier instance can have made without a peer's knowledge. */
  private static final long WRITE_COUNT_MARGIN = 1 << 20;

  private static final Logger LOGGER = LoggerFactory.getLogger(RestartGate.class);

  /** What one peer has reported since this member started. */
  private static final class Witness {
    long incarnation;
    LogPosition requiredPosition = LogPosition.START;
    boolean reached;
    int term;
    long receivedAtNanos;
  }

  private final RaftStorage storage;
  private final Clock clock;
  private final GroupConfig config;
  private final Set<String> requiredPeers;
  private final long startedAtNanos;
  private final long initialWriteCount;
  private final LogPosition initialPosition;
  private final Map<String, Witness> witnesses = new TreeMap<>();
  private long reportedWriteCount;
  private boolean verified;

  RestartGate(RaftStorage storage, Clock clock, GroupConfig config, Set<String> requiredPeers) {
    this.requiredPeers = Set.copyOf(requiredPeers);
    this.storage = storage;
    this.clock = clock;
    this.config = config;
    startedAtNanos = clock.getMonotonicNanos();
    initialWriteCount = storage.getWriteCount();
    initialPosition = storage.getLastPosition();
  }

  /** Records a report that {@code peer} made after this member started. */
  void recordReport(String peer, long incarnation, Report report) throws IOException {
    if (!hasReportFrom(peer) && report.receiverWriteCount() > initialWriteCount) {
      LOGGER.warn(
          "{} is old or empty: its high-water mark is {}, but {} has seen {}; it must catch up with"
              + " both peers",
          config.directory(),
          initialWriteCount,
          peer,
          report.receiverWriteCount());
      reportedWriteCount =
          Math.max(reportedWriteCount, report.receiverWriteCount() + WRITE_COUNT_MARGIN);
      storage.writeStale(true, reportedWriteCount);
    }
    Witness witness = witnesses.computeIfAbsent(peer, _ -> new Witness());
    // A peer that has lost its own disk can no longer supply what it reported before.
    if (witness.incarnation != incarnation && !witness.reached) {
      witness.incarnation = incarnation;
      witness.requiredPosition = report.lastPosition();
    }
    witness.term = Math.max(witness.term, report.term());
    witness.receivedAtNanos = clock.getMonotonicNanos();
  }

  /** Returns whether {@code peer} has worked with another instance of this member meanwhile. */
  boolean isSuperseded(String peer, Report report) {
    return hasReportFrom(peer) && report.receiverWriteCount() > storage.getWriteCount();
  }

  boolean hasReportFrom(String peer) {
    return witnesses.containsKey(peer);
  }

  /** Returns whether the member may start to exchange Raft messages. */
  boolean canJoin() {
    return hasRequiredReports()
        || (!storage.isStale()
            && !witnesses.isEmpty()
            && clock.getMonotonicNanos() - startedAtNanos > PEER_TIMEOUT_NANOS);
  }

  /**
   * Adopts the peers' highest term with its vote already used, in case an earlier run used it. With
   * a report missing, it takes the next term, so that any leader is elected after this restart.
   *
   * @param termMargin if positive, the member goes this far above all known terms
   */
  void fenceTerm(int termMargin) throws IOException {
    int term =
        witnesses.values().stream().mapToInt(witness -> witness.term).max().orElseThrow()
            + (witnesses.size() == config.peers().size() ? 0 : 1);
    if (termMargin > 0) {
      term = Math.max(term, storage.getTerm()) + termMargin;
    }
    if (term > storage.getTerm() || (term == storage.getTerm() && storage.getVotedFor() == null)) {
      storage.setTerm(term, config.self().name());
      storage.flush();
    } else if (storage.isStale() && config.requiresContinuity()) {
      storage.writeStale(true, reportedWriteCount);
    }
  }

  /** Returns whether this member may support a candidate whose log ends at {@code lastPosition}. */
  boolean permitsCandidate(LogPosition lastPosition) {
    return witnesses.values().stream()
        .allMatch(
            witness -> !isBinding(witness) || lastPosition.isAtLeast(witness.requiredPosition));
  }

  /** Lifts the restrictions that the member's own log now satisfies. */
  void updateProgress() throws IOException {
    for (Witness witness : witnesses.values()) {
      if (!witness.reached && storage.getLastPosition().isAtLeast(witness.requiredPosition)) {
        storage.flush();
        witness.reached = true;
      }
    }
    if (storage.isStale() && hasRequiredReports() && isCaughtUp()) {
      storage.writeStale(false, reportedWriteCount);
    }
  }

  boolean isCaughtUp() {
    return witnesses.values().stream().noneMatch(this::isBinding);
  }

  /** Records that the command at {@code position} is committed. */
  void recordCommand(LogPosition position) {
    verified =
        verified
            || (!initialPosition.isAtLeast(position)
                && witnesses.values().stream()
                    .noneMatch(witness -> witness.requiredPosition.isAtLeast(position)));
  }

  /** Returns whether a command that is newer than all reported logs has been committed. */
  boolean isVerified() {
    return verified;
  }

  private boolean hasRequiredReports() {
    return witnesses.keySet().containsAll(requiredPeers);
  }

  /** A disk that is not known to be stale does not wait for a peer that has become unreachable. */
  private boolean isBinding(Witness witness) {
    return !witness.reached
        && (storage.isStale()
            || clock.getMonotonicNanos() - witness.receivedAtNanos <= PEER_TIMEOUT_NANOS);
  }
}
