package io.crosscut.postgres.wal;

import io.crosscut.connector.external.DependencyCursor;
import io.crosscut.connector.external.DependencySink;
import io.crosscut.connector.source.SourceDamagedException;
import io.crosscut.connector.source.SourceTrimmedException;
import io.crosscut.externalclient.ExternalDependency;
import io.crosscut.postgresclient.PostgresTokens;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Finds the tokens in the WAL, and the commits that changed rows without one.
 *
 * <p>A transaction's changes, token and commit can lie in different cuts, so the scanner remembers
 * recent transactions. Where it has not seen a transaction's start, it assumes changes. So a new
 * process first reads the tokens just before its start, whose commits can follow it.
 */
public final class TokenScanner {
  private static final int MAX_REMEMBERED_TRANSACTIONS = 50_000;

  /** A wrapper sends the commit right after its token. */
  private static final int MAX_LOOKBACK_BYTES = 4 << 20;

  private enum Evidence {
    ROW_CHANGE,
    TOKEN
  }

  private static final DependencySink IGNORING_SINK =
      new DependencySink() {
        @Override
        public void acceptDependency(ExternalDependency dependency) {}

        @Override
        public void acceptUntrackedWrite() {}
      };

  /** Entries outlive their commit, because a closure round can read a range again. */
  private final SequencedMap<Integer, Evidence> evidenceByTransaction = new LinkedHashMap<>();

  /** The transactions up to this id can have changes that {@link #evidenceByTransaction} lacks. */
  private int lastUnknownTransactionId;

  private long scannedStartLsn = Long.MAX_VALUE;
  private long scannedEndLsn;

  /** Forgets a history that the server may have lost. */
  public void reset() {
    scannedStartLsn = Long.MAX_VALUE;
  }

  public DependencyCursor openCursor(
      WalInput input, WalFormat format, WalPosition start, WalPosition end) throws IOException {
    if (start.lsn() < end.lsn() && (start.lsn() < scannedStartLsn || start.lsn() > scannedEndLsn)) {
      reset();
      evidenceByTransaction.clear();
      lastUnknownTransactionId = end.probe().getTransactionId();
      scanEarlierTokens(input, format, start.lsn());
      scannedStartLsn = start.lsn();
      scannedEndLsn = start.lsn();
      recordEvidence(start.probe().getTransactionId(), Evidence.TOKEN);
    }
    WalRecordReader records = new WalRecordReader(input, format, start.lsn());
    return (maxBytes, sink) -> {
      long limitLsn = Math.min(end.lsn(), records.getLsn() + maxBytes);
      while (records.getLsn() < limitLsn) {
        scanRecord(records.readRecord(), sink);
        scannedEndLsn = Math.max(scannedEndLsn, records.getLsn());
      }
      return records.getLsn() >= end.lsn();
    };
  }

  /** Reads only the segment of {@code endLsn}, because the slot retains no earlier one. */
  private void scanEarlierTokens(WalInput input, WalFormat format, long endLsn) throws IOException {
    long startLsn = Math.max(format.getSegmentStart(endLsn), endLsn - MAX_LOOKBACK_BYTES);
    WalRecordReader records =
        new WalRecordReader(input, format, startLsn - startLsn % format.pageBytes());
    try {
      records.skipContinuation(endLsn);
      while (records.getLsn() < endLsn) {
        WalRecord record = records.readRecord();
        record.findMessage().ifPresent(message -> scanMessage(record, message, IGNORING_SINK));
      }
    } catch (SourceDamagedException | SourceTrimmedException _) {
      // The backup already has that WAL, whose timeline the server can have removed.
    }
  }

  private void scanRecord(WalRecord record, DependencySink sink) {
    if (record.isRowChange()) {
      recordEvidence(record.getTransactionId(), Evidence.ROW_CHANGE);
    } else if (record.isCommit()) {
      if (record.isTruncated() || isUntracked(record.decodeCommit())) {
        sink.acceptUntrackedWrite();
      }
    } else {
      record.findMessage().ifPresent(message -> scanMessage(record, message, sink));
    }
  }

  private void scanMessage(WalRecord record, WalRecord.Message message, DependencySink sink) {
    ByteBuffer content = message.content();
    if (message.prefix().equals(PostgresTokens.MESSAGE_PREFIX)
        && content.remaining() >= PostgresTokens.TRANSACTION_ID_BYTES) {
      recordEvidence(content.getInt(), Evidence.TOKEN);
      byte[] token = new byte[content.remaining()];
      content.get(token);
      sink.acceptEncodedToken(token);
    } else if (!message.prefix().equals(WalPosition.Probe.MESSAGE_PREFIX)) {
      return;
    }
    if (message.isTransactional()) {
      recordEvidence(record.getTransactionId(), Evidence.TOKEN);
    }
  }

  private boolean isUntracked(WalRecord.Commit commit) {
    Evidence evidence = evidenceByTransaction.get(commit.transactionId());
    if (evidence != null) {
      return evidence == Evidence.ROW_CHANGE;
    }
    return !isNewer(commit.transactionId(), lastUnknownTransactionId)
        || Arrays.stream(commit.subtransactionIds()).anyMatch(evidenceByTransaction::containsKey);
  }

  private void recordEvidence(int transactionId, Evidence evidence) {
    if (transactionId == 0 || evidenceByTransaction.get(transactionId) == Evidence.TOKEN) {
      return;
    }
    // A long transaction moves to the end with each change and with its token.
    evidenceByTransaction.putLast(transactionId, evidence);
    if (evidenceByTransaction.size() > MAX_REMEMBERED_TRANSACTIONS) {
      int forgottenId = evidenceByTransaction.pollFirstEntry().getKey();
      if (isNewer(forgottenId, lastUnknownTransactionId)) {
        lastUnknownTransactionId = forgottenId;
      }
    }
  }

  /** Transaction ids wrap around, so they are compared modulo 2^32, as the server does. */
  private static boolean isNewer(int transactionId, int otherId) {
    return transactionId - otherId > 0;
  }
}
