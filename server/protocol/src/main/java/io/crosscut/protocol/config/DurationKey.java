package io.crosscut.protocol.config;

import io.crosscut.connector.config.KeyConstraints;
import io.crosscut.platform.InvalidKeyException;
import java.time.Duration;
import java.util.Optional;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A duration of {@code crosscut.toml}. Its {@code key} takes a string with a unit, and its {@code
 * numericKey} a number in the unit that ends that key. {@link ClusterConfig} has the number.
 */
enum DurationKey {
  EPOCH_INTERVAL("epoch_interval", "ms", 10, Integer.MAX_VALUE),
  MAX_CLOCK_ERROR("max_clock_error", "ms", 0, Integer.MAX_VALUE),

  RETENTION("retention", "s", 1, KeyConstraints.MAX_RETENTION_S * 1000);

  final String key;
  final String numericKey;
  final long minMs;
  final long maxMs;

  DurationKey(String key, String unit, long minMs, long maxMs) {
    this.key = key;
    numericKey = key + "_" + unit;
    this.minMs = minMs;
    this.maxMs = maxMs;
  }

  /** Returns the duration that has {@code name} as either of its keys. */
  static Optional<DurationKey> findByName(String name) {
    return Stream.of(values())
        .filter(duration -> duration.key.equals(name) || duration.numericKey.equals(name))
        .findFirst();
  }

  /**
   * Replaces each duration with a unit by its numeric key, or throws {@link InvalidKeyException}.
   */
  static void convertDurations(JsonNode root) {
    Stream.of(values()).forEach(duration -> duration.convertValue(root, ""));
    RETENTION.convertValue(root.path("archive"), "archive.");
  }

  /** Acts like {@link #convertDurations} on the durations that are components of {@code type}. */
  static void convertTables(JsonNode tables, String tableName, Class<?> type) {
    for (DurationKey duration : values()) {
      if (TomlFiles.hasKey(type, duration.numericKey)) {
        for (int index = 0; index < tables.size(); index++) {
          duration.convertValue(tables.path(index), tableName + "[" + index + "].");
        }
      }
    }
  }

  private void convertValue(JsonNode table, String prefix) {
    if (table.has(key) && table.has(numericKey)) {
      throw new InvalidKeyException(
          prefix + key, "repeats " + numericKey + "; remove one of the two");
    }
    JsonNode numeric = table.path(numericKey);
    boolean numericKeyHasUnit =
        numeric.isString() && numeric.asString().matches("(?s).*[A-Za-z]\\h*");
    if (table instanceof ObjectNode object && (table.has(key) || numericKeyHasUnit)) {
      String name = numericKeyHasUnit ? numericKey : key;
      long milliseconds = parseMilliseconds(prefix + name, object.remove(name));
      if (this == RETENTION) {
        object.put(numericKey, milliseconds / 1e3);
      } else {
        object.put(numericKey, milliseconds);
      }
    }
  }

  private long parseMilliseconds(String path, JsonNode value) {
    if (!value.isString()) {
      throw new InvalidKeyException(
          path, "has no unit; write a quoted duration, such as \"250ms\" or \"35d\"");
    }
    Duration duration;
    try {
      duration = Durations.parseDuration(value.asString());
    } catch (IllegalArgumentException e) {
      throw new InvalidKeyException(path, String.valueOf(e.getMessage()));
    }
    long milliseconds = duration.toMillis();
    if (milliseconds < minMs
        || milliseconds > maxMs
        || !duration.equals(Duration.ofMillis(milliseconds))) {
      throw new InvalidKeyException(
          path,
          "is %s; set it to whole milliseconds between %s and %s"
              .formatted(value, Durations.formatDuration(minMs), Durations.formatDuration(maxMs)));
    }
    return milliseconds;
  }
}
