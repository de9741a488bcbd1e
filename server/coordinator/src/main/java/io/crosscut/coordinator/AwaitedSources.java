package io.crosscut.coordinator;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.platform.Clock;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Since when the leader has waited for each external source, during one term. */
final class AwaitedSources {
  /**
   * Exceeds the restart of an agent and a service's failover, which therefore leave no gap in the
   * cuts.
   */
  private static final long MIN_ABSENCE_TIMEOUT_NANOS = SECONDS.toNanos(30);

  /** It ends with any message of {@code writer}, or when the source gets another writer. */
  private record Wait(@Nullable ClosureMember writer, long messageCount, long startNanos) {}

  private final Clock clock;
  private final Map<String, Wait> waitsBySource = new HashMap<>();
  private final Map<String, Long> timeoutNanosBySource = new HashMap<>();

  /** The start of each source's first wait since its last marker. A takeover does not reset it. */
  private final Map<String, Long> firstWaitNanosBySource = new HashMap<>();

  AwaitedSources(Clock clock) {
    this.clock = clock;
  }

  /**
   * Takes the present state of {@code source}.
   *
   * @param isAwaited a closure needs a reply of {@code writer}
   */
  void updateSource(String source, @Nullable ClosureMember writer, boolean isAwaited) {
    long messageCount = writer == null ? 0 : writer.getMessageCount();
    Wait wait = waitsBySource.get(source);
    if (wait != null && Objects.equals(wait.writer, writer) && wait.messageCount == messageCount) {
      return;
    }
    if (wait != null && wait.writer != null && isAbsent(source)) {
      // Each attempt starts again, so a source that is only slow would never finish one.
      timeoutNanosBySource.put(source, 2 * getTimeoutNanos(source));
    }
    if (writer == null || isAwaited) {
      firstWaitNanosBySource.putIfAbsent(source, clock.getMonotonicNanos());
      waitsBySource.put(source, new Wait(writer, messageCount, clock.getMonotonicNanos()));
    } else {
      waitsBySource.remove(source);
    }
  }

  void recordMarker(String source) {
    firstWaitNanosBySource.remove(source);
  }

  /** Follows a closure with all sources. */
  void resetTimeouts() {
    timeoutNanosBySource.clear();
  }

  /** Returns 0 unless the leader waits for {@code source}. */
  long getDelayNanos(String source) {
    Wait wait = waitsBySource.get(source);
    return wait == null ? 0 : clock.getMonotonicNanos() - wait.startNanos;
  }

  /** Returns whether the other sources should get their markers without {@code source}. */
  boolean isAbsent(String source) {
    Wait wait = waitsBySource.get(source);
    if (wait == null) {
      return false;
    }
    // A new writer has the whole timeout for its first reply.
    long startNanos =
        wait.writer == null
            ? firstWaitNanosBySource.getOrDefault(source, wait.startNanos)
            : wait.startNanos;
    return clock.getMonotonicNanos() - startNanos > getTimeoutNanos(source);
  }

  private long getTimeoutNanos(String source) {
    return timeoutNanosBySource.getOrDefault(source, MIN_ABSENCE_TIMEOUT_NANOS);
  }
}
