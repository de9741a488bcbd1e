package io.crosscut.audit.drill;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.admin.process.Launcher;
import io.crosscut.admin.process.NodeSupervisor;
import io.crosscut.platform.UsageException;
import io.crosscut.platform.system.SystemDisk;
import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.jspecify.annotations.Nullable;

/**
 * The new directory and the processes of one drill. Closing it removes both, and nothing else.
 * SIGINT, SIGTERM and a nearly full disk interrupt the creating thread, which must then close it:
 * another thread cannot delete a directory that a restore is still writing.
 */
final class ScratchSpace implements Closeable {
  /** The disk may be shared with a standby or a warm copy, which a drill must not stop. */
  private static final long MIN_FREE_BYTES = 1_000_000_000;

  private static final long DISK_CHECK_INTERVAL_MS = 100;
  private static final Duration CLEANUP_TIMEOUT = Duration.ofMinutes(10);

  private final Path directory;
  private final Thread owner = Thread.currentThread();
  private final Thread shutdownHook = new Thread(this::awaitCleanup, "drill-cleanup");
  private final CompletableFuture<Boolean> cleanup = new CompletableFuture<>();
  private final Launcher launcher = new Launcher(Launcher.Lifetime.ATTACHED);
  private final ScheduledExecutorService diskWatcher =
      Executors.newSingleThreadScheduledExecutor(Thread.ofPlatform().daemon().factory());
  private @Nullable NodeSupervisor cluster;
  private @Nullable String abortCause;
  private boolean isClosing;

  ScratchSpace(Path parent) throws IOException {
    if (!Files.isDirectory(parent) || !Files.isWritable(parent)) {
      throw new UsageException(
          "--scratch "
              + parent
              + " is not a writable directory; name one with space for the whole cut");
    }
    // Registered first, so that no signal can leave the directory behind.
    Runtime.getRuntime().addShutdownHook(shutdownHook);
    try {
      directory = Files.createTempDirectory(parent.toRealPath(), "crosscut-drill-");
    } catch (IOException e) {
      cleanup.complete(true);
      throw e;
    }
    var _ =
        diskWatcher.scheduleWithFixedDelay(
            this::checkFreeSpace, 0, DISK_CHECK_INTERVAL_MS, MILLISECONDS);
  }

  Path getDirectory() {
    return directory;
  }

  /** Returns the copy's services. Its control directory must be known to be its own. */
  NodeSupervisor openCluster() throws IOException {
    cluster = new NodeSupervisor(directory, launcher);
    return cluster;
  }

  /** Throws if the drill was aborted, which is no failure of the backup. */
  synchronized void requireNotAborted() throws InterruptedIOException {
    if (abortCause != null) {
      throw new InterruptedIOException("the drill was aborted, because " + abortCause);
    }
  }

  private void checkFreeSpace() {
    if (directory.toFile().getUsableSpace() < MIN_FREE_BYTES) {
      abortDrill(
          "less than "
              + MIN_FREE_BYTES
              + " bytes are free in "
              + directory.getParent()
              + "; choose another --scratch");
    }
  }

  private void awaitCleanup() {
    abortDrill("the process received a signal");
    cleanup.completeOnTimeout(false, CLEANUP_TIMEOUT.toSeconds(), SECONDS).join();
  }

  private synchronized void abortDrill(String cause) {
    if (abortCause == null && !isClosing) {
      abortCause = cause;
      owner.interrupt();
    }
  }

  @Override
  public void close() throws IOException {
    synchronized (this) {
      isClosing = true;
      // A pending interrupt would fail the file operations below.
      Thread.interrupted();
    }
    try (Closeable _ = () -> new SystemDisk().deleteRecursively(directory)) {
      diskWatcher.close();
      launcher.close();
      if (cluster != null) {
        cluster.deleteControlBlocks();
      }
    } finally {
      cleanup.complete(true);
    }
  }
}
