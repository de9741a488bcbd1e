package io.crosscut.bench.run;

import io.crosscut.bench.workload.check.ViolationType;
import io.crosscut.bench.workload.check.Violations;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Collects a run's violations by check, and its other errors. Thread-safe. */
final class Findings {
  static final String DURABILITY = ViolationType.Check.DURABILITY.toString();
  static final String IMMUTABILITY = ViolationType.Check.IMMUTABILITY.toString();
  static final String WRITE_STALL = "write_stall";

  private static final int MAX_EXAMPLE_COUNT = 50;

  private final Map<String, Long> counts = new LinkedHashMap<>();
  private final List<String> examples = new ArrayList<>();
  private final List<String> errors = new ArrayList<>();

  Findings() {
    Stream.of(ViolationType.Check.values()).forEach(check -> counts.put(check.toString(), 0L));
    counts.put(WRITE_STALL, 0L);
  }

  void addViolation(String check, String description) {
    addViolations(check, 1, description);
  }

  synchronized void addViolations(String check, long count, String description) {
    if (count > 0) {
      counts.merge(check, count, Long::sum);
      examples.add(check + ": " + description);
    }
  }

  synchronized void addViolations(Violations violations) {
    violations
        .getCounts()
        .forEach((type, count) -> counts.merge(type.getCheck().toString(), count, Long::sum));
    examples.addAll(violations.getExamples());
  }

  /** Adds a failure that is none of the checks, such as a node's crash. */
  synchronized void addError(String description) {
    errors.add(description);
  }

  synchronized Map<String, Long> getCounts() {
    return new LinkedHashMap<>(counts);
  }

  synchronized List<String> listExamples() {
    return examples.stream().limit(MAX_EXAMPLE_COUNT).toList();
  }

  synchronized List<String> listErrors() {
    return List.copyOf(errors);
  }
}
