package io.crosscut.postgres.source;

import io.crosscut.postgres.PostgresConfig;
import io.crosscut.postgres.server.PrimarySession;
import io.crosscut.postgres.server.ReplicaSurvey;
import io.crosscut.postgres.wal.Lsn;
import io.crosscut.postgres.wal.RunEnd;
import io.crosscut.postgres.wal.TimelineHistory.Fork;
import io.crosscut.postgres.wal.WalPosition.Probe;
import io.crosscut.postgres.wal.WalRecordReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Finds where the run of a probe has ended. See journal/postgres-lost-commits.md. */
final class RunEndFinder {
  /** The result of a scan, which can be as long as the backlog. */
  private record Boundary(Probe probe, long currentRunId, OptionalLong lsn) {}

  private final Supplier<PostgresConfig> config;
  private @Nullable Boundary lastBoundary;

  /** The last fork that the replicas have shown to be complete. They cannot once they restart. */
  private @Nullable Fork provenFork;

  RunEndFinder(Supplier<PostgresConfig> config) {
    this.config = config;
  }

  /** A primary writes its shutdown checkpoint last, so a replica that has it has lost nothing. */
  static boolean followsShutdown(PrimarySession session, Fork fork) throws IOException {
    long lastRecordLsn =
        new WalRecordReader(session, session.getFormat(), fork.lsn()).readRecord().getPreviousLsn();
    return new WalRecordReader(session, session.getFormat(), lastRecordLsn)
        .readRecord()
        .isShutdownCheckpoint();
  }

  /**
   * Returns the end of the crash recovery that has started the present run, without reading WAL. It
   * names no run, because others can have preceded the one that crashed.
   */
  static Optional<RunEnd> findLastCrash(PrimarySession session) throws IOException {
    String lsn = session.getSqlConnection().queryRow("SELECT pg_last_wal_replay_lsn()").getFirst();
    return lsn.isEmpty()
        ? Optional.empty()
        : Optional.of(
            new RunEnd(
                session.getHistory().timeline(),
                0,
                Lsn.parseLsn(lsn),
                /* isReplicaAhead= */ false,
                session.hasAsynchronousSetting(/* isFailover= */ false)));
  }

  /** Returns the fork of a restored copy, if any. Any server can have had the WAL beyond it. */
  static List<RunEnd> findRestoreEnds(PrimarySession session) {
    return session.getHistory().forks().stream()
        .filter(session::isRestoredAt)
        .map(
            fork ->
                new RunEnd(
                    fork.parentTimeline(),
                    0,
                    fork.lsn(),
                    /* isReplicaAhead= */ true,
                    /* hasAsynchronousSetting= */ false))
        .toList();
  }

  /** Returns the end of the run of {@code probe} and each later fork; none if it still runs. */
  List<RunEnd> findRunEnds(PrimarySession session, Probe probe) throws IOException {
    Probe current = session.getLastProbe();
    if (current.isInRunOf(probe)) {
      return List.of();
    }
    List<Fork> forks =
        session.getHistory().forks().stream()
            .filter(fork -> fork.parentTimeline() >= probe.timeline())
            .toList();
    if (lastBoundary == null
        || !lastBoundary.probe.equals(probe)
        || lastBoundary.currentRunId != current.runId()) {
      long limitLsn = forks.isEmpty() ? current.endLsn() : forks.getFirst().lsn();
      lastBoundary =
          new Boundary(probe, current.runId(), findBoundary(session, probe.endLsn(), limitLsn));
    }
    List<RunEnd> ends = new ArrayList<>();
    if (lastBoundary.lsn.isPresent()) {
      ends.add(
          new RunEnd(
              probe.timeline(),
              probe.runId(),
              lastBoundary.lsn.getAsLong(),
              /* isReplicaAhead= */ false,
              session.hasAsynchronousSetting(/* isFailover= */ false)));
    }
    for (Fork fork : forks) {
      if (!fork.equals(provenFork)
          && (followsShutdown(session, fork)
              || ReplicaSurvey.hasPromotedMostAdvancedReplica(
                  config.get(), session, fork, probe.replicaCount()))) {
        provenFork = fork;
      }
      ends.add(
          new RunEnd(
              fork.parentTimeline(),
              ends.isEmpty() ? probe.runId() : 0,
              fork.lsn(),
              !fork.equals(provenFork),
              session.hasAsynchronousSetting(/* isFailover= */ true)));
    }
    return ends;
  }

  /** The server reports only its last recovery, and none after a clean restart. */
  private static OptionalLong findBoundary(PrimarySession session, long startLsn, long limitLsn)
      throws IOException {
    WalRecordReader records = new WalRecordReader(session, session.getFormat(), startLsn);
    for (long lsn = startLsn; lsn < limitLsn; lsn = records.getLsn()) {
      if (records.readRecord().isRunBoundary()) {
        return OptionalLong.of(lsn);
      }
    }
    return OptionalLong.empty();
  }
}
