package io.crosscut.bench.hosts;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * Estimates the observer's clock from round trips, by Cristian's algorithm. The observer read its
 * clock between a sample's send and receive times, so each sample bounds the offset without any
 * assumption about the path. Thread-safe.
 */
final class ClockSamples {
  private static final long WINDOW_NANOS = SECONDS.toNanos(2);

  /** Below this, the noise of two samples would outweigh the drift between them. */
  private static final long MIN_DRIFT_BASELINE_NANOS = SECONDS.toNanos(5);

  private record Sample(long midpointNanos, long offsetNanos, long halfRoundTripNanos) {}

  /** The sample with the shortest round trip in each window, oldest first. */
  private final List<Sample> samples = new ArrayList<>();

  private long windowStartNanos;

  synchronized void addSample(long sentNanos, long observerNanos, long receivedNanos) {
    long halfRoundTripNanos = Math.ceilDiv(receivedNanos - sentNanos, 2);
    long midpointNanos = sentNanos + halfRoundTripNanos;
    Sample sample = new Sample(midpointNanos, observerNanos - midpointNanos, halfRoundTripNanos);
    if (samples.isEmpty() || receivedNanos - windowStartNanos >= WINDOW_NANOS) {
      windowStartNanos = receivedNanos;
      samples.add(sample);
    } else if (halfRoundTripNanos < samples.getLast().halfRoundTripNanos()) {
      samples.set(samples.size() - 1, sample);
    }
  }

  synchronized boolean isEmpty() {
    return samples.isEmpty();
  }

  /**
   * Returns the line through the best samples of the first and the last third.
   *
   * <p>Its error is the greatest distance from the line to the far end of a sample's interval, over
   * all windows. A sample that was delayed more than twice as long as the median, as in a
   * partition, says little about the clock, and counts only if its interval excludes the line.
   */
  synchronized ClockMapping fitMapping() {
    int thirdCount = Math.ceilDiv(samples.size(), 3);
    Sample first = findBestSample(samples.subList(0, thirdCount));
    Sample last = findBestSample(samples.subList(samples.size() - thirdCount, samples.size()));
    long baselineNanos = last.midpointNanos() - first.midpointNanos();
    boolean fitsDrift = baselineNanos >= MIN_DRIFT_BASELINE_NANOS;
    Sample anchor = fitsDrift ? first : findBestSample(samples);
    double drift =
        fitsDrift ? (double) (last.offsetNanos() - first.offsetNanos()) / baselineNanos : 0;
    long medianNanos =
        samples.stream()
            .mapToLong(Sample::halfRoundTripNanos)
            .sorted()
            .toArray()[samples.size() / 2];
    long errorNanos = 0;
    for (Sample sample : samples) {
      long residualNanos =
          Math.abs(
              anchor.offsetNanos()
                  + Math.round(drift * (sample.midpointNanos() - anchor.midpointNanos()))
                  - sample.offsetNanos());
      if (sample.halfRoundTripNanos() <= Math.max(2 * medianNanos, residualNanos)) {
        errorNanos = Math.max(errorNanos, residualNanos + sample.halfRoundTripNanos());
      }
    }
    return new ClockMapping(anchor.midpointNanos(), anchor.offsetNanos(), drift, errorNanos);
  }

  private static Sample findBestSample(List<Sample> candidates) {
    return Collections.min(candidates, Comparator.comparingLong(Sample::halfRoundTripNanos));
  }
}
