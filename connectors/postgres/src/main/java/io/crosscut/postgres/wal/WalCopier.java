package io.crosscut.postgres.wal;

import io.crosscut.connector.source.MutationVisitor;
import io.crosscut.connector.source.SourceTrimmedException;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * Turns WAL into entries whose offset is their LSN. An entry ends at a multiple of {@link
 * #BLOCK_BYTES} or at a marker, so the markers alone determine the entries (rule 29).
 */
public final class WalCopier {
  public static final int BLOCK_BYTES = WalInput.MAX_READ_BYTES;

  private final WalInput input;
  private final WalRecordReader records;
  private final byte[] block = new byte[BLOCK_BYTES];
  private long lsn;

  /** Copies from {@code startLsn}, and verifies the records from {@code firstRecordLsn}. */
  public WalCopier(WalInput input, WalFormat format, long startLsn, long firstRecordLsn) {
    this.input = input;
    records = new WalRecordReader(input, format, firstRecordLsn);
    lsn = startLsn;
  }

  public long getLsn() {
    return lsn;
  }

  /**
   * Copies one entry that ends at or before {@code endLsn}. The record that contains the byte
   * before {@code endLsn} must be durable.
   */
  public void copyEntry(long endLsn, MutationVisitor visitor) throws IOException {
    long entryEndLsn = Math.min(endLsn, lsn - lsn % BLOCK_BYTES + BLOCK_BYTES);
    while (records.getLsn() < entryEndLsn) {
      WalRecord record = records.readRecord();
      if (record
          .findParameterChange()
          .filter(WalRecord.ParameterChange::isWalMinimal)
          .isPresent()) {
        throw new SourceTrimmedException(
            "the WAL after %s was written with wal_level = minimal, which needs a new base backup"
                .formatted(Lsn.formatLsn(records.getLsn())));
      }
      if (record.isTablespaceCreation()) {
        // Its replay would write to production's path. A base backup has it under a new one.
        throw new SourceTrimmedException(
            "the WAL before %s creates a tablespace, which needs a new base backup"
                .formatted(Lsn.formatLsn(records.getLsn())));
      }
    }
    int length = (int) (entryEndLsn - lsn);
    input.readWal(lsn, block, length);
    visitor.append(lsn, ByteBuffer.allocate(0), ByteBuffer.wrap(block, 0, length));
    lsn = entryEndLsn;
  }
}
