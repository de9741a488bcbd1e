package io.crosscut.postgres.source;

import io.crosscut.connector.source.SourceDamagedException;
import io.crosscut.connector.source.SourceDivergedException;
import io.crosscut.connector.source.SourceTrimmedException;
import io.crosscut.platform.Clock;
import io.crosscut.platform.Disk;
import io.crosscut.postgres.PostgresConfig;
import io.crosscut.postgres.server.PrimaryFinder;
import io.crosscut.postgres.server.PrimarySession;
import io.crosscut.postgres.wal.Lsn;
import io.crosscut.postgres.wal.RunEnd;
import io.crosscut.postgres.wal.TimelineHistory;
import io.crosscut.postgres.wal.WalInput;
import io.crosscut.postgres.wal.WalPosition;
import io.crosscut.postgres.wal.WalPosition.Probe;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.SequencedSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Follows the primary through failovers, and proves that it continues a position (rule 12). */
final class LiveHistory implements WalInput {
  private static final int MAX_VERIFIED_PROBES = 1000;

  private final Supplier<PostgresConfig> config;
  private final Clock clock;
  private final Disk disk;
  private final PrimaryFinder finder;
  private final RunEndFinder runEnds;

  /** Those that the present session has in its WAL, oldest first. */
  private final SequencedSet<Probe> verifiedProbes = new LinkedHashSet<>();

  private volatile @Nullable PrimarySession session;
  private boolean isOnlyCandidate;
  private long unshippedLsn = Long.MAX_VALUE;

  /** The newest one that a marker or a server has named. */
  private final AtomicLong expectedTimeline = new AtomicLong(1);

  LiveHistory(Supplier<PostgresConfig> config, Clock clock, Disk disk) {
    this.config = config;
    this.clock = clock;
    this.disk = disk;
    finder = new PrimaryFinder(config, clock, this::expectTimeline);
    runEnds = new RunEndFinder(config);
  }

  /** Connects if there is no session. */
  PrimarySession getSession() throws IOException {
    PrimarySession current = session;
    if (current == null) {
      PrimaryFinder.Primary primary = finder.findPrimary(expectedTimeline.get());
      isOnlyCandidate = primary.isOnlyCandidate();
      current = PrimarySession.openSession(config.get(), primary.address(), clock, disk);
      current.setUnshippedLsn(unshippedLsn);
      session = current;
    }
    return current;
  }

  /** Applies {@link PrimarySession#setUnshippedLsn} to this session and the later ones. */
  void setUnshippedLsn(long lsn) {
    unshippedLsn = lsn;
    PrimarySession current = session;
    if (current != null) {
      current.setUnshippedLsn(lsn);
    }
  }

  void closeSession() {
    PrimarySession current = session;
    if (current != null) {
      current.close();
    }
    session = null;
    verifiedProbes.clear();
  }

  void close() {
    finder.close();
    closeSession();
  }

  /** Reads from the present session. After a reconnection, first verify the range's end. */
  @Override
  public void readWal(long lsn, byte[] destination, int length) throws IOException {
    getSession().readWal(lsn, destination, length);
  }

  /** Returns a new end position, which includes every write that any client has seen. */
  WalPosition readEndPosition(@Nullable WalPosition previous) throws IOException {
    return readEndPosition(previous, /* confirmsReplicas= */ true);
  }

  /**
   * Returns a new end position for the extension of {@code proposed}. It waits for no replica,
   * because an extension claims no later time than its proposal, which they have confirmed.
   */
  WalPosition readExtendedEndPosition(WalPosition proposed) throws IOException {
    return readEndPosition(proposed, /* confirmsReplicas= */ false);
  }

  private WalPosition readEndPosition(@Nullable WalPosition previous, boolean confirmsReplicas)
      throws IOException {
    List<RunEnd> newEnds = List.of();
    if (previous != null) {
      verifyContinuation(previous);
      newEnds = runEnds.findRunEnds(getSession(), previous.probe());
    }
    PrimarySession current = getSession();
    if (confirmsReplicas) {
      finder.requestConfirmation();
    }
    Probe probe = current.commitProbe();
    // A deposed primary still commits if it has another synchronous replica, or needs none.
    long newestTimeline =
        confirmsReplicas ? finder.awaitNewestTimeline() : finder.getNewestTimeline();
    if (newestTimeline > probe.timeline()) {
      throw new IOException(
          "%s is on timeline %d, but another server has been promoted to timeline %d"
              .formatted(describeServer(), probe.timeline(), newestTimeline));
    }
    // The nonce proves that the WAL stream comes from the server that has committed (rule 17).
    if (!getSession().hasNonce(probe)) {
      throw new IOException("the streamed WAL lacks the message that the agent has just committed");
    }
    rememberProbe(probe);
    WalPosition end = previous == null ? probe.getEndPosition() : previous.withProbe(probe);
    for (RunEnd newEnd : previous == null ? RunEndFinder.findRestoreEnds(current) : newEnds) {
      end = end.addRunEnd(newEnd);
    }
    return end.addReplicaRuns(finder.listReplicaRunIds());
  }

  /**
   * Returns the end position for a seeding that continues {@code previous}, with the ends of the
   * runs since then. Throws {@link SourceDivergedException} if a proposal would.
   */
  WalPosition readSuccessorPosition(WalPosition previous) throws IOException {
    try {
      return readEndPosition(previous);
    } catch (SourceTrimmedException | SourceDamagedException _) {
      WalPosition end = readEndPosition(null);
      if (end.probe().timeline() != previous.probe().timeline()) {
        return end;
      }
      WalPosition successor = previous.withProbe(end.probe());
      return end.probe().isInRunOf(previous.probe())
          ? successor
          : RunEndFinder.findLastCrash(getSession()).map(successor::addRunEnd).orElse(successor);
    }
  }

  /**
   * Verifies {@code previous}, and that no failover since then can have lost an acknowledged commit
   * that the backup has not seen.
   */
  void verifyContinuation(WalPosition previous) throws IOException {
    Probe probe = previous.probe();
    verifyProbe(probe);
    verifyNoRestoreSince(probe);
    for (TimelineHistory.Fork fork : getSession().getHistory().forks()) {
      boolean wasSynchronous = fork.parentTimeline() == probe.timeline() && probe.isReplicated();
      if (fork.parentTimeline() >= probe.timeline()
          && !wasSynchronous
          && !RunEndFinder.followsShutdown(getSession(), fork)) {
        throw createFailoverError(fork.parentTimeline(), fork.lsn());
      }
    }
  }

  /** Throws {@link SourceDivergedException} unless the WAL up to {@code probe} is unchanged. */
  void verifyProbe(Probe probe) throws IOException {
    if (verifiedProbes.contains(probe)) {
      return;
    }
    expectTimeline(probe.timeline());
    if (session != null && getSession().getHistory().timeline() < probe.timeline()) {
      closeSession();
    }
    PrimarySession current = getSession();
    if (probe.systemIdentifier() != current.getSystemIdentifier()) {
      throw new SourceDivergedException(
          "%s has system identifier %d, but the backup has %d"
              .formatted(
                  describeServer(), current.getSystemIdentifier(), probe.systemIdentifier()));
    }
    long forkLsn = findForkLsn(probe);
    if (probe.endLsn() > current.getLastProbe().endLsn()) {
      current.commitProbe();
    }
    try {
      if (probe.endLsn() > current.getLastProbe().endLsn() || !current.hasNonce(probe)) {
        throw new SourceDivergedException(
            "%s has other WAL before %s than the backup; it has an old disk"
                .formatted(describeServer(), probe.getEndPosition()));
      }
    } catch (SourceTrimmedException e) {
      // An automatic reseed would conceal the rollback, restore or failover.
      verifyNoRollbackBefore(probe);
      verifyNoRestoreSince(probe);
      if (!probe.isReplicated() && probe.timeline() < current.getHistory().timeline()) {
        throw createFailoverError(probe.timeline(), forkLsn);
      }
      throw e;
    }
    rememberProbe(probe);
  }

  /**
   * Fails the calls to a primary that {@code timeline} has replaced; any thread may call. A silent
   * one would block them until the timeout, and one without a synchronous replica still commits.
   */
  private void expectTimeline(long timeline) {
    expectedTimeline.accumulateAndGet(timeline, Math::max);
    PrimarySession current = session;
    if (current != null && timeline > current.getHistory().timeline()) {
      current.abortConnections();
    }
  }

  /** Uses what a server shows without the WAL of {@code probe}. */
  private void verifyNoRollbackBefore(Probe probe) throws IOException {
    Probe current = getSession().getLastProbe();
    // A marker of the first format names no run, so the last recovery can precede it.
    if (probe.runId() == 0 || current.isInRunOf(probe)) {
      return;
    }
    // Transaction ids are compared modulo 2^32.
    if (current.getTransactionId() - probe.getTransactionId() <= 0
        || RunEndFinder.findLastCrash(getSession())
            .filter(crash -> crash.lsn() < probe.endLsn())
            .isPresent()) {
      throw new SourceDivergedException(
          "%s has restarted from before %s, which the backup has; it has an old disk"
              .formatted(describeServer(), probe.getEndPosition()));
    }
  }

  /** A copy ends at its cut, so it lacks every commit that production has acknowledged since. */
  private void verifyNoRestoreSince(Probe probe) throws IOException {
    for (TimelineHistory.Fork fork : getSession().getHistory().forks()) {
      if (fork.parentTimeline() >= probe.timeline() && getSession().isRestoredAt(fork)) {
        throw new SourceDivergedException(
            "%s was restored from a cut at %s, so it can lack acknowledged commits"
                .formatted(describeServer(), Lsn.formatLsn(fork.lsn())));
      }
    }
  }

  /** Returns where the server has left the timeline of {@code probe}, which must be after it. */
  private long findForkLsn(Probe probe) throws IOException {
    TimelineHistory history = getSession().getHistory();
    OptionalLong forkLsn = history.findEndLsn(probe.timeline());
    if (forkLsn.isEmpty()) {
      String mismatch =
          "%s is on timeline %d, which does not continue the backup's timeline %d"
              .formatted(describeServer(), history.timeline(), probe.timeline());
      throw history.timeline() < probe.timeline() && !isOnlyCandidate
          ? new IOException(mismatch + "; its successor may be among the unreachable servers")
          : new SourceDivergedException(mismatch);
    }
    if (forkLsn.getAsLong() < probe.endLsn()) {
      throw new SourceDivergedException(
          "%s was promoted at %s, but the backup has reached %s; the failover has lost commits"
              .formatted(
                  describeServer(), Lsn.formatLsn(forkLsn.getAsLong()), probe.getEndPosition()));
    }
    return forkLsn.getAsLong();
  }

  private SourceDivergedException createFailoverError(long timeline, long forkLsn)
      throws IOException {
    return new SourceDivergedException(
        "%s has left timeline %d at %s in a failover that is not known to be synchronous, so it can lack acknowledged commits"
            .formatted(describeServer(), timeline, Lsn.formatLsn(forkLsn)));
  }

  private void rememberProbe(Probe probe) {
    verifiedProbes.addLast(probe);
    if (verifiedProbes.size() > MAX_VERIFIED_PROBES) {
      verifiedProbes.removeFirst();
    }
  }

  private String describeServer() throws IOException {
    return "PostgreSQL at " + getSession().getSqlConnection().getAddress();
  }
}
