package io.crosscut.bench.stall;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.standin.log.ControlBlock;
import io.crosscut.standin.log.ControlBlockDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongPredicate;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class TimedControlBlocksTest {
  private static final long WAIT_NANOS = MILLISECONDS.toNanos(6);
  private static final int ACCESS_COUNT = 100;

  @TempDir Path directory;

  /** The inspecting thread must get a CPU within the 6 ms, so this runs without other jobs. */
  @Test
  @Tag("latency")
  void countsSleepOf6Ms() throws IOException {
    AccessTimes times =
        timeAccesses(() -> LockSupport.parkNanos(WAIT_NANOS), count -> count < ACCESS_COUNT);

    assertThat(times.accessCount()).isEqualTo(ACCESS_COUNT);
    assertThat(times.stallCount()).isBetween(1L, (long) ACCESS_COUNT);
    assertThat(times.maxWaitMs()).isGreaterThan(5);
  }

  @Test
  @Tag("latency")
  void countsSpinOf6Ms() throws IOException {
    AccessTimes times =
        timeAccesses(
            () -> spinUntil(System.nanoTime() + WAIT_NANOS), count -> count < ACCESS_COUNT);

    assertThat(times.stallCount()).isPositive();
  }

  @SuppressWarnings("ThreadPriorityCheck") // Yielding to the competitors is the preemption.
  @Test
  @Tag("latency")
  void doesNotCountPreemptionOrCollectorPauses() throws IOException {
    long endNanos = System.nanoTime() + SECONDS.toNanos(1);
    try (ExecutorService competitors = Executors.newCachedThreadPool()) {
      for (int index = 0; index < 2 * Runtime.getRuntime().availableProcessors(); index++) {
        competitors.execute(() -> spinUntil(endNanos));
      }
      competitors.execute(
          () -> {
            while (System.nanoTime() < endNanos) {
              System.gc();
              LockSupport.parkNanos(WAIT_NANOS);
            }
          });

      AccessTimes times =
          timeAccesses(Thread::yield, count -> count == 0 || System.nanoTime() < endNanos);

      assertThat(times.maxElapsedMs()).isPositive();
      assertThat(times.stallCount()).as(times.toString()).isZero();
    }
  }

  /** A load and a store could undo the agent's concurrent raise of the same field. */
  @Test
  void forwardsRaiseAsOneAtomicAccess() throws IOException {
    AtomicInteger storeCount = new AtomicInteger();
    try (TimedControlBlocks blocks =
        new TimedControlBlocks(new DelayedBlock(storeCount::incrementAndGet), directory)) {
      ControlBlock block = blocks.openOrCreateBlock("block");
      storeCount.set(0);
      block.raise(ControlBlock.Field.OPEN_EPOCH, 1);
    }

    assertThat(storeCount).hasValue(0);
    assertThat(AccessTimes.readTotal(directory).accessCount()).isEqualTo(1);
  }

  private AccessTimes timeAccesses(Runnable delay, LongPredicate continuesAtCount)
      throws IOException {
    try (TimedControlBlocks blocks = new TimedControlBlocks(new DelayedBlock(delay), directory)) {
      ControlBlock block = blocks.openOrCreateBlock("block");
      for (long count = 0; continuesAtCount.test(count); count++) {
        block.store(ControlBlock.Field.COMMITTED_POSITION, count);
      }
    }
    return AccessTimes.readTotal(directory);
  }

  private static void spinUntil(long endNanos) {
    while (System.nanoTime() < endNanos) {
      Thread.onSpinWait();
    }
  }

  private record DelayedBlock(Runnable delay) implements ControlBlock, ControlBlockDirectory {
    @Override
    public long load(Field field) {
      return 0;
    }

    @Override
    public void store(Field field, long value) {
      delay.run();
    }

    @Override
    public void raise(Field field, long value) {}

    @Override
    public boolean isCurrent() {
      return true;
    }

    @Override
    public ControlBlock openOrCreateBlock(String name) {
      return this;
    }

    @Override
    public Optional<ControlBlock> findBlock(String name) {
      return Optional.of(this);
    }

    @Override
    public void deleteBlock(String name) {}
  }
}
