package io.crosscut.postgres.wal;

import io.crosscut.connector.source.SourceDamagedException;
import io.crosscut.externalclient.DependencyToken;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.zip.CRC32C;

/** Splits WAL into records, and verifies their checksums (rule 17), in bounded memory. */
public final class WalRecordReader {
  /** Of a longer record, only this much is kept. Any token fits. */
  private static final int MAX_KEPT_BYTES = DependencyToken.MAX_ENCODED_BYTES + 1024;

  private static final int PAGE_HEADER_BYTES = 24;
  private static final int SEGMENT_HEADER_BYTES = 40;
  private static final int ALIGNMENT_BYTES = 8;
  private static final int PAGE_CONTINUES_RECORD = 0x0001;
  private static final int PAGE_REPLACES_CONTINUATION = 0x0008;

  private final WalInput input;
  private final WalFormat format;
  private final byte[] fragment;
  private final ByteBuffer fragmentView;
  private final CRC32C checksum = new CRC32C();
  private byte[] keptBytes = new byte[1024];
  private long lsn;

  /** {@code startLsn} is the start or the end of a record. */
  public WalRecordReader(WalInput input, WalFormat format, long startLsn) {
    this.input = input;
    this.format = format;
    fragment = new byte[format.pageBytes()];
    fragmentView = ByteBuffer.wrap(fragment).order(ByteOrder.LITTLE_ENDIAN);
    lsn = startLsn;
  }

  /**
   * Skips to the first record that starts on this or a later page, but at most to {@code limitLsn}.
   * Requires a position at the start of a page.
   */
  void skipContinuation(long limitLsn) throws IOException {
    for (; lsn < limitLsn; lsn += format.pageBytes()) {
      input.readWal(lsn, fragment, PAGE_HEADER_BYTES);
      if ((fragmentView.getShort(2) & PAGE_CONTINUES_RECORD) == 0) {
        return;
      }
      long remainingBytes = Integer.toUnsignedLong(fragmentView.getInt(16));
      long recordOffset =
          (lsn % format.segmentBytes() == 0 ? SEGMENT_HEADER_BYTES : PAGE_HEADER_BYTES)
              + Math.ceilDiv(remainingBytes, ALIGNMENT_BYTES) * ALIGNMENT_BYTES;
      if (recordOffset < format.pageBytes()) {
        lsn += recordOffset;
        return;
      }
    }
    lsn = limitLsn;
  }

  /** Returns the end of the last record, including its padding. */
  public long getLsn() {
    return lsn;
  }

  /** Reads the next record, which must exist. The result is valid until the next call. */
  public WalRecord readRecord() throws IOException {
    long startLsn = lsn;
    int recordBytes = 0;
    int readBytes = 0;
    do {
      if (lsn % format.pageBytes() == 0 && !skipPageHeader(readBytes > 0)) {
        readBytes = 0;
      }
      if (readBytes == 0) {
        // Records are aligned, so the length field is never split between pages.
        input.readWal(lsn, fragment, Integer.BYTES);
        recordBytes = fragmentView.getInt(0);
        requireIntact(recordBytes >= WalRecord.HEADER_BYTES, lsn, "has an invalid record length");
        checksum.reset();
      }
      int length =
          (int) Math.min(recordBytes - readBytes, format.pageBytes() - lsn % format.pageBytes());
      input.readWal(lsn, fragment, length);
      acceptFragment(readBytes, length);
      readBytes += length;
      lsn += length;
    } while (readBytes < recordBytes);

    ByteBuffer bytes =
        ByteBuffer.wrap(keptBytes, 0, Math.min(recordBytes, MAX_KEPT_BYTES))
            .order(ByteOrder.LITTLE_ENDIAN);
    // The checksum covers the header last.
    checksum.update(keptBytes, 0, WalRecord.CHECKSUM_OFFSET);
    requireIntact(
        (int) checksum.getValue() == bytes.getInt(WalRecord.CHECKSUM_OFFSET),
        startLsn,
        "has a record that fails its checksum");
    WalRecord record = new WalRecord(bytes, format);
    int unitBytes = record.isSegmentSwitch() ? format.segmentBytes() : ALIGNMENT_BYTES;
    lsn = Math.ceilDiv(lsn, unitBytes) * unitBytes;
    return record;
  }

  /**
   * Returns whether the page continues a record. After a crash that has lost the rest of a record,
   * the server keeps its start, and marks the next page as replacing the continuation.
   */
  private boolean skipPageHeader(boolean isWithinRecord) throws IOException {
    input.readWal(lsn, fragment, PAGE_HEADER_BYTES);
    int flags = fragmentView.getShort(2);
    boolean continuesRecord = (flags & PAGE_CONTINUES_RECORD) != 0;
    requireIntact(
        fragmentView.getLong(8) == lsn
            && (continuesRecord == isWithinRecord || (flags & PAGE_REPLACES_CONTINUATION) != 0),
        lsn,
        "has an invalid page header");
    lsn += lsn % format.segmentBytes() == 0 ? SEGMENT_HEADER_BYTES : PAGE_HEADER_BYTES;
    return continuesRecord;
  }

  private void acceptFragment(int recordOffset, int length) {
    int headerBytes = Math.clamp(WalRecord.HEADER_BYTES - (long) recordOffset, 0, length);
    checksum.update(fragment, headerBytes, length - headerBytes);
    int keptLength = Math.min(length, MAX_KEPT_BYTES - recordOffset);
    if (keptLength > 0) {
      if (recordOffset + keptLength > keptBytes.length) {
        keptBytes = Arrays.copyOf(keptBytes, 2 * (recordOffset + keptLength));
      }
      System.arraycopy(fragment, 0, keptBytes, recordOffset, keptLength);
    }
  }

  private static void requireIntact(boolean condition, long lsn, String problem)
      throws SourceDamagedException {
    if (!condition) {
      throw new SourceDamagedException("the WAL at " + Lsn.formatLsn(lsn) + " " + problem);
    }
  }
}
