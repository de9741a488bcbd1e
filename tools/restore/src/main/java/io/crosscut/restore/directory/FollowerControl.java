package io.crosscut.restore.directory;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;

/** The files through which a promotion stops the follower of a directory. */
public final class FollowerControl {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  /** A follower that has not stopped by then is killed, which costs only its unsynced work. */
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(1);

  private final Path lockFile;
  private final Path pidFile;
  private final Path stopFile;

  public FollowerControl(Path directory) {
    lockFile = directory.resolve(RestoreDirectory.LOCK_FILE);
    pidFile = directory.resolve("follow.pid");
    stopFile = directory.resolve("follow.stop");
  }

  /** Locks the warm copy in {@code directory}, and declares this process to be its follower. */
  public void lockForFollower(RestoreDirectory directory) throws IOException {
    directory.requireLock();
    if (directory.readAppliedCut().isPresent()) {
      throw directory.createRefusal("was promoted; follow into a new directory");
    }
    Files.writeString(pidFile, ProcessHandle.current().pid() + "\n");
    // A promotion that is still waiting creates the file again.
    Files.deleteIfExists(stopFile);
    directory.initializeState(null);
  }

  public boolean isStopRequested() {
    return Files.exists(stopFile);
  }

  /** Waits for the lock of {@code directory}, and stops a follower that has it. */
  void lockForPromotion(RestoreDirectory directory) throws IOException {
    long startNanos = System.nanoTime();
    while (!directory.tryLock()) {
      Files.write(stopFile, new byte[0]);
      if (System.nanoTime() - startNanos > STOP_TIMEOUT.toNanos()) {
        findFollower().ifPresent(ProcessHandle::destroyForcibly);
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
    Files.deleteIfExists(stopFile);
    Files.deleteIfExists(pidFile);
  }

  /**
   * A process id can be stale or from another namespace, so the process must have the lock open.
   */
  private Optional<ProcessHandle> findFollower() {
    try {
      long pid = Long.parseLong(Files.readString(pidFile).strip());
      try (DirectoryStream<Path> descriptors =
          Files.newDirectoryStream(Path.of("/proc", Long.toString(pid), "fd"))) {
        for (Path descriptor : descriptors) {
          if (Files.isSameFile(descriptor, lockFile)) {
            return ProcessHandle.of(pid);
          }
        }
      }
    } catch (IOException | NumberFormatException _) {
      // The process has ended or has not registered yet. The caller tries again.
    }
    return Optional.empty();
  }
}
