package io.crosscut.historycheck.verdict;

import java.util.stream.LongStream;

/** Exact nearest-rank percentiles, in milliseconds. All are 0 without samples. */
record Distribution(int count, double p50, double p99, double p999, double max) {
  static Distribution fromMicros(LongStream samplesUs) {
    long[] sorted = samplesUs.sorted().toArray();
    return new Distribution(
        sorted.length,
        getPercentile(sorted, 0.5),
        getPercentile(sorted, 0.99),
        getPercentile(sorted, 0.999),
        getPercentile(sorted, 1));
  }

  private static double getPercentile(long[] sortedUs, double fraction) {
    return sortedUs.length == 0
        ? 0
        : sortedUs[(int) Math.ceil(fraction * sortedUs.length) - 1] / 1000.0;
  }
}
