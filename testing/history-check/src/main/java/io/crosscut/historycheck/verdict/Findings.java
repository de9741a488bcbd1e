package io.crosscut.historycheck.verdict;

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

    /**
     * The cases for which the record is not precise enough. They are not part of {@code checked}.
     */
    public long undecided;

    public final List<String> examples = new ArrayList<>();

    boolean hasMinimumCaseCount() {
      return checked > 0 && undecided <= MAX_UNDECIDED_FRACTION * (checked + undecided);
    }
  }

  private static final double MAX_UNDECIDED_FRACTION = 0.1;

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

  /**
   * Counts a case whose violation is certain, but whose success counts only if {@code decisive}.
   */
  void addBoundedCase(
      Check check, boolean satisfied, boolean decisive, Supplier<String> description) {
    if (satisfied && !decisive) {
      getCounts(check).undecided++;
    } else {
      addCase(check, satisfied, description);
    }
  }

  Counts getCounts(Check check) {
    return countsByCheck.computeIfAbsent(check, _ -> new Counts());
  }
}
