package io.crosscut.standby.read;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.crosscut.platform.Clock;
import java.util.Map;
import java.util.TreeMap;

/** The latest report of each node, until it expires. */
public final class RecentReports<T> {
  private static final long DEFAULT_EXPIRY_NANOS = MILLISECONDS.toNanos(500);

  private record Received<T>(T report, long receivedAtNanos) {}

  private final Clock clock;
  private final long expiryNanos;
  private final Map<String, Received<T>> reports = new TreeMap<>();

  public RecentReports(Clock clock) {
    this(clock, DEFAULT_EXPIRY_NANOS);
  }

  public RecentReports(Clock clock, long expiryNanos) {
    this.clock = clock;
    this.expiryNanos = expiryNanos;
  }

  public void addReport(String name, T report) {
    reports.put(name, new Received<>(report, clock.getMonotonicNanos()));
  }

  public Map<String, T> listRecent() {
    long nowNanos = clock.getMonotonicNanos();
    reports.values().removeIf(received -> nowNanos - received.receivedAtNanos() >= expiryNanos);
    Map<String, T> recent = new TreeMap<>();
    reports.forEach((name, received) -> recent.put(name, received.report()));
    return recent;
  }
}
