package io.crosscut.standin.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.crosscut.connector.source.Dependencies;
import io.crosscut.standin.service.Service;
import io.crosscut.standinclient.wire.FrameLoop;
import io.crosscut.standinclient.wire.FrameWriter;
import io.crosscut.standinclient.wire.Request;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Executes the writes of all connections in group commits, and acknowledges them. */
public final class CommitThread implements Closeable {
  private record QueuedWrite(
      ClientConnection connection, int streamIndex, Request request, Dependencies dependencies) {}

  private static final int MAX_QUEUED_BYTES = 4 << 20;

  /** The records of a group stay in memory, and a short request can commit a large prepare. */
  private static final int MAX_GROUP_BYTES = 16 << 20;

  private static final long DEPENDENCY_BYTES = 128;

  /** Trades latency for fewer fsyncs and wake-ups; see journal/standin-commit-path.md. */
  private static final long MIN_COMMIT_INTERVAL_NANOS = 2_000_000;

  /** A server that receives this many bytes for one commit leaves more of the disk to others. */
  private static final long BUSY_GROUP_BYTES = 32 << 10;

  private static final long BUSY_COMMIT_INTERVAL_NANOS = 5_000_000;

  /** The longest time for which a slow commit keeps reads and uploads waiting. */
  private static final long LOOP_SUSPENSION_NANOS = MILLISECONDS.toNanos(10);

  private final FrameLoop loop;
  private final WritePipeline pipeline;
  private final Service service;
  private final Thread thread;
  private final Object lock = new Object();

  // Guarded by lock.
  private List<QueuedWrite> queuedWrites = new ArrayList<>();
  private final AtomicLong queuedBytes = new AtomicLong();
  private boolean isStopping;

  /** Starts the thread. It stops at its first failure, after which no write is acknowledged. */
  public CommitThread(
      WritePipeline pipeline, Service service, FrameLoop loop, Consumer<Throwable> failureHandler) {
    this.pipeline = pipeline;
    this.service = service;
    this.loop = loop;
    thread =
        Thread.ofPlatform()
            .name("standin-commit")
            .start(
                () -> {
                  try {
                    runCommits();
                    pipeline.flushState();
                  } catch (IOException | InterruptedException | RuntimeException | Error e) {
                    requestStop();
                    failureHandler.accept(e);
                  }
                });
  }

  /** A connection may submit one write after it has seen capacity. */
  boolean hasCapacity() {
    return queuedBytes.get() < MAX_QUEUED_BYTES;
  }

  void awaitCapacity() throws InterruptedException {
    synchronized (lock) {
      while (!hasCapacity() && !isStopping) {
        lock.wait();
      }
    }
  }

  void submitWrite(
      ClientConnection connection, int streamIndex, Request request, Dependencies dependencies) {
    synchronized (lock) {
      if (!isStopping) {
        queuedBytes.addAndGet(
            request.arguments().getSize() + DEPENDENCY_BYTES * dependencies.listed().size());
        queuedWrites.add(new QueuedWrite(connection, streamIndex, request, dependencies));
        if (queuedWrites.size() == 1) {
          lock.notifyAll();
        }
      }
    }
  }

  private void runCommits() throws IOException, InterruptedException {
    long nextMaintenanceNanos = System.nanoTime();
    for (List<QueuedWrite> writes; (writes = awaitWrites(nextMaintenanceNanos)) != null; ) {
      long startNanos = System.nanoTime();
      if (startNanos - nextMaintenanceNanos >= 0) {
        nextMaintenanceNanos = startNanos + Service.MAINTENANCE_INTERVAL_NANOS;
        pipeline.runMaintenance(service);
      }
      long startPosition = pipeline.getLog().getCheckpoint().position();
      commitGroup(writes);
      boolean isBusy =
          pipeline.getLog().getCheckpoint().position() - startPosition >= BUSY_GROUP_BYTES;
      LockSupport.parkNanos(
          startNanos
              + (isBusy ? BUSY_COMMIT_INTERVAL_NANOS : MIN_COMMIT_INTERVAL_NANOS)
              - System.nanoTime());
      receiveWrites();
    }
  }

  /**
   * While commits follow each other, this thread reads the sockets, so a request needs no thread
   * wake-up.
   */
  private void receiveWrites() throws IOException {
    loop.pollChannels();
    loop.suspendThread(queuedBytes.get() > 0 ? LOOP_SUSPENSION_NANOS : 0);
  }

  private void commitGroup(List<QueuedWrite> writes) throws IOException {
    Map<ClientConnection, List<FrameWriter>> replies = new LinkedHashMap<>();
    for (QueuedWrite write : writes) {
      ClientConnection connection = write.connection();
      // The client repeats these on its next connection, where it may have seen them refused.
      if (!connection.isClosed()) {
        pipeline.getLog().addDependencies(write.dependencies());
        if (!write.dependencies().isComplete()
            || !connection.getHandshake().marksUntrackedWrites()) {
          pipeline.getLog().markUntracked(write.request().token().epoch());
        }
        FrameWriter reply =
            pipeline.executeWrite(
                service,
                connection.getHandshake(),
                connection::isClientActive,
                write.streamIndex(),
                write.request());
        replies.computeIfAbsent(connection, _ -> new ArrayList<>()).add(reply);
      }
      if (pipeline.getUncommittedBytes() >= MAX_GROUP_BYTES) {
        commitAndReply(replies);
      }
    }
    commitAndReply(replies);
  }

  private void commitAndReply(Map<ClientConnection, List<FrameWriter>> replies) throws IOException {
    pipeline.commitWrites();
    service.finishCommit();
    replies.forEach(ClientConnection::sendReplies);
    replies.clear();
  }

  /**
   * Returns the queued writes, none at {@code deadlineNanos}, or null when the thread must stop.
   */
  private @Nullable List<QueuedWrite> awaitWrites(long deadlineNanos) throws InterruptedException {
    synchronized (lock) {
      while (queuedWrites.isEmpty() && !isStopping && deadlineNanos - System.nanoTime() > 0) {
        NANOSECONDS.timedWait(lock, deadlineNanos - System.nanoTime());
      }
      List<QueuedWrite> writes = queuedWrites;
      queuedWrites = new ArrayList<>();
      queuedBytes.set(0);
      lock.notifyAll();
      return isStopping ? null : writes;
    }
  }

  private void requestStop() {
    synchronized (lock) {
      isStopping = true;
      lock.notifyAll();
    }
  }

  /** Waits for the present group commit and the flush of the state store. */
  @Override
  public void close() {
    requestStop();
    // The caller closes native handles next, so an interrupt must not end the wait.
    boolean wasInterrupted = false;
    while (thread.isAlive()) {
      try {
        thread.join();
      } catch (InterruptedException e) {
        wasInterrupted = true;
      }
    }
    if (wasInterrupted) {
      Thread.currentThread().interrupt();
    }
  }
}
