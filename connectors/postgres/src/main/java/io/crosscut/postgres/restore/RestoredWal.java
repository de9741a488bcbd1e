package io.crosscut.postgres.restore;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.crosscut.platform.Disk;
import io.crosscut.platform.DiskFile;
import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.postgres.base.BackupDirectory;
import io.crosscut.postgres.wal.Lsn;
import io.crosscut.postgres.wal.TimelineHistory;
import io.crosscut.postgres.wal.WalFormat;
import io.crosscut.postgres.wal.WalInput;
import io.crosscut.postgres.wal.WalRecord;
import io.crosscut.postgres.wal.WalRecord.ParameterChange;
import io.crosscut.postgres.wal.WalRecordReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The WAL that the first start of a copy replays, before or after its segments are moved. */
final class RestoredWal implements WalInput {
  /** Concerns one source's data, so the other sources can still be restored. */
  static final class UnrecoverableCutException extends IOException {
    UnrecoverableCutException(String message) {
      super(message);
    }
  }

  /** The smallest segment has this size. */
  private static final int BLOCK_BYTES = 1 << 20;

  private static final Pattern START_PATTERN =
      Pattern.compile("START WAL LOCATION: (\\p{XDigit}+/\\p{XDigit}+)");

  private final Disk disk;
  private final BackupDirectory backup;
  private final TimelineHistory history;
  private final WalFormat format;
  private final ByteBuffer block = ByteBuffer.allocate(BLOCK_BYTES);
  private long blockLsn = -1;
  private boolean createsUnloggedFile;

  RestoredWal(Disk disk, BackupDirectory backup, TimelineHistory history) throws IOException {
    this.disk = disk;
    this.backup = backup;
    this.history = history;
    format = backup.getServerDescription().walFormat();
  }

  /** A segment in which a timeline starts has that timeline's name, as in production. */
  Path getFinalSegmentFile(long segmentLsn) {
    long endLsn = Math.min(segmentLsn + format.segmentBytes(), backup.getWalEndLsn());
    return backup
        .getFilesDirectory()
        .resolve(
            "pg_wal", format.formatSegmentName(history.findTimelineAt(endLsn - 1), segmentLsn));
  }

  /**
   * Returns the highest value that production has given each limit since the base backup. Throws
   * unless every record has the server's own checksum, because a recovery would end before an
   * invalid one without an error.
   */
  Map<String, Integer> readChangedLimits() throws IOException {
    Map<String, Integer> limitsByName = new HashMap<>();
    WalRecordReader records = new WalRecordReader(this, format, readStartLsn());
    while (records.getLsn() < backup.getWalEndLsn()) {
      WalRecord record = records.readRecord();
      createsUnloggedFile |= record.isUnloggedFileCreation();
      ParameterChange change = record.findParameterChange().orElse(null);
      if (change == null) {
        continue;
      }
      if (change.isWalMinimal()) {
        throw new UnrecoverableCutException(
            "production ran with wal_level = minimal from %s, so no recovery can reach this cut; restore an earlier one, and run 'crosscut reseed'"
                .formatted(Lsn.formatLsn(records.getLsn())));
      }
      change.limitsByName().forEach((name, value) -> limitsByName.merge(name, value, Math::max));
    }
    return limitsByName;
  }

  /** Requires {@link #readChangedLimits}. */
  boolean createsUnloggedFile() {
    return createsUnloggedFile;
  }

  /** A {@link WalRecordReader} reads within one page, and so within one block. */
  @Override
  public void readWal(long lsn, byte[] destination, int length) throws IOException {
    if (lsn < backup.getWalStartLsn() || lsn + length > backup.getWalEndLsn()) {
      throw new CorruptDataException("the cut lacks the WAL at " + Lsn.formatLsn(lsn));
    }
    if (blockLsn != lsn - lsn % BLOCK_BYTES) {
      blockLsn = lsn - lsn % BLOCK_BYTES;
      long segmentLsn = format.getSegmentStart(lsn);
      Path path = backup.getSegmentFile(segmentLsn);
      try (DiskFile file =
          disk.openForReading(disk.exists(path) ? path : getFinalSegmentFile(segmentLsn))) {
        int blockBytes = (int) Math.min(BLOCK_BYTES, backup.getWalEndLsn() - blockLsn);
        file.read(block.clear().limit(blockBytes), blockLsn - segmentLsn);
      }
    }
    block.get((int) (lsn - blockLsn), destination, 0, length);
  }

  private long readStartLsn() throws IOException {
    Path label = backup.getFilesDirectory().resolve("backup_label");
    Matcher matcher = START_PATTERN.matcher(Files.readString(label, ISO_8859_1));
    if (!matcher.find()) {
      throw new CorruptDataException(label + " names no START WAL LOCATION");
    }
    return Lsn.parseLsn(matcher.group(1));
  }
}
