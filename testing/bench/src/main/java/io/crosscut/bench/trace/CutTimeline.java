package io.crosscut.bench.trace;

import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/**
 * Where the time of the cuts went; docs/reference/reports.md describes the fields. Times count from
 * the proposal of the epoch that ends a cut.
 */
public record CutTimeline(int cutCount, List<Phase> phases, List<Straggler> stragglers) {
  /** A time in the median cut, and in the cut at the 99th percentile. */
  public record Quantiles(double p50, double p99) {
    private String format() {
      return String.format(Locale.ROOT, "%.1f / %.1f", p50, p99);
    }
  }

  /**
   * When half, 90% and all of the sources had finished {@code phase}.
   *
   * @param meanMs its mean duration, without the last tenth of each cut's sources
   */
  public record Phase(
      CutPhase phase,
      String activity,
      Quantiles halfMs,
      Quantiles ninetyPercentMs,
      Quantiles lastMs,
      double meanMs) {}

  /**
   * In {@code cutCount} of the slowest cuts, {@code source} was stored last, and had lost most time
   * in {@code phase}, which ended on {@code node}.
   *
   * @param meanExcessMs the duration of that phase less its median
   */
  public record Straggler(
      String source, CutPhase phase, String node, int cutCount, double meanExcessMs) {}

  public List<String> formatLines() {
    String columns = "%-10s %15s %15s %15s %7s  %s";
    return Stream.of(
            Stream.of(
                cutCount + " cuts; ms until the sources had finished each phase, p50 / p99",
                columns.formatted("phase", "half", "90%", "last", "mean", "activity")),
            phases.stream()
                .map(
                    phase ->
                        columns.formatted(
                            formatName(phase.phase()),
                            phase.halfMs().format(),
                            phase.ninetyPercentMs().format(),
                            phase.lastMs().format(),
                            String.format(Locale.ROOT, "%.1f", phase.meanMs()),
                            phase.activity())),
            stragglers.stream()
                .map(
                    straggler ->
                        String.format(
                            Locale.ROOT,
                            "%s was last in %d slow cuts: +%.1f ms in %s on %s",
                            straggler.source(),
                            straggler.cutCount(),
                            straggler.meanExcessMs(),
                            formatName(straggler.phase()),
                            straggler.node())))
        .flatMap(lines -> lines)
        .toList();
  }

  private static String formatName(CutPhase phase) {
    return phase.name().toLowerCase(Locale.ROOT);
  }
}
