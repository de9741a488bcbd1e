package io.crosscut.platform.system;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class FileLockTest {
  @Test
  void awaitUnlockEndsAtTheTimeoutOrWithTheHolder(@TempDir Path directory) throws Exception {
    SystemDisk disk = new SystemDisk();
    Path file = directory.resolve("lock");
    Process holder = startHolder(file);
    try {
      assertThat(holder.inputReader().readLine()).isEqualTo("locked");

      long startedAtNanos = System.nanoTime();
      disk.awaitUnlock(file, MILLISECONDS.toNanos(100));
      assertThat(System.nanoTime() - startedAtNanos)
          .isGreaterThanOrEqualTo(MILLISECONDS.toNanos(100));
      assertThat(disk.tryLock(file)).isEmpty();

      FutureTask<Closeable> waiter =
          new FutureTask<>(
              () -> {
                disk.awaitUnlock(file, HOURS.toNanos(1));
                return disk.tryLock(file).orElseThrow();
              });
      Thread.ofPlatform().daemon().start(waiter);
      holder.destroyForcibly();
      waiter.get().close();
    } finally {
      holder.destroyForcibly().waitFor();
    }
  }

  @Test
  void testingItsOwnLockDoesNotReleaseIt(@TempDir Path directory) throws Exception {
    SystemDisk disk = new SystemDisk();
    Path file = directory.resolve("lock");
    try (Closeable _ = disk.tryLock(file).orElseThrow()) {
      assertThat(disk.tryLock(file)).isEmpty();
      disk.awaitUnlock(file, MILLISECONDS.toNanos(1));

      Process competitor = startHolder(file);
      try {
        assertThat(competitor.inputReader().readLine()).as("output of the competitor").isNull();
        assertThat(competitor.errorReader().readAllAsString()).contains("NoSuchElementException");
      } finally {
        competitor.destroyForcibly().waitFor();
      }
    }
    disk.tryLock(file).orElseThrow().close();
  }

  private static Process startHolder(Path file) throws IOException {
    return new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-cp",
            System.getProperty("java.class.path"),
            Holder.class.getName(),
            file.toString())
        .start();
  }

  /** Has the lock of the file in its argument until its input ends. */
  static final class Holder {
    private Holder() {}

    public static void main(String[] arguments) throws IOException {
      try (Closeable _ = new SystemDisk().tryLock(Path.of(arguments[0])).orElseThrow()) {
        System.out.println("locked");
        var _ = System.in.read();
      }
    }
  }
}
