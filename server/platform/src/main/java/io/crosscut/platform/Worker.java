package io.crosscut.platform;

import java.io.IOException;
import java.util.function.Consumer;

/** Runs blocking tasks one at a time, in submission order, off the event loop. */
public interface Worker {
  /** A blocking computation. */
  @FunctionalInterface
  interface Task<T> {
    T run() throws IOException;
  }

  /**
   * Runs {@code task}, then passes its result to {@code callback} on the event loop. An exception
   * that escapes the task stops the node: after a failed write or fsync, only recovery can
   * establish what the disk contains.
   */
  <T> void submit(Task<T> task, Consumer<T> callback);
}
