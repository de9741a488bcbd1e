package io.crosscut.bench.workload;

import static com.fasterxml.jackson.annotation.JsonFormat.Feature.ACCEPT_SINGLE_VALUE_AS_ARRAY;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A {@code [[chain]]} table: a causally ordered sequence of operations, and when its instances
 * start.
 *
 * @param rate {@code [time, chains per second]} points, or one number for a constant rate
 * @param repeat a Boolean, or the Integer number of iterations
 */
public record ChainSpec(
    String name,
    @JsonFormat(with = ACCEPT_SINGLE_VALUE_AS_ARRAY) List<List<Double>> rate,
    @Nullable Arrivals arrivals,
    @Nullable Pulse pulse,
    @JsonFormat(with = ACCEPT_SINGLE_VALUE_AS_ARRAY) List<Double> onceAtS,
    @Nullable Consume consume,
    @Nullable Object repeat,
    @Nullable String exclusive,
    List<StepSpec> steps) {

  /** The name by which steps refer to the message that started an instance. */
  public static final String TRIGGER = "trigger";

  /** The spacing of the instances that {@code rate} starts. */
  public enum Arrivals {
    POISSON,
    EVEN;

    @JsonValue
    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** Moves {@code share} of each period's arrivals into its first {@code widthMs}. */
  public record Pulse(double periodMs, double widthMs, double share) {}

  /** Starts one instance for each message of {@code topic}. */
  public record Consume(String topic, String group) {}

  public Arrivals getArrivals() {
    return requireNonNullElse(arrivals, Arrivals.POISSON);
  }

  /** Returns {@code rate} as {@code [time, chains per second]} points. */
  public List<List<Double>> getRatePoints() {
    return rate.size() == 1 && rate.getFirst().size() == 1
        ? List.of(List.of(0.0, rate.getFirst().getFirst()))
        : rate;
  }

  /**
   * Returns how often an instance runs its steps; {@code Long.MAX_VALUE} means until the end of
   * load.
   */
  public long getIterationCount() {
    if (repeat instanceof Number count) {
      return count.longValue();
    }
    return repeat instanceof Boolean isRepeated && isRepeated ? Long.MAX_VALUE : 1;
  }

  /** Returns the index of the step named {@code id}, or -1. */
  public int findStepIndex(String id) {
    return IntStream.range(0, steps.size())
        .filter(index -> id.equals(steps.get(index).id()))
        .findFirst()
        .orElse(-1);
  }

  ChainSpec scale(double factor) {
    return new ChainSpec(
        name,
        getRatePoints().stream()
            .map(point -> List.of(point.get(0), point.get(1) * factor))
            .toList(),
        arrivals,
        pulse,
        onceAtS,
        consume,
        repeat,
        exclusive,
        steps);
  }
}
