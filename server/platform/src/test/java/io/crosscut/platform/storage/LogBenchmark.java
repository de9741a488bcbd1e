package io.crosscut.platform.storage;

import io.crosscut.platform.Disk;
import io.crosscut.platform.system.SystemDisk;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/**
 * Measures {@link RecordLog} on a real disk. The argument is a directory. See
 * journal/standby-write-path.md.
 */
final class LogBenchmark {
  private LogBenchmark() {}

  public static void main(String[] arguments) throws IOException {
    Path directory = Files.createTempDirectory(Path.of(arguments[0]), "log");
    for (int round = 0; round < 3; round++) {
      measureLog(directory, "buffered", _ -> {}, 256 << 10, 4, 600);
      measureLog(directory, "direct", RecordLog::bypassCache, 256 << 10, 4, 600);
      measureLog(directory, "buffered", _ -> {}, 600, 1, 300);
      measureLog(directory, "preallocated", RecordLog::preallocate, 600, 1, 300);
      measureLog(directory, "direct", RecordLog::bypassCache, 600, 1, 300);
    }
  }

  private static void measureLog(
      Path directory,
      String mode,
      Consumer<RecordLog> configuration,
      int entryBytes,
      int entriesPerSync,
      int syncCount)
      throws IOException {
    Disk disk = new SystemDisk();
    byte[] entry = new byte[entryBytes];
    new SplittableRandom(1).nextBytes(entry);
    long[] batchNanos = new long[syncCount];
    long startCpuNanos = getCpuNanos();
    try (RecordLog log = new RecordLog(disk, directory, 512 << 20, 0, _ -> {})) {
      configuration.accept(log);
      for (int batch = 0; batch < syncCount; batch++) {
        long startNanos = System.nanoTime();
        for (int index = 0; index < entriesPerSync; index++) {
          log.append(entry);
        }
        log.sync();
        batchNanos[batch] = System.nanoTime() - startNanos;
      }
    }
    double byteCount = (double) entryBytes * entriesPerSync * syncCount;
    Arrays.sort(batchNanos);
    System.out.printf(
        "%-12s %7d bytes a sync: %7.1f MB/s, %6.2f CPU s/GB, p50 %.2f ms, p99 %.2f ms%n",
        mode,
        entryBytes * entriesPerSync,
        1e3 * byteCount / Arrays.stream(batchNanos).sum(),
        (getCpuNanos() - startCpuNanos) / byteCount,
        batchNanos[syncCount / 2] / 1e6,
        batchNanos[syncCount * 99 / 100] / 1e6);
    disk.deleteRecursively(directory);
  }

  private static long getCpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
