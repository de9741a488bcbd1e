package io.crosscut.protocol.config;

import static java.util.Objects.requireNonNullElse;

import io.crosscut.platform.InvalidKeyException;
import java.time.DateTimeException;
import java.time.ZoneId;
import org.jspecify.annotations.Nullable;

/**
 * The {@code [schedule]} table: holds on the cuts at the ends of days and months.
 *
 * @param dailyCount the number of days for which the cut at the end of a day is held
 * @param monthlyCount the number of months for which the cut at the end of a month is held
 */
public record ScheduleConfig(
    @Nullable Integer dailyCount, @Nullable Integer monthlyCount, @Nullable String timeZone) {
  private static final int MAX_COUNT = 120;

  public int getDailyCount() {
    return requireNonNullElse(dailyCount, 0);
  }

  public int getMonthlyCount() {
    return requireNonNullElse(monthlyCount, 0);
  }

  public ZoneId getTimeZone() {
    return ZoneId.of(requireNonNullElse(timeZone, "UTC"));
  }

  void validateKeys() {
    validateCount("schedule.daily_count", getDailyCount());
    validateCount("schedule.monthly_count", getMonthlyCount());
    try {
      var _ = getTimeZone();
    } catch (DateTimeException e) {
      throw new InvalidKeyException(
          "schedule.time_zone",
          "'" + timeZone + "' is unknown; write a name such as \"Europe/Berlin\"");
    }
  }

  private static void validateCount(String key, int count) {
    if (count < 0 || count > MAX_COUNT) {
      throw new InvalidKeyException(key, "is " + count + "; set it to 0 to " + MAX_COUNT);
    }
  }
}
