package io.crosscut.bench.workload.check;

/**
 * How much a check covered.
 *
 * @param writes the writes found in a cut
 * @param dependencies the pairs of such a write and a direct predecessor
 */
public record CheckedCounts(long cuts, long writes, long dependencies) {
  public CheckedCounts add(CheckedCounts other) {
    return new CheckedCounts(
        cuts + other.cuts, writes + other.writes, dependencies + other.dependencies);
  }
}
