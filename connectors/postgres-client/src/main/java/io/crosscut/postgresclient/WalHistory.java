package io.crosscut.postgresclient;

/**
 * The history of a WAL position. docs/reference/postgres.md specifies it.
 *
 * @param timeline a lower bound on a replica, which shows its timeline only to privileged roles
 * @param runId 0 on a replica; otherwise it changes with each start and crash recovery, after which
 *     the server can write other records at the same positions of the same timeline
 * @param isAsynchronous whether the session's commits return before they would survive a crash or a
 *     failover
 * @param followsCommit whether the session has seen nothing since its own synchronous commit, so
 *     that all that it has seen is as durable as that commit
 */
public record WalHistory(long timeline, long runId, boolean isAsynchronous, boolean followsCommit) {
  /** Yields {@link #runId}. The crash of a backend changes only the replay position. */
  public static final String RUN_ID_SQL =
      "(pg_catalog.trunc(EXTRACT(epoch FROM pg_catalog.pg_postmaster_start_time()) * 1000)"
          + " + COALESCE(pg_catalog.pg_last_wal_replay_lsn() - '0/0', 0)) % 1073741824";

  /** Yields {@link #isAsynchronous}. */
  public static final String IS_ASYNCHRONOUS_SQL =
      "CASE pg_catalog.current_setting('synchronous_commit') WHEN 'off' THEN true"
          + " WHEN 'local' THEN pg_catalog.current_setting('synchronous_standby_names') <> ''"
          + " ELSE false END";

  private static final long COMMIT_BIT = 1L << (Integer.SIZE - 1);
  private static final long ASYNCHRONOUS_BIT = 1L << Integer.SIZE;
  private static final int RUN_ID_SHIFT = Integer.SIZE + 1;

  public static WalHistory decodeHistory(long history) {
    return new WalHistory(
        history % COMMIT_BIT,
        history >>> RUN_ID_SHIFT,
        (history & ASYNCHRONOUS_BIT) != 0,
        (history & COMMIT_BIT) != 0);
  }

  public boolean isReplica() {
    return runId == 0;
  }

  public long encodeHistory() {
    return runId << RUN_ID_SHIFT
        | (isAsynchronous ? ASYNCHRONOUS_BIT : 0)
        | (followsCommit ? COMMIT_BIT : 0)
        | timeline;
  }
}
