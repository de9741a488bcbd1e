package io.crosscut.bench.run;

import org.jspecify.annotations.Nullable;

/** A measured value and its limit. {@code value} is null if the awaited event never happened. */
public record Requirement(String name, @Nullable Double value, double limit, boolean passed) {
  static Requirement requireAtMost(String name, @Nullable Double value, double limit) {
    return new Requirement(name, value, limit, value != null && value <= limit);
  }

  static Requirement requireAtLeast(String name, @Nullable Double value, double limit) {
    return new Requirement(name, value, limit, value != null && value >= limit);
  }
}
