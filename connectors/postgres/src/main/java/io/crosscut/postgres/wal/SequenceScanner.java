package io.crosscut.postgres.wal;

import io.crosscut.connector.source.SourceDamagedException;
import io.crosscut.connector.source.SourceTrimmedException;
import io.crosscut.postgres.wal.WalPosition.Probe;
import java.io.IOException;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.OptionalInt;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds the commits that create unlogged sequences, so that their own cut has the values. */
public final class SequenceScanner {
  /** The stream still has that much in memory. */
  private static final int MAX_SCANNED_BYTES = 4 << 20;

  private static final int MAX_REMEMBERED_TRANSACTIONS = 1000;

  /** Entries outlive their commit, because a proposal can be repeated. */
  private final SequencedMap<Integer, String> databaseOidsByTransaction = new LinkedHashMap<>();

  /**
   * Returns the databases in which such a commit lies between {@code start} and {@code end}; null
   * if that WAL is not scanned.
   */
  public @Nullable Set<String> findDatabaseOids(
      WalInput input, WalFormat format, Probe start, Probe end) throws IOException {
    Set<String> oids = new HashSet<>();
    if (!end.isInRunOf(start) || end.endLsn() - start.endLsn() > MAX_SCANNED_BYTES) {
      return null;
    }
    WalRecordReader records = new WalRecordReader(input, format, start.endLsn());
    try {
      while (records.getLsn() < end.endLsn()) {
        scanRecord(records.readRecord(), oids);
      }
    } catch (SourceDamagedException | SourceTrimmedException _) {
      // The cursor that ships this WAL reports it.
    }
    return oids;
  }

  private void scanRecord(WalRecord record, Set<String> oids) {
    OptionalInt databaseOid = record.findNewSequenceDatabase();
    if (databaseOid.isPresent()) {
      databaseOidsByTransaction.putLast(
          record.getTransactionId(), Integer.toUnsignedString(databaseOid.getAsInt()));
      if (databaseOidsByTransaction.size() > MAX_REMEMBERED_TRANSACTIONS) {
        databaseOidsByTransaction.pollFirstEntry();
      }
    } else if (!databaseOidsByTransaction.isEmpty() && record.isCommit() && !record.isTruncated()) {
      WalRecord.Commit commit = record.decodeCommit();
      addDatabaseOid(commit.transactionId(), oids);
      for (int subtransactionId : commit.subtransactionIds()) {
        addDatabaseOid(subtransactionId, oids);
      }
    }
  }

  private void addDatabaseOid(int transactionId, Set<String> oids) {
    String oid = databaseOidsByTransaction.get(transactionId);
    if (oid != null) {
      oids.add(oid);
    }
  }
}
