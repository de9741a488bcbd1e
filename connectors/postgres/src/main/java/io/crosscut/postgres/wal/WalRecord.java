package io.crosscut.postgres.wal;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;

/**
 * Decodes the few kinds of WAL records that the backup needs to understand. The layouts are those
 * of the server's {@code xlogrecord.h}, {@code xlog_internal.h}, {@code xact.h} and {@code
 * message.h}.
 */
public final class WalRecord {
  static final int HEADER_BYTES = 24;
  static final int CHECKSUM_OFFSET = 20;

  /** A logical decoding message. */
  public record Message(String prefix, boolean isTransactional, ByteBuffer content) {}

  /** The commit of a transaction, which may have been prepared. */
  public record Commit(int transactionId, int[] subtransactionIds) {}

  /**
   * The settings of a server that has started with other ones than before.
   *
   * @param isWalMinimal whether the following WAL omits data, so that no recovery can pass it
   */
  public record ParameterChange(Map<String, Integer> limitsByName, boolean isWalMinimal) {}

  private static final int XLOG_MANAGER = 0;
  private static final int XLOG_CHECKPOINT_SHUTDOWN = 0x00;
  private static final int XLOG_SWITCH = 0x40;
  private static final int XLOG_PARAMETER_CHANGE = 0x60;
  private static final int XLOG_OVERWRITE_CONTRECORD = 0xD0;

  private static final int TRANSACTION_MANAGER = 1;
  private static final int XACT_COMMIT = 0x00;
  private static final int XACT_COMMIT_PREPARED = 0x30;
  private static final int XACT_HAS_INFO = 0x80;
  private static final int XINFO_HAS_DBINFO = 1;
  private static final int XINFO_HAS_SUBXACTS = 1 << 1;
  private static final int XINFO_HAS_RELFILELOCATORS = 1 << 2;
  private static final int XINFO_HAS_INVALS = 1 << 3;
  private static final int XINFO_HAS_DROPPED_STATS = 1 << 8;

  private static final int STORAGE_MANAGER = 2;
  private static final int STORAGE_CREATE = 0x10;
  private static final int INITIAL_FORK = 3;
  private static final int SEQUENCE_MANAGER = 15;

  private static final int TABLESPACE_MANAGER = 5;
  private static final int TABLESPACE_CREATE = 0x00;

  private static final int HEAP2_MANAGER = 9;
  private static final int HEAP2_MULTI_INSERT = 0x50;
  private static final int HEAP_MANAGER = 10;

  /** The operations up to this one are INSERT, DELETE, UPDATE, TRUNCATE and HOT_UPDATE. */
  private static final int HEAP_HOT_UPDATE = 0x40;

  private static final int MESSAGE_MANAGER = 21;
  private static final int MESSAGE_HEADER_BYTES = 24;

  private static final int BLOCK_ID_DATA_SHORT = 255;
  private static final int BLOCK_ID_DATA_LONG = 254;
  private static final int BLOCK_ID_ORIGIN = 253;
  private static final int BLOCK_ID_TOPLEVEL_XID = 252;
  private static final int BLOCK_HAS_IMAGE = 0x10;
  private static final int IMAGE_HAS_HOLE = 0x01;
  private static final int IMAGE_COMPRESSED = 0x04 | 0x08 | 0x10;

  /** The files of pg_statistic, pg_statistic_ext_data and their TOAST tables. */
  private static final Set<Integer> STATISTICS_FILES = Set.of(2619, 2840, 3429, 3430);

  private final ByteBuffer bytes;
  private final WalFormat format;

  /** {@code bytes} has the record, or its start if {@link WalRecordReader} has truncated it. */
  WalRecord(ByteBuffer bytes, WalFormat format) {
    this.bytes = bytes.order(ByteOrder.LITTLE_ENDIAN);
    this.format = format;
  }

  /** Returns the id of the transaction or subtransaction that wrote the record, or 0. */
  public int getTransactionId() {
    return bytes.getInt(4);
  }

  /** Returns the start of the previous record. */
  public long getPreviousLsn() {
    return bytes.getLong(8);
  }

  public boolean isShutdownCheckpoint() {
    return getManager() == XLOG_MANAGER && getInfo() == XLOG_CHECKPOINT_SHUTDOWN;
  }

  /** Returns whether it is the last record of a shutdown, or the first one after a crash. */
  public boolean isRunBoundary() {
    return isShutdownCheckpoint()
        || (getManager() == XLOG_MANAGER && getInfo() == XLOG_OVERWRITE_CONTRECORD);
  }

  boolean isSegmentSwitch() {
    return getManager() == XLOG_MANAGER && getInfo() == XLOG_SWITCH;
  }

  public Optional<ParameterChange> findParameterChange() {
    if (getManager() != XLOG_MANAGER || getInfo() != XLOG_PARAMETER_CHANGE) {
      return Optional.empty();
    }
    ByteBuffer data = getMainData();
    return Optional.of(
        new ParameterChange(
            Map.of(
                "max_connections", data.getInt(),
                "max_worker_processes", data.getInt(),
                "max_wal_senders", data.getInt(),
                "max_prepared_transactions", data.getInt(),
                "max_locks_per_transaction", data.getInt()),
            /* isWalMinimal= */ data.getInt() == 0));
  }

  public boolean isTablespaceCreation() {
    return getManager() == TABLESPACE_MANAGER && getInfo() == TABLESPACE_CREATE;
  }

  /** Returns whether it creates a file of an unlogged table, index or sequence. */
  public boolean isUnloggedFileCreation() {
    return getManager() == STORAGE_MANAGER
        && getInfo() == STORAGE_CREATE
        && getMainData().getInt(3 * Integer.BYTES) == INITIAL_FORK;
  }

  /** Returns the database in which it gives an unlogged sequence a new file. */
  public OptionalInt findNewSequenceDatabase() {
    return getManager() == SEQUENCE_MANAGER && (bytes.get(HEADER_BYTES + 1) & 0x0F) == INITIAL_FORK
        ? OptionalInt.of(bytes.getInt(getFirstFileOffset() + Integer.BYTES))
        : OptionalInt.empty();
  }

  /** Returns whether it changes rows, other than the statistics that autovacuum commits. */
  public boolean isRowChange() {
    boolean isHeapChange =
        (getManager() == HEAP_MANAGER && getOperation() <= HEAP_HOT_UPDATE)
            || (getManager() == HEAP2_MANAGER && getOperation() == HEAP2_MULTI_INSERT);
    return isHeapChange && !STATISTICS_FILES.contains(readFirstFileNumber());
  }

  /** Returns empty also for a message that is too long to be a token. */
  public Optional<Message> findMessage() {
    if (getManager() != MESSAGE_MANAGER || isTruncated()) {
      return Optional.empty();
    }
    ByteBuffer data = getMainData();
    byte[] prefix = new byte[(int) data.getLong(8) - 1];
    data.get(MESSAGE_HEADER_BYTES, prefix);
    return Optional.of(
        new Message(
            new String(prefix, US_ASCII),
            data.get(4) != 0,
            data.slice(MESSAGE_HEADER_BYTES + prefix.length + 1, (int) data.getLong(16))));
  }

  public boolean isCommit() {
    return getManager() == TRANSACTION_MANAGER
        && (getOperation() == XACT_COMMIT || getOperation() == XACT_COMMIT_PREPARED);
  }

  public boolean isTruncated() {
    return bytes.limit() < bytes.getInt(0);
  }

  /** Requires {@link #isCommit} and not {@link #isTruncated}. */
  public Commit decodeCommit() {
    ByteBuffer data = getMainData().position(Long.BYTES);
    int flags = (getInfo() & XACT_HAS_INFO) == 0 ? 0 : data.getInt();
    skipBytes(data, (flags & XINFO_HAS_DBINFO) == 0 ? 0 : 8);
    int[] subtransactionIds = new int[(flags & XINFO_HAS_SUBXACTS) == 0 ? 0 : data.getInt()];
    for (int index = 0; index < subtransactionIds.length; index++) {
      subtransactionIds[index] = data.getInt();
    }
    if (getOperation() == XACT_COMMIT) {
      return new Commit(getTransactionId(), subtransactionIds);
    }
    skipArray(data, flags & XINFO_HAS_RELFILELOCATORS, 12);
    skipArray(data, flags & XINFO_HAS_DROPPED_STATS, format.majorVersion() >= 18 ? 16 : 12);
    skipArray(data, flags & XINFO_HAS_INVALS, 16);
    return new Commit(data.getInt(), subtransactionIds);
  }

  private int getManager() {
    return Byte.toUnsignedInt(bytes.get(17));
  }

  private int getInfo() {
    return bytes.get(16) & 0xF0;
  }

  private int getOperation() {
    return getInfo() & 0x70;
  }

  /** Returns the data of a record that refers to no block. */
  private ByteBuffer getMainData() {
    int offset = HEADER_BYTES;
    while (true) {
      int blockId = Byte.toUnsignedInt(bytes.get(offset++));
      offset +=
          switch (blockId) {
            case BLOCK_ID_DATA_SHORT -> Byte.BYTES;
            case BLOCK_ID_ORIGIN -> Short.BYTES;
            case BLOCK_ID_DATA_LONG, BLOCK_ID_TOPLEVEL_XID -> Integer.BYTES;
            default -> throw new IllegalStateException("unexpected WAL block id " + blockId);
          };
      if (blockId >= BLOCK_ID_DATA_LONG) {
        return bytes.slice(offset, bytes.limit() - offset).order(ByteOrder.LITTLE_ENDIAN);
      }
    }
  }

  /** Returns the relation file of the first block, or 0 if the record refers to none. */
  private int readFirstFileNumber() {
    if (Byte.toUnsignedInt(bytes.get(HEADER_BYTES)) >= BLOCK_ID_TOPLEVEL_XID) {
      return 0;
    }
    return bytes.getInt(getFirstFileOffset() + 2 * Integer.BYTES);
  }

  /** Returns the offset of the first block's tablespace, database and relation file. */
  private int getFirstFileOffset() {
    int offset = HEADER_BYTES + 4;
    if ((bytes.get(HEADER_BYTES + 1) & BLOCK_HAS_IMAGE) != 0) {
      int imageFlags = bytes.get(offset + 4);
      boolean hasHoleLength =
          (imageFlags & IMAGE_HAS_HOLE) != 0 && (imageFlags & IMAGE_COMPRESSED) != 0;
      offset += hasHoleLength ? 7 : 5;
    }
    return offset;
  }

  private static void skipArray(ByteBuffer data, int presenceFlag, int elementBytes) {
    if (presenceFlag != 0) {
      skipBytes(data, data.getInt() * elementBytes);
    }
  }

  private static void skipBytes(ByteBuffer data, int byteCount) {
    data.position(data.position() + byteCount);
  }
}
