package io.crosscut.monitor;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** Formats quantities for operators. */
final class Units {
  private static final int MAX_LISTED_ITEMS = 3;

  private Units() {}

  /** Rounds up, so that the result is still an upper bound. */
  static String formatDuration(long milliseconds) {
    if (milliseconds < 1000) {
      return milliseconds + " ms";
    }
    if (milliseconds < MINUTES.toMillis(2)) {
      return formatTenths(milliseconds, SECONDS) + " s";
    }
    return milliseconds < HOURS.toMillis(2)
        ? formatTenths(milliseconds, MINUTES) + " min"
        : formatTenths(milliseconds, HOURS) + " h";
  }

  static String formatRate(long bytesPerS) {
    return String.format(Locale.ROOT, "%,.1f Mbit/s", bytesPerS * Byte.SIZE / 1e6);
  }

  static String formatBytes(long byteCount) {
    return byteCount < 1_000_000_000
        ? String.format(Locale.ROOT, "%.0f MB", byteCount / 1e6)
        : String.format(Locale.ROOT, "%,.1f GB", byteCount / 1e9);
  }

  static String formatPercentage(long part, long whole) {
    return Math.min(100, Math.round(100.0 * part / Math.max(1, whole))) + "%";
  }

  /** Names the first few items, and counts the rest. */
  static String formatList(List<?> items) {
    String listed =
        items.stream()
            .limit(MAX_LISTED_ITEMS)
            .map(String::valueOf)
            .collect(Collectors.joining(", "));
    return items.size() <= MAX_LISTED_ITEMS
        ? listed
        : listed + " and " + (items.size() - MAX_LISTED_ITEMS) + " more";
  }

  private static String formatTenths(long milliseconds, TimeUnit unit) {
    long tenths = Math.ceilDiv(milliseconds, unit.toMillis(1) / 10);
    return tenths / 10 + "." + tenths % 10;
  }
}
