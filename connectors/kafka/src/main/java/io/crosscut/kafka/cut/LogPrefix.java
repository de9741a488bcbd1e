package io.crosscut.kafka.cut;

import java.util.List;
import java.util.Optional;

/**
 * The records of one partition below {@code endOffset}, which is the end of a batch.
 *
 * @param leaderEpoch that of the last batch, which identifies the history; or {@link #NO_EPOCH}
 * @param checksum the last batch's CRC-32C, because a cluster that returns to old disks uses its
 *     leader epochs again; 0 with {@link #NO_EPOCH}
 */
public record LogPrefix(
    long endOffset, int leaderEpoch, int checksum, List<OpenTransaction> openTransactions) {
  public static final int NO_EPOCH = -1;

  /** Returns a prefix of which only the end is known, and in which no transaction is open. */
  public static LogPrefix createAt(long endOffset) {
    return new LogPrefix(endOffset, NO_EPOCH, 0, List.of());
  }

  /**
   * Returns whether the two prefixes have different ends, or are known to have different records.
   */
  public boolean contradictsPrefix(LogPrefix other) {
    return endOffset != other.endOffset
        || (leaderEpoch != NO_EPOCH
            && other.leaderEpoch != NO_EPOCH
            && (leaderEpoch != other.leaderEpoch || checksum != other.checksum));
  }

  public Optional<OpenTransaction> findTransaction(long producerId) {
    return openTransactions.stream().filter(open -> open.producerId() == producerId).findFirst();
  }

  /** Returns the transactions whose records a restore would drop, because the cut has no commit. */
  public List<OpenTransaction> listUndecided() {
    return openTransactions.stream().filter(open -> !open.isCommitted()).toList();
  }
}
