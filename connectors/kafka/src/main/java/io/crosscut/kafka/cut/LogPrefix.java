package io.crosscut.kafka.cut;

import java.util.List;
import java.util.Optional;

/**
 * The records of one partition below {@code endOffset}, which is the end of a batch.
 *
 * @param leaderEpoch that of the last batch, which identifies the history; or {@link #NO_EPOCH}
 */
public record LogPrefix(long endOffset, int leaderEpoch, List<OpenTransaction> openTransactions) {
  public static final int NO_EPOCH = -1;

  /** Returns a prefix of which only the end is known, and in which no transaction is open. */
  public static LogPrefix createAt(long endOffset) {
    return new LogPrefix(endOffset, NO_EPOCH, List.of());
  }

  public Optional<OpenTransaction> findTransaction(long producerId) {
    return openTransactions.stream().filter(open -> open.producerId() == producerId).findFirst();
  }

  /** Returns the transactions whose records a restore would drop, because the cut has no commit. */
  public List<OpenTransaction> listUndecided() {
    return openTransactions.stream().filter(open -> !open.isCommitted()).toList();
  }
}
