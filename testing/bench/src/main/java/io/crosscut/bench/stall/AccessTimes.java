package io.crosscut.bench.stall;

import io.crosscut.platform.system.SystemDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/**
 * The time that services spent in their control blocks, which is all their interaction with backup.
 *
 * @param maxElapsedMs the longest access, including preemption and collector pauses
 * @param maxWaitMs the longest access in which the thread itself blocked or spun
 * @param stallCount the waits of more than 5 ms
 */
public record AccessTimes(
    long accessCount, double maxElapsedMs, double maxWaitMs, long stallCount) {
  static final AccessTimes NONE = new AccessTimes(0, 0, 0, 0);

  private static final int FILE_BYTES = 4 * Long.BYTES;

  /** Returns the total of all processes that wrote to {@code directory}. */
  public static AccessTimes readTotal(Path directory) throws IOException {
    AccessTimes total = NONE;
    for (String name : new SystemDisk().listNames(directory)) {
      ByteBuffer content =
          ByteBuffer.wrap(Arrays.copyOf(Files.readAllBytes(directory.resolve(name)), FILE_BYTES));
      total =
          total.addTimes(
              new AccessTimes(
                  content.getLong(), content.getDouble(), content.getDouble(), content.getLong()));
    }
    return total;
  }

  public AccessTimes addTimes(AccessTimes other) {
    return new AccessTimes(
        accessCount + other.accessCount,
        Math.max(maxElapsedMs, other.maxElapsedMs),
        Math.max(maxWaitMs, other.maxWaitMs),
        stallCount + other.stallCount);
  }

  void writeTo(FileChannel file) throws IOException {
    file.write(
        ByteBuffer.allocate(FILE_BYTES)
            .putLong(accessCount)
            .putDouble(maxElapsedMs)
            .putDouble(maxWaitMs)
            .putLong(stallCount)
            .flip(),
        0);
  }
}
