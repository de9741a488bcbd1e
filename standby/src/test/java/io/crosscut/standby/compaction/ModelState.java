package io.crosscut.standby.compaction;

import io.crosscut.core.codec.ByteWriter;
import io.crosscut.core.frame.Frames;
import io.crosscut.core.source.BlobReference;
import io.crosscut.core.source.MutationWriter;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.random.RandomGenerator;

/** The logical state of a source, kept in maps. */
final class ModelState {
  private static final HexFormat HEX = HexFormat.of();

  /** The encoded mutation for each key, trim and entry, in the order of a base. */
  private final NavigableMap<String, String> mutations = new TreeMap<>();

  private final Map<Integer, Long> nextOffsets = new HashMap<>();
  private final Map<Integer, Long> startOffsets = new HashMap<>();
  private final RandomGenerator random;

  ModelState(RandomGenerator random) {
    this.random = random;
  }

  static String formatRecord(int streamIndex, byte[] bytes, int offset, int length) {
    return streamIndex + ":" + HEX.formatHex(bytes, offset, offset + length);
  }

  List<String> listRecords() {
    return List.copyOf(mutations.values());
  }

  /** Applies a random mutation to a stream, and appends it to {@code record}. */
  void addRandomMutation(int streamIndex, ByteWriter record) {
    ByteWriter mutation = new ByteWriter();
    MutationWriter writer = new MutationWriter(mutation);
    byte[] key = new byte[random.nextInt(4)];
    for (int index = 0; index < key.length; index++) {
      key[index] = (byte) (random.nextInt(6) * 51);
    }
    ByteBuffer value = ByteBuffer.allocate(Long.BYTES).putLong(0, random.nextLong());
    String name = streamIndex + " 0 " + HEX.formatHex(key);
    boolean live = true;
    long nextOffset = nextOffsets.getOrDefault(streamIndex, 0L);
    switch (random.nextInt(20)) {
      case 0, 1, 2 -> {
        writer.delete(ByteBuffer.wrap(key));
        live = false;
      }
      case 3 ->
          writer.putBlob(
              ByteBuffer.wrap(key),
              new BlobReference(
                  new UUID(random.nextLong(), 0),
                  random.nextInt(3) * (Frames.TARGET_BYTES - 1L),
                  new byte[BlobReference.SHA256_BYTES]));
      case 4 -> {
        long startOffset =
            startOffsets.merge(streamIndex, random.nextLong(nextOffset + 1), Math::max);
        writer.trim(startOffset);
        mutations
            .subMap(formatEntryName(streamIndex, 0), formatEntryName(streamIndex, startOffset))
            .clear();
        name = streamIndex + " 1";
        live = startOffset > 0;
      }
      case 5, 6, 7, 8, 9, 10 -> {
        writer.append(nextOffset, ByteBuffer.wrap(key), value);
        nextOffsets.put(streamIndex, nextOffset + 1);
        name = formatEntryName(streamIndex, nextOffset);
      }
      default -> writer.put(ByteBuffer.wrap(key), value);
    }
    if (live) {
      mutations.put(name, formatRecord(streamIndex, mutation.getArray(), 0, mutation.getSize()));
    } else {
      mutations.remove(name);
    }
    record.writeBytes(mutation.asByteBuffer());
  }

  private static String formatEntryName(int streamIndex, long offset) {
    return streamIndex + " 2 " + HEX.toHexDigits(offset);
  }
}
