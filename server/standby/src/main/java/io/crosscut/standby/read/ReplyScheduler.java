package io.crosscut.standby.read;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.crosscut.platform.Connection;
import io.crosscut.platform.EventLoop;
import io.crosscut.platform.Message;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Starts a read only when there is memory for its reply, so that a slow requester leaves requests
 * waiting instead of replies. A reply counts from the start of its read until it has left the send
 * queue. Connections take turns.
 */
final class ReplyScheduler {
  /** Starts a read, which passes exactly one message to {@code replySender}. */
  @FunctionalInterface
  interface Read {
    void start(Consumer<Message> replySender);
  }

  private static final long MAX_CONNECTION_BYTES = 12 << 20;
  private static final long MAX_SHARED_BYTES = 32 << 20;

  /**
   * When the shared limit is reached, each connection may still have one reply, so that slow
   * requesters do not starve the others.
   */
  private static final long MAX_TOTAL_BYTES = 96 << 20;

  /**
   * A connection with at most this many queued bytes, such as heartbeats and reports, counts as
   * having no reply.
   */
  private static final long MAX_IDLE_BYTES = 64 << 10;

  private static final int MAX_WAITING_READS = 4096;
  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(2);

  private record WaitingRead(long replyBytes, Read read) {}

  private static final class Requester {
    final Connection connection;
    final Deque<WaitingRead> reads = new ArrayDeque<>();
    long reservedBytes;

    Requester(Connection connection) {
      this.connection = connection;
    }

    long getPendingBytes() {
      return reservedBytes + connection.getQueuedBytes();
    }
  }

  private final EventLoop loop;

  /** The requester whose last read started longest ago comes first. */
  private final Map<Connection, Requester> requesters = new LinkedHashMap<>();

  private boolean retryScheduled;

  ReplyScheduler(EventLoop loop) {
    this.loop = loop;
  }

  /** Queues {@code read}, whose reply has about {@code replyBytes} at most. */
  void submitRead(Connection connection, long replyBytes, Read read) {
    Requester requester = requesters.computeIfAbsent(connection, Requester::new);
    if (requester.reads.size() >= MAX_WAITING_READS) {
      connection.close();
      return;
    }
    requester.reads.add(new WaitingRead(replyBytes, read));
    startReads();
  }

  /** Drops the waiting reads of a connection that has closed. */
  void cancelReads(Connection connection) {
    Requester requester = requesters.get(connection);
    if (requester != null) {
      requester.reads.clear();
    }
  }

  private void startReads() {
    requesters.values().removeIf(idle -> idle.reads.isEmpty() && idle.getPendingBytes() == 0);
    while (tryStartRead()) {
      // Each iteration serves the next requester.
    }
    // A connection does not report that its queue has drained.
    if (!retryScheduled && requesters.values().stream().anyMatch(next -> !next.reads.isEmpty())) {
      retryScheduled = true;
      loop.schedule(
          RETRY_DELAY_NANOS,
          () -> {
            retryScheduled = false;
            startReads();
          });
    }
  }

  private boolean tryStartRead() {
    long totalBytes = requesters.values().stream().mapToLong(Requester::getPendingBytes).sum();
    for (Requester requester : requesters.values()) {
      if (!requester.reads.isEmpty() && hasCapacity(requester, totalBytes)) {
        startRead(requester);
        return true;
      }
    }
    return false;
  }

  private static boolean hasCapacity(Requester requester, long totalBytes) {
    long pendingBytes = requester.getPendingBytes();
    return pendingBytes < MAX_IDLE_BYTES
        ? totalBytes < MAX_TOTAL_BYTES
        : pendingBytes < MAX_CONNECTION_BYTES && totalBytes < MAX_SHARED_BYTES;
  }

  private void startRead(Requester requester) {
    requesters.remove(requester.connection);
    requesters.put(requester.connection, requester);
    WaitingRead waiting = requester.reads.remove();
    requester.reservedBytes += waiting.replyBytes();
    waiting
        .read()
        .start(
            reply -> {
              requester.connection.send(reply);
              requester.reservedBytes -= waiting.replyBytes();
              startReads();
            });
  }
}
