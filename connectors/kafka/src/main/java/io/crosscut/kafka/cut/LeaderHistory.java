package io.crosscut.kafka.cut;

/**
 * A partition's leader at a marker, and the changes of leader that can have lost records which no
 * marker had reached. Such a loss leaves no trace in the log, and other records get their offsets.
 *
 * @param unprovenOffset no such change has lost a record below it
 * @param unprovenBeforeMs a Unix time after the last such change; 0 if there was none
 */
public record LeaderHistory(int brokerId, int epoch, long unprovenOffset, long unprovenBeforeMs) {
  public static final LeaderHistory UNKNOWN = new LeaderHistory(-1, LogPrefix.NO_EPOCH, 0, 0);

  /**
   * Returns the history at the next marker. One election of another broker has chosen an in-sync
   * replica. A forced unclean election and the return of the last replica both follow an epoch
   * without a leader, and so raise the epoch twice.
   *
   * @param verifiedOffset the end of the partition at this history's marker
   */
  public LeaderHistory addLeader(
      int newBrokerId,
      int newEpoch,
      boolean allowsUncleanElection,
      long verifiedOffset,
      long nowMs) {
    boolean keepsRecords =
        epoch == LogPrefix.NO_EPOCH
            || (newBrokerId == brokerId
                ? newEpoch == epoch
                : newEpoch == epoch + 1 && !allowsUncleanElection);
    return keepsRecords
        ? new LeaderHistory(newBrokerId, newEpoch, unprovenOffset, unprovenBeforeMs)
        : new LeaderHistory(
            newBrokerId,
            newEpoch,
            unprovenBeforeMs == 0 ? verifiedOffset : unprovenOffset,
            Math.max(unprovenBeforeMs, nowMs));
  }
}
