package io.crosscut.postgresclient;

import io.crosscut.externalclient.PositionDependency;

/**
 * The history of a WAL position. docs/reference/postgres.md specifies it.
 *
 * @param timeline a lower bound on a replica, which shows its timeline only to privileged roles
 * @param runId changes with each start and crash recovery, after which a primary can write other
 *     records at the same positions of the same timeline. It also distinguishes servers that were
 *     cloned from one image. 0 from a wrapper that names no run
 * @param isReplica also true without a run, because no other field is then known
 * @param isAsynchronous whether the session's commits return before they would survive a crash or a
 *     failover
 * @param followsCommit whether the session has seen nothing since its own synchronous commit, so
 *     that all that it has seen is as durable as that commit
 */
public record WalHistory(
    long timeline, long runId, boolean isReplica, boolean isAsynchronous, boolean followsCommit) {
  /**
   * Yields {@link #runId}. Clones can start in the same millisecond. The crash of a primary's
   * backend changes only the replay position.
   */
  public static final String RUN_ID_SQL =
      "(pg_catalog.trunc(EXTRACT(epoch FROM pg_catalog.pg_postmaster_start_time()) * 1000000)"
          + " + CASE WHEN pg_catalog.pg_is_in_recovery() THEN 0"
          + " ELSE COALESCE(pg_catalog.pg_last_wal_replay_lsn() - '0/0', 0) END) % 1073741824";

  /** Yields {@link #isAsynchronous}. */
  public static final String IS_ASYNCHRONOUS_SQL =
      "CASE pg_catalog.current_setting('synchronous_commit') WHEN 'off' THEN true"
          + " WHEN 'local' THEN pg_catalog.current_setting('synchronous_standby_names') <> ''"
          + " ELSE false END";

  private static final long REPLICA_BIT = 1L << (Integer.SIZE - 2);
  private static final long COMMIT_BIT = 1L << (Integer.SIZE - 1);
  private static final long ASYNCHRONOUS_BIT = 1L << Integer.SIZE;

  public static WalHistory decodeHistory(long history) {
    long runId = history >>> PositionDependency.RUN_ID_SHIFT;
    return new WalHistory(
        history % REPLICA_BIT,
        runId,
        (history & REPLICA_BIT) != 0 || runId == 0,
        (history & ASYNCHRONOUS_BIT) != 0,
        (history & COMMIT_BIT) != 0);
  }

  public long encodeHistory() {
    return runId << PositionDependency.RUN_ID_SHIFT
        | (isReplica ? REPLICA_BIT : 0)
        | (isAsynchronous ? ASYNCHRONOUS_BIT : 0)
        | (followsCommit ? COMMIT_BIT : 0)
        | timeline;
  }
}
