package io.crosscut.simulation;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.crosscut.platform.Clock;
import io.crosscut.protocol.message.ClockReading;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** One host's clocks, with a random origin and rate. */
public final class SimulatedClock implements Clock {
  /** Slightly less than half of the rate difference that two clocks may have. */
  private static final double MAX_DRIFT = 0.495 / ClockReading.DRIFT_DIVISOR;

  private static final long START_WALL_MICROS = 1_800_000_000_000_000L;
  private static final long MAX_ORIGIN_NANOS = 1L << 50;

  private final Simulation simulation;
  private final double rate;
  private long originNanos;
  private long wallOffsetMicros;
  private UUID bootId;
  private long omittedNanos;
  private OptionalLong stoppedAtNanos = OptionalLong.empty();

  SimulatedClock(Simulation simulation) {
    this.simulation = simulation;
    rate = 1 + simulation.getRandom().nextDouble(-MAX_DRIFT, MAX_DRIFT);
    startBoot();
  }

  @Override
  public long getMonotonicNanos() {
    return originNanos + getElapsedNanos();
  }

  @Override
  public long getWallMicros() {
    return START_WALL_MICROS + wallOffsetMicros + NANOSECONDS.toMicros(getElapsedNanos());
  }

  @Override
  public UUID getBootId() {
    return bootId;
  }

  /** Moves the wall clock by {@code step}, which may be negative. */
  public void stepWallClock(Duration step) {
    wallOffsetMicros += TimeUnit.MICROSECONDS.convert(step);
  }

  void stop() {
    stoppedAtNanos = OptionalLong.of(stoppedAtNanos.orElse(simulation.getNowNanos()));
  }

  /** Continues from the values at {@link #stop}, and so omits the time since then. */
  void resume() {
    stoppedAtNanos.ifPresent(nanos -> omittedNanos += simulation.getNowNanos() - nanos);
    stoppedAtNanos = OptionalLong.empty();
  }

  boolean isStopped() {
    return stoppedAtNanos.isPresent();
  }

  void startBoot() {
    RandomGenerator random = simulation.getRandom();
    originNanos = random.nextLong(MAX_ORIGIN_NANOS) - getElapsedNanos();
    bootId = new UUID(random.nextLong(), random.nextLong());
  }

  /** Returns a true duration in which this clock advances by at least {@code localNanos}. */
  long toTrueNanos(long localNanos) {
    return (long) Math.ceil((localNanos + 1) / rate);
  }

  private long getElapsedNanos() {
    return (long) ((stoppedAtNanos.orElse(simulation.getNowNanos()) - omittedNanos) * rate);
  }
}
