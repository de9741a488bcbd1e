package io.crosscut.promisecheck.verdict;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Counts what each check examined and found. */
final class Findings {
  /** The result of one check. */
  static final class Counts {
    public long checked;
    public long violations;
    public final List<String> examples = new ArrayList<>();
  }

  private static final int MAX_EXAMPLE_COUNT = 5;

  private final Map<Check, Counts> countsByCheck = new EnumMap<>(Check.class);

  /** Counts one case of {@code check}, which is a violation unless {@code satisfied}. */
  void addCase(Check check, boolean satisfied, Supplier<String> description) {
    Counts counts = getCounts(check);
    counts.checked++;
    if (!satisfied && counts.violations++ < MAX_EXAMPLE_COUNT) {
      counts.examples.add(description.get());
    }
  }

  Counts getCounts(Check check) {
    return countsByCheck.computeIfAbsent(check, _ -> new Counts());
  }
}
