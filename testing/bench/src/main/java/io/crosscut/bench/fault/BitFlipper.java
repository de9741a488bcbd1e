package io.crosscut.bench.fault;

import static java.util.Objects.requireNonNull;

import io.crosscut.bench.local.Directories;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/** Damages the files of a node, which may be running. */
final class BitFlipper {
  private BitFlipper() {}

  /**
   * Flips {@code bitCount} distinct bits, drawn uniformly from all files under {@code directory}.
   * Returns how many it flipped, which is fewer if the node removes data meanwhile.
   */
  static int flipBits(Path directory, int bitCount, RandomGenerator random) throws IOException {
    NavigableMap<Long, Path> filesByFirstBit = new TreeMap<>();
    long storedBitCount = 0;
    for (Map.Entry<Path, Long> file : Directories.readFileSizes(directory).entrySet()) {
      filesByFirstBit.put(storedBitCount, file.getKey());
      storedBitCount += file.getValue() * Byte.SIZE;
    }
    if (storedBitCount == 0) {
      return 0;
    }
    int flippedCount = 0;
    for (long bit :
        random
            .longs(0, storedBitCount)
            .distinct()
            .limit(Math.min(bitCount, storedBitCount))
            .toArray()) {
      Map.Entry<Long, Path> file = requireNonNull(filesByFirstBit.floorEntry(bit));
      flippedCount += flipBit(file.getValue(), bit - file.getKey()) ? 1 : 0;
    }
    return flippedCount;
  }

  private static boolean flipBit(Path file, long bitIndex) throws IOException {
    try (FileChannel channel =
        FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      ByteBuffer value = ByteBuffer.allocate(1);
      if (channel.read(value, bitIndex / Byte.SIZE) != 1) {
        return false;
      }
      value.put(0, (byte) (value.get(0) ^ (1 << (bitIndex % Byte.SIZE))));
      return channel.write(value.clear(), bitIndex / Byte.SIZE) == 1;
    } catch (NoSuchFileException deleted) {
      return false;
    }
  }
}
