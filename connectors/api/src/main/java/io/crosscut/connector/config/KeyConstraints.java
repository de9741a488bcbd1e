package io.crosscut.connector.config;

import io.crosscut.platform.InvalidKeyException;
import org.jspecify.annotations.Nullable;

/** Constraints on configuration values. Each throws {@link InvalidKeyException}. */
public final class KeyConstraints {
  /** 100 years, which a count of nanoseconds can still represent. */
  public static final long MAX_RETENTION_S = 3_155_760_000L;

  public static final long MIN_LIMIT_BYTES = 1_000_000;

  private KeyConstraints() {}

  /** Unless {@code condition} holds, refuses {@code key} with the formatted cause and remedy. */
  @SuppressWarnings("AnnotateFormatMethod") // The annotation would be a dependency for one method.
  public static void require(boolean condition, String key, String format, Object... arguments) {
    if (!condition) {
      throw new InvalidKeyException(key, String.format(format, arguments));
    }
  }

  /** Accepts a null {@code value}, which is an absent key. */
  public static void requireAtLeast(String key, @Nullable Number value, long minimum) {
    if (value != null) {
      require(Double.isFinite(value.doubleValue()), key, "is %s; set it to a finite number", value);
      require(
          value.doubleValue() >= (double) minimum,
          key,
          "is %s; set it to %s or more",
          value,
          minimum);
    }
  }

  public static void validateRetention(String key, @Nullable Double seconds) {
    if (seconds != null) {
      require(
          seconds >= 0.001 && seconds <= MAX_RETENTION_S,
          key,
          "is %s; set it to between 0.001 and %s",
          seconds,
          MAX_RETENTION_S);
    }
  }
}
