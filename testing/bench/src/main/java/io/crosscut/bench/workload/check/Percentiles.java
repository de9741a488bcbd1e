package io.crosscut.bench.workload.check;

import org.HdrHistogram.Histogram;

/** A distribution in milliseconds, in the shape of the report. */
public record Percentiles(double p50, double p99, double p999, double max) {
  public static Percentiles fromMicros(Histogram micros) {
    return new Percentiles(
        micros.getValueAtPercentile(50) / 1e3,
        micros.getValueAtPercentile(99) / 1e3,
        micros.getValueAtPercentile(99.9) / 1e3,
        micros.getMaxValue() / 1e3);
  }
}
