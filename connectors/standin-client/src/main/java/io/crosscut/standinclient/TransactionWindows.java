package io.crosscut.standinclient;

import io.crosscut.standinclient.StandinException.Code;
import io.crosscut.standinclient.wire.Limits;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Limits a client's running transfers, so that the later steps of one do not queue behind the first
 * steps of a whole burst. Each set of servers has its own window, so an outage delays only its own
 * transfers. Thread-safe.
 */
final class TransactionWindows {
  private record Transaction(
      long byteCount,
      Supplier<CompletableFuture<WriteResult>> starter,
      CompletableFuture<WriteResult> result) {}

  private static final class Window {
    final Set<ServerSession> servers;
    final Deque<Transaction> queue = new ArrayDeque<>();
    long queuedBytes;
    int runningCount;
    long runningBytes;

    /** Prevents a recursion through transfers that fail at once. */
    boolean isStarting;

    Window(Set<ServerSession> servers) {
      this.servers = servers;
    }
  }

  private static final int MAX_RUNNING_COUNT = 8192;
  private static final int MAX_RUNNING_BYTES = 32 << 20;

  private final Map<Set<ServerSession>, Window> windows = new HashMap<>();

  /** Calls {@code starter} once the window of {@code servers} has room, and returns its result. */
  CompletableFuture<WriteResult> submitTransaction(
      Set<ServerSession> servers,
      long byteCount,
      Supplier<CompletableFuture<WriteResult>> starter) {
    Transaction transaction = new Transaction(byteCount, starter, new CompletableFuture<>());
    Window window;
    synchronized (this) {
      window = windows.computeIfAbsent(servers, Window::new);
      int count = window.queue.size() + window.runningCount;
      long totalBytes = window.queuedBytes + window.runningBytes;
      if (count >= Limits.MAX_PENDING_REQUESTS || totalBytes >= Limits.MAX_PENDING_BYTES) {
        return CompletableFuture.failedFuture(
            new StandinException(
                Code.OVERLOADED,
                count
                    + " transfers of "
                    + totalBytes
                    + " bytes on the same servers are unfinished; wait for results before starting"
                    + " more"));
      }
      window.queue.add(transaction);
      window.queuedBytes += byteCount;
    }
    startTransactions(window);
    return transaction.result();
  }

  private void startTransactions(Window window) {
    synchronized (this) {
      if (window.isStarting) {
        return;
      }
      window.isStarting = true;
    }
    for (Transaction next; (next = takeStartable(window)) != null; ) {
      Transaction transaction = next;
      // Composed, so that an exception of the starter also fails only its own transfer.
      CompletableFuture<?> unused =
          CompletableFuture.allOf()
              .thenCompose(started -> transaction.starter().get())
              .whenComplete(
                  (result, failure) -> finishTransaction(window, transaction, result, failure));
    }
  }

  private synchronized @Nullable Transaction takeStartable(Window window) {
    if (window.queue.isEmpty()
        || window.runningCount >= MAX_RUNNING_COUNT
        || window.runningBytes >= MAX_RUNNING_BYTES) {
      window.isStarting = false;
      if (window.runningCount == 0) {
        windows.remove(window.servers, window);
      }
      return null;
    }
    Transaction transaction = window.queue.remove();
    window.queuedBytes -= transaction.byteCount();
    window.runningCount++;
    window.runningBytes += transaction.byteCount();
    return transaction;
  }

  private void finishTransaction(
      Window window, Transaction transaction, WriteResult result, @Nullable Throwable failure) {
    List<Transaction> finished = new ArrayList<>(List.of(transaction));
    synchronized (this) {
      window.runningCount--;
      window.runningBytes -= transaction.byteCount();
      // Each window of queued transfers would otherwise wait for an outage timeout of its own.
      if (failure != null
          && failure.getCause() instanceof StandinException cause
          && cause.getCode() == Code.UNAVAILABLE) {
        finished.addAll(window.queue);
        window.queue.clear();
        window.queuedBytes = 0;
      }
    }
    if (failure == null) {
      transaction.result().complete(result);
    } else {
      finished.forEach(failed -> failed.result().completeExceptionally(failure));
    }
    startTransactions(window);
  }
}
