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
import io.netty.util.concurrent.SingleThreadEventExecutor;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.net.InetAddress;
import java.security.SecureRandom;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;

/** An event loop on one Netty thread at a time, with workers on their own threads. */
@SuppressWarnings("FutureReturnValueIgnored") // runGuarded reports every task's failure.
public final class SystemEventLoop implements EventLoop, AutoCloseable {
  public static final int MAX_IO_THREAD_COUNT = 2;

  private final EventLoopGroup group = NettyTransport.createEventLoopGroup("event-loop", 1);
  private final EventLoopGroup acceptedGroup;
  private final EventLoopGroup dialedGroup;
  private final Consumer<Channel> socketDecorator;
  private final Queue<ExecutorService> workerThreads = new ConcurrentLinkedQueue<>();
  private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
  private final Executor tasks;

  /** Runs the tasks: {@link #group}, or {@link #acceptedGroup} while the load is low. */
  private volatile EventLoopGroup taskGroup = group;

  private volatile boolean closed;

  /** Creates a loop whose own thread also serves the sockets. */
  public SystemEventLoop() {
    this(0, _ -> {});
  }

  /**
   * Creates a loop with up to two further threads for sockets, TLS and decoding. The first serves
   * accepted connections and the second dialed ones, so a broadcast or a forwarded frame wakes only
   * one. While the load is low, the first also runs the loop's tasks. Passes each new socket to
   * {@code socketDecorator}, whose handlers precede TLS.
   */
  public SystemEventLoop(int ioThreadCount, Consumer<Channel> socketDecorator) {
    this.socketDecorator = socketDecorator;
    acceptedGroup =
        ioThreadCount < 1 ? group : NettyTransport.createEventLoopGroup("socket-accepted", 1);
    dialedGroup =
        ioThreadCount < 2 ? acceptedGroup : NettyTransport.createEventLoopGroup("socket-dialed", 1);
    tasks =
        ioThreadCount < 1
            ? group
            : new SerialExecutor(task -> submitUnlessClosed(() -> taskGroup.execute(task)));
    if (ioThreadCount > 0) {
      schedulePlacement();
    }
  }

  private void schedulePlacement() {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long loopThreadId = getThreadId(group);
    long socketThreadId = getThreadId(acceptedGroup);
    LoopPlacement placement = new LoopPlacement(System.nanoTime());
    scheduleRepeatedly(
        LoopPlacement.INTERVAL_NANOS,
        () -> {
          long cpuNanos =
              threads.getThreadCpuTime(loopThreadId) + threads.getThreadCpuTime(socketThreadId);
          taskGroup = placement.recordSample(System.nanoTime(), cpuNanos) ? acceptedGroup : group;
        });
  }

  private static long getThreadId(EventLoopGroup singleThread) {
    return ((SingleThreadEventExecutor) singleThread.next()).threadProperties().id();
  }

  /** Returns a platform with this loop, and with TLS connections that use {@code credentials}. */
  public Platform createPlatform(Clock clock, Disk disk, Credentials credentials) {
    return ProcessAddresses.decoratePlatform(
        new Platform(
            clock,
            this,
            new NettyNetwork(
                this,
                acceptedGroup,
                dialedGroup,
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
    executeGuarded(tasks, task);
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    submitUnlessClosed(() -> taskGroup.schedule(() -> dispatchTask(task), delayNanos, NANOSECONDS));
  }

  /**
   * Runs {@code task} at the multiples of {@code intervalNanos} on the wall clock, but no sooner
   * than half an interval after its last run. The timers of all nodes then coincide, so their
   * messages share writes and wake-ups. A step of that clock changes only the phase. Measurements:
   * journal/wake-ups.md.
   */
  @Override
  public void scheduleRepeatedly(long intervalNanos, Runnable task) {
    long wallNanos = Instant.EPOCH.until(Instant.now(), ChronoUnit.NANOS);
    long minDelayNanos = intervalNanos / 2;
    schedule(
        minDelayNanos + Math.floorMod(-(wallNanos + minDelayNanos), intervalNanos),
        () -> {
          task.run();
          scheduleRepeatedly(intervalNanos, task);
        });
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

  /** Runs {@code task} on this loop: at once if the caller is its only thread. */
  void dispatchTask(Runnable task) {
    if (acceptedGroup.equals(group) && group.next().inEventLoop()) {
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
    acceptedGroup.shutdownGracefully(0, 1, SECONDS).awaitUninterruptibly();
    dialedGroup.shutdownGracefully(0, 1, SECONDS).awaitUninterruptibly();
    workerThreads.forEach(ExecutorService::close);
  }
}
