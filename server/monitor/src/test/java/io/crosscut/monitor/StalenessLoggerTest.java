package io.crosscut.monitor;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import org.slf4j.event.SubstituteLoggingEvent;
import org.slf4j.helpers.MessageFormatter;
import org.slf4j.helpers.SubstituteLogger;

class StalenessLoggerTest {
  private final Queue<SubstituteLoggingEvent> events = new ArrayDeque<>();
  private StatusSource source =
      _ -> {
        throw new AssertionError("the status must not be read");
      };
  private final StalenessLogger logger =
      new StalenessLogger(
          seconds -> source.readStatus(seconds), new SubstituteLogger("test", events, false), 0);
  private long nowNanos;

  @Test
  void readsAndLogsNothingWhileStartingOrFresh() {
    recordAges(20, null);
    recordAges(5, 4000L);
    recordAges(100, 200L);
    assertThat(listMessages()).isEmpty();
  }

  @Test
  void logsAFlappingIncidentAndItsRecoveryOnce() {
    source = _ -> SampleStatus.createStaleReading();
    recordAges(1, 200L);
    recordAges(10, 1200L);
    recordAges(2, 200L);
    recordAges(8, 7000L);
    recordAges(60, 200L);
    assertThat(listMessages())
        .satisfiesExactly(
            message ->
                assertThat(message)
                    .startsWith("WARN the backup is stale")
                    .contains("db/0: its agent is unreachable"),
            message ->
                assertThat(message)
                    .isEqualTo(
                        "INFO the backup is fresh again after 19.0 s; the greatest proven age was"
                            + " 7.0 s"));

    recordAges(3, 1200L);
    assertThat(listMessages()).hasSize(3);
  }

  @Test
  void logsNothingIfOnlyThisNodeIsBehind() {
    source = _ -> SampleStatus.createReading(Map.of());
    recordAges(60, 5000L);
    assertThat(listMessages()).isEmpty();
  }

  @Test
  void logsABackupThatNeverStarts() {
    source =
        _ -> {
          throw new IOException("no standby can answer");
        };
    recordAges(60, null);
    assertThat(listMessages())
        .containsExactly("WARN the age of the backup is unknown: no standby can answer");
  }

  private void recordAges(int secondCount, Long ageMs) {
    for (int second = 0; second < secondCount; second++) {
      nowNanos += SECONDS.toNanos(1);
      logger.recordAge(nowNanos, ageMs == null ? null : MILLISECONDS.toNanos(ageMs));
    }
  }

  private List<String> listMessages() {
    return events.stream()
        .map(
            event ->
                event.getLevel()
                    + " "
                    + MessageFormatter.basicArrayFormat(
                        event.getMessage(), event.getArgumentArray()))
        .toList();
  }
}
