package io.crosscut.historycheck.verdict;

import io.crosscut.historycheck.history.Event.StatusReading;
import java.util.OptionalLong;

/** The reported age of one status reading, and the bounds on the loss window at its time. */
record FreshnessSample(
    long timeUs,
    long savedEpoch,
    OptionalLong reportedAgeUs,
    OptionalLong minimumLossUs,
    OptionalLong maximumLossUs) {
  static final String CSV_HEADER = "time_us,saved_epoch,reported_age_us,loss_window_estimate_us";

  static FreshnessSample fromReading(StatusReading reading, CutSequence cuts) {
    Long ageUs = reading.ageUs();
    return new FreshnessSample(
        reading.receivedUs(),
        reading.savedEpoch(),
        ageUs == null ? OptionalLong.empty() : OptionalLong.of(ageUs),
        cuts.getMinimumLossUs(reading.savedEpoch(), reading.printedAfterUs()),
        cuts.getMaximumLossUs(reading.savedEpoch(), reading.receivedUs()));
  }

  /** Returns the midpoint of the bounds, which is exact if the link's delay is symmetric. */
  OptionalLong estimateLossUs() {
    return minimumLossUs.isPresent() && maximumLossUs.isPresent()
        ? OptionalLong.of((minimumLossUs.getAsLong() + maximumLossUs.getAsLong()) / 2)
        : OptionalLong.empty();
  }

  String formatCsv() {
    return timeUs
        + ","
        + savedEpoch
        + ","
        + formatField(reportedAgeUs)
        + ","
        + formatField(estimateLossUs());
  }

  private static String formatField(OptionalLong value) {
    return value.isPresent() ? Long.toString(value.getAsLong()) : "";
  }
}
