package io.crosscut.bench.workload.generator;

import io.crosscut.bench.workload.check.LatencyHistogram;
import io.crosscut.bench.workload.generator.LoadReport.ChainReport;
import io.crosscut.bench.workload.generator.LoadReport.Rates;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.IntStream;

/** One host's {@link LoadReport}, with the histograms that merging its percentiles needs. */
public record LoadSummary(
    LoadReport report, LatencyHistogram writeLatency, List<LatencyHistogram> chainLatencies) {
  /** Returns the report of the load of all {@code summaries}. */
  public static LoadReport mergeReports(List<LoadSummary> summaries) {
    List<LoadReport> reports = summaries.stream().map(LoadSummary::report).toList();
    return new LoadReport(
        reports.stream().mapToDouble(LoadReport::measuredS).max().orElse(0),
        sumRates(reports, LoadReport::offeredPerS),
        sumRates(reports, LoadReport::achievedPerS),
        LatencyHistogram.mergePercentiles(summaries.stream().map(LoadSummary::writeLatency)),
        IntStream.range(0, reports.isEmpty() ? 0 : reports.getFirst().chains().size())
            .mapToObj(chain -> mergeChain(summaries, chain))
            .toList(),
        reports.stream().mapToLong(LoadReport::failedOperationCount).sum(),
        reports.stream()
            .map(LoadReport::firstFailure)
            .filter(Objects::nonNull)
            .findFirst()
            .orElse(null));
  }

  private static ChainReport mergeChain(List<LoadSummary> summaries, int chain) {
    List<ChainReport> parts =
        summaries.stream().map(summary -> summary.report().chains().get(chain)).toList();
    return new ChainReport(
        parts.getFirst().name(),
        parts.stream().mapToLong(ChainReport::started).sum(),
        parts.stream().mapToLong(ChainReport::finished).sum(),
        parts.stream().mapToLong(ChainReport::dropped).sum(),
        LatencyHistogram.mergePercentiles(
            summaries.stream().map(summary -> summary.chainLatencies().get(chain))));
  }

  private static Rates sumRates(List<LoadReport> reports, Function<LoadReport, Rates> accessor) {
    return reports.stream()
        .map(accessor)
        .reduce(
            new Rates(0, 0, 0, 0),
            (left, right) ->
                new Rates(
                    left.rows() + right.rows(),
                    left.messages() + right.messages(),
                    left.objects() + right.objects(),
                    left.payloadBytes() + right.payloadBytes()));
  }
}
