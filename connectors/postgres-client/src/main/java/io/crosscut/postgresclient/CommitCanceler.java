package io.crosscut.postgresclient;

import java.sql.SQLException;
import java.time.Duration;
import java.util.TimerTask;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.BaseConnection;

/**
 * Applies the query timeout and {@code cancel} of one autocommit execution to the wrapper's COMMIT,
 * which runs the deferred checks after the driver has stopped its own timer.
 */
final class CommitCanceler {
  /** The server ignores a cancel request that overtakes the COMMIT. */
  private static final long REPEAT_INTERVAL_MS = 100;

  private @Nullable Long deadlineNanos;
  private @Nullable BaseConnection committingConnection;
  private @Nullable TimerTask task;

  /** Starts {@code timeout} now; zero means none. */
  CommitCanceler(Duration timeout) {
    deadlineNanos = timeout.isZero() ? null : System.nanoTime() + timeout.toNanos();
  }

  /** Any thread may call it. */
  synchronized void requestCancellation() {
    deadlineNanos = System.nanoTime();
    scheduleCancellation(0);
  }

  /** Sends no cancel request after it has returned. */
  <T> T runCommit(BaseConnection connection, Supplier<T> commit) {
    synchronized (this) {
      committingConnection = connection;
      if (deadlineNanos != null) {
        scheduleCancellation(Duration.ofNanos(deadlineNanos - System.nanoTime()).toMillis());
      }
    }
    try {
      return commit.get();
    } finally {
      synchronized (this) {
        committingConnection = null;
        if (task != null) {
          task.cancel();
          connection.purgeTimerTasks();
        }
      }
    }
  }

  private void scheduleCancellation(long delayMs) {
    if (committingConnection == null) {
      return;
    }
    if (task != null) {
      task.cancel();
    }
    task =
        new TimerTask() {
          @Override
          public void run() {
            cancelCommit();
          }
        };
    committingConnection.addTimerTask(task, Math.max(0, delayMs));
  }

  private synchronized void cancelCommit() {
    if (committingConnection == null) {
      return;
    }
    try {
      committingConnection.cancelQuery();
      scheduleCancellation(REPEAT_INTERVAL_MS);
    } catch (SQLException e) {
      // The connection is closed, which ends the COMMIT too.
    }
  }
}
