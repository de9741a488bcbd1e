package io.crosscut.bench.workload.check;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Thread-safe violation counts, with a few examples of each type. */
public final class Violations {
  private static final int MAX_EXAMPLES_PER_TYPE = 3;

  private final Map<ViolationType, Long> counts = new EnumMap<>(ViolationType.class);
  private final Map<ViolationType, List<String>> examples = new EnumMap<>(ViolationType.class);

  /** The form in which violations travel between hosts. */
  record Encoding(Map<ViolationType, Long> counts, Map<ViolationType, List<String>> examples) {}

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static Violations decode(Encoding encoding) {
    Violations violations = new Violations();
    violations.counts.putAll(encoding.counts());
    violations.examples.putAll(encoding.examples());
    return violations;
  }

  @JsonValue
  synchronized Encoding encode() {
    return new Encoding(counts, examples);
  }

  synchronized void addViolation(ViolationType type, Supplier<String> description) {
    if (counts.merge(type, 1L, Long::sum) <= MAX_EXAMPLES_PER_TYPE) {
      examples.computeIfAbsent(type, _ -> new ArrayList<>()).add(type + ": " + description.get());
    }
  }

  /** Adds the counts and examples of {@code other}, which must no longer change. */
  public synchronized void addAll(Violations other) {
    other.getCounts().forEach((type, count) -> counts.merge(type, count, Long::sum));
    other.examples.forEach(
        (type, descriptions) -> {
          List<String> merged = examples.computeIfAbsent(type, _ -> new ArrayList<>());
          descriptions.stream().limit(MAX_EXAMPLES_PER_TYPE - merged.size()).forEach(merged::add);
        });
  }

  /** Returns the nonzero counts. */
  public synchronized Map<ViolationType, Long> getCounts() {
    return new EnumMap<>(counts);
  }

  public synchronized long getCount(ViolationType type) {
    return counts.getOrDefault(type, 0L);
  }

  public synchronized long getCount(ViolationType.Check check) {
    return counts.entrySet().stream()
        .filter(entry -> entry.getKey().getCheck() == check)
        .mapToLong(Map.Entry::getValue)
        .sum();
  }

  public synchronized long getTotalCount() {
    return counts.values().stream().mapToLong(count -> count).sum();
  }

  public synchronized List<String> getExamples() {
    return examples.values().stream().flatMap(List::stream).toList();
  }

  @Override
  public String toString() {
    return getCounts() + " " + getExamples();
  }
}
