package io.crosscut.postgresclient;

import io.crosscut.externalclient.PositionDependency;
import java.util.List;

/** The constants of a server's WAL, which turn its positions into dependencies. */
record WalIdentity(long streamId, long pageBytes, long segmentBytes) {
  /** What the session has committed just before it reads a position. */
  enum PrecedingCommit {
    NONE,
    SYNCHRONOUS,
    /** Also after {@code SET LOCAL}, which the position's row does not show. */
    ASYNCHRONOUS
  }

  static final String QUERY =
      "SELECT system_identifier, wal_block_size, bytes_per_wal_segment"
          + " FROM pg_catalog.pg_control_system(), pg_catalog.pg_control_init()";

  /**
   * Yields the name of the current WAL segment, which is empty on a replica, a position that covers
   * all visible data, and the other parts of its {@link WalHistory}. A replica also yields the
   * timeline of its last written page.
   *
   * <p>A primary's flush position would miss asynchronous commits. A replica shows a commit before
   * it raises its replay position, but only after it has received it. If it restores WAL from an
   * archive instead, {@code replay + 1} names the record that it is applying.
   */
  static final String POSITION_QUERY =
      """
      SELECT CASE WHEN is_replica THEN ''
                  ELSE pg_catalog.pg_walfile_name(pg_catalog.pg_current_wal_insert_lsn()) END,
             CASE WHEN NOT is_replica THEN pg_catalog.pg_current_wal_insert_lsn()
                  WHEN receive >= replay THEN receive
                  ELSE replay + 1 END - '0/0',
             %s, %s,
             CASE WHEN is_replica THEN (pg_catalog.pg_control_recovery()).min_recovery_end_timeline
                  ELSE 0 END
      FROM pg_catalog.pg_is_in_recovery() is_replica, pg_catalog.pg_last_wal_replay_lsn() replay,
           pg_catalog.pg_last_wal_receive_lsn() receive\
      """
          .formatted(WalHistory.RUN_ID_SQL, WalHistory.IS_ASYNCHRONOUS_SQL);

  private static final int PAGE_HEADER_BYTES = 24;
  private static final int SEGMENT_HEADER_BYTES = 40;
  private static final int TIMELINE_DIGIT_COUNT = 8;

  /** Takes the row of {@link #QUERY}. */
  static WalIdentity parseRow(List<String> row) {
    return new WalIdentity(
        PostgresTokens.computeStreamId(Long.parseLong(row.get(0))),
        Long.parseLong(row.get(1)),
        Long.parseLong(row.get(2)));
  }

  /** Takes the row of {@link #POSITION_QUERY}. */
  PositionDependency parsePosition(List<String> row, PrecedingCommit commit) {
    long lsn = Long.parseLong(row.get(1));
    if (row.get(0).isEmpty()) {
      WalHistory history =
          new WalHistory(
              Long.parseLong(row.get(4)), Long.parseLong(row.get(2)), true, false, false);
      return new PositionDependency(streamId, history.encodeHistory(), lsn);
    }
    // After a record that fills its page, the insert position is past the next page's header.
    if (lsn % segmentBytes == SEGMENT_HEADER_BYTES) {
      lsn -= SEGMENT_HEADER_BYTES;
    } else if (lsn % pageBytes == PAGE_HEADER_BYTES) {
      lsn -= PAGE_HEADER_BYTES;
    }
    WalHistory history =
        new WalHistory(
            Long.parseLong(row.get(0).substring(0, TIMELINE_DIGIT_COUNT), 16),
            Long.parseLong(row.get(2)),
            /* isReplica= */ false,
            commit == PrecedingCommit.ASYNCHRONOUS || row.get(3).equals("t"),
            commit == PrecedingCommit.SYNCHRONOUS);
    return new PositionDependency(streamId, history.encodeHistory(), lsn);
  }
}
