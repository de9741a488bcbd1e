package io.crosscut.platform.system;

import io.crosscut.platform.Clock;
import io.crosscut.platform.UsageException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.UUID;

/** The operating system's clocks. */
public final class SystemClock implements Clock {
  private final UUID bootId;

  public SystemClock() {
    try {
      bootId =
          UUID.fromString(Files.readString(Path.of("/proc/sys/kernel/random/boot_id")).strip());
    } catch (IOException e) {
      throw new UsageException(
          "cannot read the kernel's boot id; Crosscut requires Linux with /proc mounted", e);
    }
  }

  /** HotSpot on Linux reads CLOCK_MONOTONIC without an offset, so processes share the origin. */
  @Override
  public long getMonotonicNanos() {
    return System.nanoTime();
  }

  @Override
  public long getWallMicros() {
    return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
  }

  @Override
  public UUID getBootId() {
    return bootId;
  }
}
