package io.crosscut.protocol.config;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Durations with units, as in the configuration and on the command line. */
public final class Durations {
  private record Unit(String symbol, Duration duration, String spellings) {}

  /** Largest first. {@code M} is no spelling of minutes, because it can mean months. */
  private static final List<Unit> UNITS =
      List.of(
          new Unit("w", Duration.ofDays(7), "(?i)w|weeks?"),
          new Unit("d", Duration.ofDays(1), "(?i)d|days?"),
          new Unit("h", Duration.ofHours(1), "(?i)h|hrs?|hours?"),
          new Unit("min", Duration.ofMinutes(1), "m|(?i)mins?|minutes?"),
          new Unit("s", Duration.ofSeconds(1), "(?i)s|secs?|seconds?"),
          new Unit("ms", Duration.ofMillis(1), "(?i)ms|milliseconds?"));

  private static final Pattern TERM =
      Pattern.compile("\\G\\h*(\\d{1,18}(?:\\.\\d{1,9})?)\\h*([A-Za-z]+)\\h*");

  private Durations() {}

  /**
   * Parses numbers with decreasing units, such as {@code 250ms}, {@code 35 days} or {@code 1h30m}.
   *
   * @throws IllegalArgumentException with the cause and the remedy
   */
  public static Duration parseDuration(String text) {
    BigDecimal nanos = BigDecimal.ZERO;
    int endIndex = 0;
    int unitIndex = 0;
    for (Matcher term = TERM.matcher(text); term.find(); endIndex = term.end()) {
      while (unitIndex < UNITS.size() && !term.group(2).matches(UNITS.get(unitIndex).spellings())) {
        unitIndex++;
      }
      if (unitIndex == UNITS.size()) {
        break;
      }
      long unitNanos = UNITS.get(unitIndex++).duration().toNanos();
      nanos = nanos.add(new BigDecimal(term.group(1)).multiply(BigDecimal.valueOf(unitNanos)));
    }
    if (endIndex == 0 || endIndex < text.length()) {
      throw new IllegalArgumentException(
          "'"
              + text
              + "' is not a duration; write a number and ms, s, min, h, d or w, such as 250ms or"
              + " 35d");
    }
    if (nanos.compareTo(BigDecimal.valueOf(Long.MAX_VALUE)) > 0) {
      throw new IllegalArgumentException(
          "'" + text + "' exceeds 292 years; write a shorter duration");
    }
    return Duration.ofNanos(nanos.longValue());
  }

  /** Formats whole milliseconds in the largest unit up to days that divides them. */
  public static String formatDuration(long milliseconds) {
    Unit unit =
        UNITS.stream()
            .skip(1)
            .filter(
                candidate ->
                    milliseconds % candidate.duration().toMillis() == 0 && milliseconds != 0)
            .findFirst()
            .orElse(UNITS.getLast());
    return milliseconds / unit.duration().toMillis() + unit.symbol();
  }
}
