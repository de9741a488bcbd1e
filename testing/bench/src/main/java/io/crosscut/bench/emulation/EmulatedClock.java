package io.crosscut.bench.emulation;

import io.crosscut.platform.Clock;
import java.util.UUID;

/** Clocks with a host's offset, drift and boot. */
final class EmulatedClock implements Clock {
  private final Clock clock;
  private final EffectTable table;
  private final String host;
  private final HostEffect.ClockDrift drift;
  private final HostEffect.Reboot boot;

  EmulatedClock(Clock clock, EffectTable table, String host) {
    this.clock = clock;
    this.table = table;
    this.host = host;
    drift =
        table.listEffects(host, HostEffect.ClockDrift.class).stream()
            .findFirst()
            .orElse(new HostEffect.ClockDrift(host, 0, 0));
    boot =
        table.listEffects(host, HostEffect.Reboot.class).reversed().stream()
            .findFirst()
            .orElse(new HostEffect.Reboot(host, clock.getBootId(), 0));
  }

  @Override
  public long getMonotonicNanos() {
    long uptimeNanos = clock.getMonotonicNanos() - boot.bootNanos();
    return uptimeNanos + computeDriftNanos(uptimeNanos);
  }

  @Override
  public long getWallMicros() {
    long wallMicros =
        clock.getWallMicros()
            + computeDriftNanos(clock.getMonotonicNanos() - drift.originNanos()) / 1000;
    for (HostEffect.ClockOffset offset : table.listEffects(host, HostEffect.ClockOffset.class)) {
      wallMicros += offset.offsetMicros();
    }
    return wallMicros;
  }

  @Override
  public UUID getBootId() {
    return boot.bootId();
  }

  private long computeDriftNanos(long elapsedNanos) {
    return (long) (elapsedNanos * (drift.driftPpm() / 1e6));
  }
}
