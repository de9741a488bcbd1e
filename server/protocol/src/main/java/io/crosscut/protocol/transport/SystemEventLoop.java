package io.crosscut.protocol.transport;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.platform.Clock;
import io.crosscut.platform.Disk;
import io.crosscut.platform.EventLoop;
import io.crosscut.platform.Platform;
import io.crosscut.platform.Worker;
import io.crosscut.platform.Worker.Task;
import io.crosscut.platform.system.SystemClock;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.session.ProcessAddresses;
import io.crosscut.protocol.tls.Credentials;
import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetAddress;
import java.security.SecureRandom;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;

/** An event loop on a Netty thread, with workers on their own threads. */
@SuppressWarnings("FutureReturnValueIgnored") // runGuarded reports every task's failure.
public final class SystemEventLoop implements EventLoop, AutoCloseable {
  private final EventLoopGroup group = NettyTransport.createEventLoopGroup("event-loop", 1);
  private final EventLoopGroup ioGroup;
  private final Consumer<Channel> socketDecorator;
  private final Queue<ExecutorService> workerThreads = new ConcurrentLinkedQueue<>();
  private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
  private volatile boolean closed;

  /** Creates a loop whose own thread also serves the sockets. */
  public SystemEventLoop() {
    this(0);
  }

  /** Creates a loop with {@code ioThreadCount} further threads for sockets, TLS and decoding. */
  public SystemEventLoop(int ioThreadCount) {
    this(ioThreadCount, _ -> {});
  }

  /** Also passes each new socket to {@code socketDecorator}, whose handlers precede TLS. */
  public SystemEventLoop(int ioThreadCount, Consumer<Channel> socketDecorator) {
    this.socketDecorator = socketDecorator;
    ioGroup =
        ioThreadCount == 0
            ? group
            : NettyTransport.createEventLoopGroup("socket-io", ioThreadCount);
  }

  /** Returns a platform with this loop, and with TLS connections that use {@code credentials}. */
  public Platform createPlatform(Clock clock, Disk disk, Credentials credentials) {
    return ProcessAddresses.decoratePlatform(
        new Platform(
            clock,
            this,
            new NettyNetwork(
                this,
                ioGroup,
                credentials,
                host -> List.of(InetAddress.getAllByName(host)),
                socketDecorator),
            disk,
            new SecureRandom()));
  }

  /** Returns the platform of a command, which connects as the operator of {@code config}. */
  public Platform createOperatorPlatform(ClusterConfig config) {
    return createPlatform(new SystemClock(), new SystemDisk(), Credentials.loadOperator(config));
  }

  /** Blocks until a task fails, and returns its exception. No task runs after that. */
  public Throwable awaitFailure() {
    return failure.join();
  }

  @Override
  public void execute(Runnable task) {
    executeGuarded(group, task);
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    submitUnlessClosed(() -> group.schedule(() -> runGuarded(task), delayNanos, NANOSECONDS));
  }

  @Override
  public Worker createWorker(String name) {
    ExecutorService thread =
        Executors.newSingleThreadExecutor(Thread.ofPlatform().name(name).daemon().factory());
    workerThreads.add(thread);
    return new Worker() {
      @Override
      public <T> void submit(Task<T> task, Consumer<T> callback) {
        executeGuarded(thread, () -> runWorkerTask(task, callback));
      }
    };
  }

  private <T> void runWorkerTask(Worker.Task<T> task, Consumer<T> callback) {
    try {
      T result = task.run();
      execute(() -> callback.accept(result));
    } catch (IOException e) {
      reportFailure(e);
    }
  }

  /** Runs {@code task} on this loop: at once if the caller is its thread. */
  void dispatchTask(Runnable task) {
    if (group.next().inEventLoop()) {
      runGuarded(task);
    } else {
      execute(task);
    }
  }

  /** Runs {@code task} on {@code executor}. Its failure stops this loop. */
  void executeGuarded(Executor executor, Runnable task) {
    submitUnlessClosed(() -> executor.execute(() -> runGuarded(task)));
  }

  private void runGuarded(Runnable task) {
    if (closed || failure.isDone()) {
      return;
    }
    try {
      task.run();
    } catch (Throwable e) {
      reportFailure(e);
    }
  }

  void reportFailure(Throwable cause) {
    failure.complete(cause);
  }

  private void submitUnlessClosed(Runnable submission) {
    try {
      submission.run();
    } catch (RejectedExecutionException e) {
      if (!closed) {
        throw e;
      }
    }
  }

  /** Closes all connections, discards queued tasks, and waits for running worker tasks. */
  @Override
  public void close() {
    closed = true;
    group.shutdownGracefully(0, 1, SECONDS).awaitUninterruptibly();
    ioGroup.shutdownGracefully(0, 1, SECONDS).awaitUninterruptibly();
    workerThreads.forEach(ExecutorService::close);
  }
}
