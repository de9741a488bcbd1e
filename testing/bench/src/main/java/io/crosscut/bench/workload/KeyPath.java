package io.crosscut.bench.workload;

import io.crosscut.platform.InvalidKeyException;
import java.math.BigDecimal;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Identifies a key of a workload file, and throws validation errors that name it. */
record KeyPath(String path) {
  KeyPath resolveKey(String key) {
    return new KeyPath(path.isEmpty() ? key : path + "." + key);
  }

  KeyPath resolveElement(String key, int index) {
    return resolveKey(key + "[" + index + "]");
  }

  /** Throws unless {@code condition} holds. {@code problem} states the cause and the remedy. */
  void require(boolean condition, String key, String problem) {
    if (!condition) {
      throw new InvalidKeyException(resolveKey(key).path, problem);
    }
  }

  void requirePresent(String key, @Nullable Object value, String requiredBy) {
    require(value != null, key, "is missing; add it, because " + requiredBy + " needs it");
  }

  void requireAbsent(String key, boolean isPresent, String context) {
    require(!isPresent, key, "does not apply to " + context + "; remove it");
  }

  /** Checks that {@code value} is absent or from {@code min} to {@code max}. */
  void requireRange(String key, @Nullable Number value, double min, double max) {
    if (value != null) {
      double number = value.doubleValue();
      require(
          number >= min && number <= max,
          key,
          "is "
              + formatNumber(number)
              + "; use a value from "
              + formatNumber(min)
              + " to "
              + formatNumber(max));
    }
  }

  /**
   * Checks that {@code bounds} is empty, one number, or {@code [min, max]} within the given range.
   */
  void requireInterval(String key, List<Double> bounds, double min, double max) {
    bounds.forEach(bound -> requireRange(key, bound, min, max));
    require(
        bounds.isEmpty() || (bounds.size() <= 2 && bounds.getFirst() <= bounds.getLast()),
        key,
        "is " + bounds + "; write [min, max] with min at most max");
  }

  /** Checks that {@code name} is absent or one of {@code names}, which {@code table} defines. */
  void requireName(String key, @Nullable String name, Collection<String> names, String table) {
    require(
        name == null || names.contains(name),
        key,
        "refers to '"
            + name
            + "', which is not in "
            + table
            + "; define it there"
            + (names.isEmpty() ? "" : " or use one of " + names));
  }

  private static String formatNumber(double number) {
    return Double.isFinite(number)
        ? BigDecimal.valueOf(number).stripTrailingZeros().toPlainString()
        : Double.toString(number);
  }
}
