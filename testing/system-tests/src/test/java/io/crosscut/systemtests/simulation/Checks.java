package io.crosscut.systemtests.simulation;

import java.util.Locale;

/** Assertions that build their message only on failure, because they run millions of times. */
final class Checks {
  private Checks() {}

  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not on the class path.
  static void requireTrue(boolean condition, String format, Object... arguments) {
    if (!condition) {
      throw new AssertionError(String.format(Locale.ROOT, format, arguments));
    }
  }
}
