package io.crosscut.coordinator;

import io.crosscut.platform.codec.BinaryCodec;
import io.crosscut.protocol.message.EpochRecord;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/**
 * The most recent epoch records. Older records are kept in compressed blocks, so that a snapshot
 * only copies about one megabyte.
 *
 * @param recentRecords the records after the last block; empty only before the first epoch
 */
record EpochHistory(List<Block> blocks, List<EpochRecord> recentRecords) {
  static final EpochHistory EMPTY = new EpochHistory(List.of(), List.of());
  static final int RECORDS_PER_BLOCK = 128;

  /** With 100 ms epochs, slightly more than one hour. */
  static final int MAX_BLOCKS = 288;

  private record EpochRecords(List<EpochRecord> records) {}

  /** The deflated {@link EpochRecords} up to {@code lastEpoch}. */
  record Block(long lastEpoch, byte[] content) {
    static Block compressRecords(List<EpochRecord> records) throws IOException {
      ByteArrayOutputStream content = new ByteArrayOutputStream();
      try (OutputStream output = new DeflaterOutputStream(content)) {
        output.write(BinaryCodec.encode(new EpochRecords(records), EpochRecords.class));
      }
      return new Block(records.getLast().epoch(), content.toByteArray());
    }

    List<EpochRecord> decompressRecords() {
      try (InputStream input = new InflaterInputStream(new ByteArrayInputStream(content))) {
        return BinaryCodec.decode(input.readAllBytes(), EpochRecords.class).records();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  /** Returns the open epoch, or 0 before the first. */
  long getLastEpoch() {
    return recentRecords.isEmpty() ? 0 : recentRecords.getLast().epoch();
  }

  /** Returns the {@link EpochRecord#extraIntervalCount} of the open epoch. */
  long getExtraIntervalCount() {
    return recentRecords.isEmpty() ? 0 : recentRecords.getLast().extraIntervalCount();
  }

  EpochHistory appendRecord(EpochRecord record) throws IOException {
    if (recentRecords.size() < RECORDS_PER_BLOCK) {
      return new EpochHistory(
          blocks, Stream.concat(recentRecords.stream(), Stream.of(record)).toList());
    }
    Stream<Block> retained = blocks.stream().skip(blocks.size() < MAX_BLOCKS ? 0 : 1);
    return new EpochHistory(
        Stream.concat(retained, Stream.of(Block.compressRecords(recentRecords))).toList(),
        List.of(record));
  }

  /** Returns up to one block of the oldest retained records from {@code firstEpoch} on. */
  List<EpochRecord> listRecords(long firstEpoch) {
    List<EpochRecord> records =
        blocks.stream()
            .filter(block -> block.lastEpoch >= firstEpoch)
            .findFirst()
            .map(Block::decompressRecords)
            .orElse(recentRecords);
    return records.stream().dropWhile(record -> record.epoch() < firstEpoch).toList();
  }
}
