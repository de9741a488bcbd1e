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

  /** Linux slews each monotonic clock by at most 500 ppm. */
  private static final double MAX_RELATIVE_DRIFT = 0.001;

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
   * <p>Its error is the greatest of {@link #boundErrorNanos} over all windows.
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
    ClockMapping line = new ClockMapping(anchor.midpointNanos(), anchor.offsetNanos(), drift, 0);
    long errorNanos =
        samples.stream().mapToLong(sample -> boundErrorNanos(line, sample)).max().orElseThrow();
    return new ClockMapping(anchor.midpointNanos(), anchor.offsetNanos(), drift, errorNanos);
  }

  /**
   * Returns the distance from {@code line} to the far end of the interval of {@code sample}. If
   * that sample was delayed, another one can give a tighter bound despite the drift between them,
   * unless {@code sample} contradicts it.
   */
  private long boundErrorNanos(ClockMapping line, Sample sample) {
    long boundNanos = Long.MAX_VALUE;
    for (Sample other : samples) {
      long distanceNanos = Math.abs(other.midpointNanos() - sample.midpointNanos());
      boundNanos =
          Math.min(
              boundNanos,
              computeResidualNanos(line, other)
                  + other.halfRoundTripNanos()
                  + Math.round((MAX_RELATIVE_DRIFT + Math.abs(line.drift())) * distanceNanos));
    }
    long residualNanos = computeResidualNanos(line, sample);
    return residualNanos - sample.halfRoundTripNanos() > boundNanos
        ? residualNanos + sample.halfRoundTripNanos()
        : boundNanos;
  }

  private static long computeResidualNanos(ClockMapping line, Sample sample) {
    return Math.abs(
        line.toObserverNanos(sample.midpointNanos())
            - sample.midpointNanos()
            - sample.offsetNanos());
  }

  private static Sample findBestSample(List<Sample> candidates) {
    return Collections.min(candidates, Comparator.comparingLong(Sample::halfRoundTripNanos));
  }
}
