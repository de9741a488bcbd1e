package io.crosscut.postgres.wal;

import io.crosscut.postgresclient.WalHistory;

/**
 * Where a shutdown, a crash or a failover has ended a run of the primary. The last two discard the
 * rest of its WAL.
 *
 * @param runId 0 for a run that no marker has seen
 * @param isReplicaAhead whether a replica can have had more WAL than the promoted one
 * @param hasAsynchronousSetting whether the server, a database or a role commits asynchronously
 */
public record RunEnd(
    long timeline, long runId, long lsn, boolean isReplicaAhead, boolean hasAsynchronousSetting) {
  /** Returns whether a session with {@code history} can have seen a commit after {@link #lsn}. */
  boolean losesCommits(WalHistory history) {
    if (history.isReplica()) {
      return isReplicaAhead;
    }
    return isReplicaAhead
        || history.isAsynchronous()
        || (hasAsynchronousSetting && !history.followsCommit());
  }

  boolean endsHistory(WalHistory history) {
    return !history.isReplica() && history.timeline() == timeline && history.runId() == runId;
  }
}
