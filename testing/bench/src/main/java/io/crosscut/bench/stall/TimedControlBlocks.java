package io.crosscut.bench.stall;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.crosscut.standin.log.ControlBlock;
import io.crosscut.standin.log.ControlBlock.Field;
import io.crosscut.standin.log.ControlBlockDirectory;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;

/** Times every load and store of a stand-in's control block, and keeps the result in a file. */
public final class TimedControlBlocks implements ControlBlockDirectory, Closeable {

  /** This and the observations of an access take less than the 5 ms of a stall. */
  private static final long INSPECTION_INTERVAL_MS = 3;

  private static final int WARM_UP_ACCESS_COUNT = 1000;
  private static final long OUTPUT_INTERVAL_MS = 100;

  private final ControlBlockDirectory blocks;
  private final FileChannel outputFile;
  private final Set<AccessTimer> timers = ConcurrentHashMap.newKeySet();
  private final ScheduledExecutorService inspector = createExecutor("access-timer");
  private final ScheduledExecutorService writer = createExecutor("access-writer");
  private AccessTimes timesOfExitedThreads = AccessTimes.NONE;

  @SuppressWarnings("ThreadLocalUsage") // A process has one instance.
  private final ThreadLocal<AccessTimer> currentTimer = ThreadLocal.withInitial(this::addTimer);

  /** Starts timing {@code blocks}; {@link AccessTimes#readTotal} reads {@code outputDirectory}. */
  public TimedControlBlocks(ControlBlockDirectory blocks, Path outputDirectory) throws IOException {
    this.blocks = blocks;
    outputFile =
        FileChannel.open(
            Files.createTempFile(Files.createDirectories(outputDirectory), null, null),
            StandardOpenOption.WRITE);
    Future<?> _ =
        inspector.scheduleWithFixedDelay(
            () -> timers.forEach(AccessTimer::inspectAccess),
            0,
            INSPECTION_INTERVAL_MS,
            MILLISECONDS);
    Future<?> _ =
        writer.scheduleWithFixedDelay(this::writeTimes, 0, OUTPUT_INTERVAL_MS, MILLISECONDS);
  }

  @Override
  public ControlBlock openOrCreateBlock(String name) throws IOException {
    return new TimedBlock(blocks.openOrCreateBlock(name));
  }

  @Override
  public Optional<ControlBlock> findBlock(String name) throws IOException {
    return blocks.findBlock(name).map(TimedBlock::new);
  }

  @Override
  public void deleteBlock(String name) throws IOException {
    blocks.deleteBlock(name);
  }

  @Override
  public void close() throws IOException {
    try (outputFile) {
      inspector.close();
      writer.close();
      writeTimes();
    }
  }

  /** The threads of one pool would wake each other for every task. */
  private static ScheduledExecutorService createExecutor(String threadName) {
    return Executors.newSingleThreadScheduledExecutor(
        Thread.ofPlatform().name(threadName).daemon().factory());
  }

  private AccessTimer addTimer() {
    AccessTimer timer = new AccessTimer();
    timers.add(timer);
    return timer;
  }

  private void writeTimes() {
    for (AccessTimer timer : List.copyOf(timers)) {
      if (!timer.isThreadAlive() && timers.remove(timer)) {
        timesOfExitedThreads = timesOfExitedThreads.addTimes(timer.getTimes());
      }
    }
    try {
      timers.stream()
          .map(AccessTimer::getTimes)
          .reduce(timesOfExitedThreads, AccessTimes::addTimes)
          .writeTo(outputFile);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private final class TimedBlock implements ControlBlock {
    private final ControlBlock block;

    TimedBlock(ControlBlock block) {
      this.block = block;
      // The JVM generates classes during its first accesses, which takes milliseconds.
      for (int count = 0; count < WARM_UP_ACCESS_COUNT; count++) {
        block.store(Field.READY, block.load(Field.READY));
        block.raise(Field.UNUSED, block.load(Field.UNUSED) + 1);
      }
    }

    @Override
    public long load(Field field) {
      AccessTimer timer = currentTimer.get();
      timer.beginAccess();
      long value = block.load(field);
      timer.endAccess();
      return value;
    }

    @Override
    public void store(Field field, long value) {
      AccessTimer timer = currentTimer.get();
      timer.beginAccess();
      block.store(field, value);
      timer.endAccess();
    }

    @Override
    public void raise(Field field, long value) {
      AccessTimer timer = currentTimer.get();
      timer.beginAccess();
      block.raise(field, value);
      timer.endAccess();
    }

    @Override
    public boolean isCurrent() throws IOException {
      return block.isCurrent();
    }
  }
}
