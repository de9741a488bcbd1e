package io.crosscut.standby.compaction;

import io.crosscut.connector.source.BlobReference;
import io.crosscut.connector.source.MutationWriter;
import io.crosscut.protocol.frame.Frames;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Generates mutations of every kind on few keys, so that they overwrite each other. */
final class RandomMutations {
  private final Map<Integer, Long> nextOffsets = new HashMap<>();
  private final Map<Integer, Long> startOffsets = new HashMap<>();
  private final RandomGenerator random;

  RandomMutations(RandomGenerator random) {
    this.random = random;
  }

  void writeMutation(int streamIndex, MutationWriter writer) {
    ByteBuffer key = ByteBuffer.allocate(random.nextInt(4));
    IntStream.range(0, key.capacity())
        .forEach(index -> key.put(index, (byte) (random.nextInt(6) * 51)));
    ByteBuffer value = ByteBuffer.allocate(Long.BYTES).putLong(0, random.nextLong());
    switch (random.nextInt(20)) {
      case 0, 1, 2 -> writer.delete(key);
      case 3 ->
          writer.putBlob(
              key,
              new BlobReference(
                  new UUID(random.nextLong(), 0),
                  random.nextInt(3) * (Frames.TARGET_BYTES - 1L),
                  new byte[BlobReference.SHA256_BYTES]));
      case 4 ->
          writer.trim(
              startOffsets.merge(
                  streamIndex,
                  random.nextLong(nextOffsets.getOrDefault(streamIndex, 0L) + 1),
                  Math::max));
      case 5, 6, 7, 8, 9, 10 ->
          writer.append(nextOffsets.merge(streamIndex, 1L, Long::sum) - 1, key, value);
      default -> writer.put(key, value);
    }
  }
}
