package io.crosscut.protocol.frame;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** An immutable set of integers, stored as sorted ranges. */
public final class IntervalSet {
  /** The values from {@code first} to {@code last}, both included. */
  public record Range(long first, long last) {}

  public static final IntervalSet EMPTY = new IntervalSet(new long[0]);

  /** Strictly increasing: each range's first value, then the value after its last. */
  private final long[] bounds;

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  private IntervalSet(long[] bounds) {
    boolean isValid = bounds.length % 2 == 0;
    for (int index = 1; index < bounds.length; index++) {
      isValid &= bounds[index - 1] < bounds[index];
    }
    if (!isValid) {
      throw new IllegalArgumentException(
          "bounds must be an even number of strictly increasing values");
    }
    this.bounds = bounds;
  }

  @JsonValue
  long[] getBounds() {
    return bounds;
  }

  public boolean contains(long value) {
    return countBoundsUpTo(value) % 2 == 1;
  }

  /** Returns the values from {@code first} to {@code last}; none if {@code last < first}. */
  public static IntervalSet ofRange(long first, long last) {
    return last < first ? EMPTY : new IntervalSet(new long[] {first, last + 1});
  }

  public boolean isEmpty() {
    return bounds.length == 0;
  }

  /** Returns the greatest value, or 0 if this set is empty. */
  public long getLast() {
    return isEmpty() ? 0 : bounds[bounds.length - 1] - 1;
  }

  public List<Range> listRanges() {
    return IntStream.range(0, bounds.length / 2)
        .mapToObj(index -> new Range(bounds[2 * index], bounds[2 * index + 1] - 1))
        .toList();
  }

  /** Returns this set with {@code value} added. */
  public IntervalSet add(long value) {
    return unite(ofRange(value, value));
  }

  public IntervalSet unite(IntervalSet other) {
    return combineSets(other, (inThis, inOther) -> inThis || inOther);
  }

  public IntervalSet intersect(IntervalSet other) {
    return combineSets(other, (inThis, inOther) -> inThis && inOther);
  }

  public IntervalSet subtract(IntervalSet other) {
    return combineSets(other, (inThis, inOther) -> inThis && !inOther);
  }

  public long countValues() {
    return listRanges().stream().mapToLong(range -> range.last() - range.first() + 1).sum();
  }

  /**
   * Returns the smallest superset that has at most {@code maxRangeCount} ranges, which is positive.
   */
  public IntervalSet limitRangeCount(int maxRangeCount) {
    int rangeCount = bounds.length / 2;
    if (rangeCount <= maxRangeCount) {
      return this;
    }
    // The sort is stable, so the lowest of equally long gaps is filled first.
    return IntStream.range(1, rangeCount)
        .mapToObj(index -> ofRange(bounds[2 * index - 1], bounds[2 * index] - 1))
        .sorted(Comparator.comparingLong(IntervalSet::countValues))
        .limit(rangeCount - maxRangeCount)
        .reduce(this, IntervalSet::unite);
  }

  /** Returns the least value from {@code start} on that is not in this set. */
  public long findFirstAbsent(long start) {
    int index = countBoundsUpTo(start);
    return index % 2 == 1 ? bounds[index] : start;
  }

  /**
   * Returns the least value from {@code start} on that is in this set, or {@code Long.MAX_VALUE}.
   */
  public long findFirstPresent(long start) {
    int index = countBoundsUpTo(start);
    if (index % 2 == 1) {
      return start;
    }
    return index < bounds.length ? bounds[index] : Long.MAX_VALUE;
  }

  private int countBoundsUpTo(long value) {
    int index = Arrays.binarySearch(bounds, value);
    return index >= 0 ? index + 1 : -index - 1;
  }

  private IntervalSet combineSets(IntervalSet other, BiPredicate<Boolean, Boolean> isMember) {
    long[] result = new long[bounds.length + other.bounds.length];
    int resultCount = 0;
    int index = 0;
    int otherIndex = 0;
    while (index < bounds.length || otherIndex < other.bounds.length) {
      long value =
          Math.min(
              index < bounds.length ? bounds[index] : Long.MAX_VALUE,
              otherIndex < other.bounds.length ? other.bounds[otherIndex] : Long.MAX_VALUE);
      index += index < bounds.length && bounds[index] == value ? 1 : 0;
      otherIndex += otherIndex < other.bounds.length && other.bounds[otherIndex] == value ? 1 : 0;
      if (isMember.test(index % 2 == 1, otherIndex % 2 == 1) != (resultCount % 2 == 1)) {
        result[resultCount++] = value;
      }
    }
    return new IntervalSet(Arrays.copyOf(result, resultCount));
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof IntervalSet set && Arrays.equals(bounds, set.bounds);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(bounds);
  }

  @Override
  public String toString() {
    return listRanges().stream()
        .map(range -> range.first() + (range.last() > range.first() ? " to " + range.last() : ""))
        .collect(Collectors.joining(", "));
  }
}
