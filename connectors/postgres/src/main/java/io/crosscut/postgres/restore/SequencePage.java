package io.crosscut.postgres.restore;

import io.crosscut.postgres.wal.UnloggedSequence;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** The only page of a sequence's file, which has one frozen row. */
final class SequencePage {
  private static final int HEADER_BYTES = 24;
  private static final int CHECKSUM_OFFSET = 8;
  private static final int LAYOUT_VERSION = 4;
  private static final int NORMAL_ITEM_FLAG = 1 << 15;
  static final int SPECIAL_BYTES = 8;
  static final int SEQUENCE_MAGIC = 0x1717;

  private static final int ROW_HEADER_BYTES = 24;
  private static final int ROW_BYTES = ROW_HEADER_BYTES + 2 * Long.BYTES + 1;
  private static final int ALIGNED_ROW_BYTES = 48;
  private static final int COLUMN_COUNT = 3;
  private static final int FROZEN_TRANSACTION_ID = 2;

  /** The row is frozen, and has no deleting transaction. */
  private static final int ROW_FLAGS = 0x0B00;

  private static final int CHECKSUM_PRIME = 16_777_619;

  /** The page format defines these initial values of its 32 interleaved hashes. */
  private static final int[] CHECKSUM_SEEDS = {
    0x5B1F36E9, 0xB8525960, 0x02AB50AA, 0x1DE66D2A, 0x79FF467A, 0x9BB9F8A3, 0x217E7CD2, 0x83E13D2C,
    0xF8D4474F, 0xE39EB970, 0x42C6AE16, 0x993216FA, 0x7B093B5D, 0x98DAFF3C, 0xF718902A, 0x0B1C9CDB,
    0xE58F764B, 0x187636BC, 0x5D7B3BB1, 0xE73DE7DE, 0x92BEC979, 0xCCA6C0B2, 0x304A0979, 0x85AA43D4,
    0x783125BB, 0x6CA8EAA2, 0xE407EAC6, 0x4B5CFC3E, 0x9FBF8C76, 0x15CA20BE, 0xF2CA9FD3, 0x959BD756
  };

  private SequencePage() {}

  static ByteBuffer encodePage(UnloggedSequence sequence) {
    int specialOffset = sequence.pageBytes() - SPECIAL_BYTES;
    int rowOffset = specialOffset - ALIGNED_ROW_BYTES;
    ByteBuffer page = ByteBuffer.allocate(sequence.pageBytes()).order(ByteOrder.LITTLE_ENDIAN);
    // The LSN, the checksum and the flags precede the bounds of the free space.
    page.position(12)
        .putShort((short) (HEADER_BYTES + Integer.BYTES))
        .putShort((short) rowOffset)
        .putShort((short) specialOffset)
        .putShort((short) (sequence.pageBytes() | LAYOUT_VERSION));
    page.putInt(HEADER_BYTES, rowOffset | NORMAL_ITEM_FLAG | ROW_BYTES << 17);
    page.putInt(rowOffset, FROZEN_TRANSACTION_ID);
    // The row's address ends with its item number.
    page.position(rowOffset + 16)
        .putShort((short) 1)
        .putShort((short) COLUMN_COUNT)
        .putShort((short) ROW_FLAGS)
        .put((byte) ROW_HEADER_BYTES);
    page.position(rowOffset + ROW_HEADER_BYTES)
        .putLong(sequence.lastValue())
        .putLong(0)
        .put((byte) (sequence.isCalled() ? 1 : 0));
    page.putInt(specialOffset, SEQUENCE_MAGIC);
    return page.putShort(CHECKSUM_OFFSET, computeChecksum(page)).clear();
  }

  /** Returns the checksum of block 0. A server without {@code data_checksums} ignores it. */
  private static short computeChecksum(ByteBuffer page) {
    int strideBytes = CHECKSUM_SEEDS.length * Integer.BYTES;
    int checksum = 0;
    for (int index = 0; index < CHECKSUM_SEEDS.length; index++) {
      int hash = CHECKSUM_SEEDS[index];
      // Two words of zeros follow the page in each hash.
      for (int offset = index * Integer.BYTES;
          offset < page.capacity() + 2 * strideBytes;
          offset += strideBytes) {
        int mixed = hash ^ (offset < page.capacity() ? page.getInt(offset) : 0);
        hash = (mixed * CHECKSUM_PRIME) ^ (mixed >>> 17);
      }
      checksum ^= hash;
    }
    return (short) (Integer.remainderUnsigned(checksum, 0xFFFF) + 1);
  }
}
