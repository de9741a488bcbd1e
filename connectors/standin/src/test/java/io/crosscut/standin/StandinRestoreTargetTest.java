package io.crosscut.standin;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.connector.source.SourceTopology;
import io.crosscut.platform.DiskFile;
import io.crosscut.platform.ForwardingDisk;
import io.crosscut.platform.system.SystemDisk;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
final class StandinRestoreTargetTest {
  private static final SourceTopology SOURCE =
      new SourceTopology("source", "objects", List.of("objects/0"));

  @TempDir Path directory;
  private Runnable beforeRead = () -> {};

  /** A restore has one thread for each source, and each lists all sources. */
  @Test
  void sourceCanBeDeletedWhileAnotherThreadListsIt() throws Exception {
    try (StandinRestoreTarget target =
        new StandinRestoreTarget(new SystemDisk(), directory, true)) {
      target.openSource(SOURCE);
    }
    ForwardingDisk disk =
        new ForwardingDisk(new SystemDisk()) {
          @Override
          public DiskFile openForReading(Path file) throws IOException {
            beforeRead.run();
            return super.openForReading(file);
          }
        };

    try (StandinRestoreTarget target = new StandinRestoreTarget(disk, directory, true)) {
      FutureTask<Boolean> deletion =
          new FutureTask<>(
              () -> {
                target.deleteSource(SOURCE.name());
                return true;
              });
      beforeRead = () -> runUntilBlocked(deletion);

      assertThat(target.listSourceNames()).containsExactly(SOURCE.name());

      assertThat(deletion.get()).isTrue();
      assertThat(target.listSourceNames()).isEmpty();
    }
  }

  /** Returns once {@code task} has ended in a new thread, or waits for a lock of the caller. */
  private static void runUntilBlocked(Runnable task) {
    Thread thread = Thread.ofPlatform().start(task);
    ThreadInfo info;
    do {
      Thread.onSpinWait();
      info = ManagementFactory.getThreadMXBean().getThreadInfo(thread.threadId());
    } while (thread.isAlive()
        && (info == null || info.getLockOwnerId() != Thread.currentThread().threadId()));
  }
}
