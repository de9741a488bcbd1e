package io.crosscut.bench.emulation;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.platform.Clock;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EmulatedClockTest {
  private static final UUID FIRST_BOOT = new UUID(0, 1);

  @TempDir Path directory;
  private long nowNanos = SECONDS.toNanos(100);

  private final Clock machineClock =
      new Clock() {
        @Override
        public long getMonotonicNanos() {
          return nowNanos;
        }

        @Override
        public long getWallMicros() {
          return nowNanos / 1000;
        }

        @Override
        public UUID getBootId() {
          return FIRST_BOOT;
        }
      };

  @Test
  void stepsMoveOnlyTheWallClockOfTheirHost() throws IOException {
    EffectTable table = new EffectTable(directory);
    Clock clock = new EmulatedClock(machineClock, new EffectTable(directory), "host");
    table.addEffects(
        List.of(
            new HostEffect.ClockOffset("host", 7),
            new HostEffect.ClockOffset("host", -2),
            new HostEffect.ClockOffset("other", 1000)));
    assertThat(clock.getWallMicros()).isEqualTo(100_000_005);
    assertThat(clock.getMonotonicNanos()).isEqualTo(nowNanos);
    assertThat(clock.getBootId()).isEqualTo(FIRST_BOOT);
  }

  @Test
  void rebootRestartsTheMonotonicClockAndDriftAffectsBoth() throws IOException {
    EffectTable table = new EffectTable(directory);
    UUID secondBoot = new UUID(0, 2);
    table.addEffects(
        List.of(
            new HostEffect.ClockDrift("host", 250_000, nowNanos),
            new HostEffect.Reboot("host", secondBoot, nowNanos)));
    Clock clock = new EmulatedClock(machineClock, table, "host");
    nowNanos += SECONDS.toNanos(4);
    assertThat(clock.getMonotonicNanos()).isEqualTo(SECONDS.toNanos(5));
    assertThat(clock.getWallMicros()).isEqualTo(SECONDS.toMicros(105));
    assertThat(clock.getBootId()).isEqualTo(secondBoot);
  }
}
