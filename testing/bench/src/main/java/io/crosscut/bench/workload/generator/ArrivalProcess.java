package io.crosscut.bench.workload.generator;

import io.crosscut.bench.workload.ChainSpec;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Yields the start times of a chain's instances in ascending order, in seconds from the start of
 * load.
 */
final class ArrivalProcess {
  /** A part of the rate curve, on which the rate is linear. */
  private record Segment(double startS, double endS, double startRate, double endRate) {
    double getArrivalCount() {
      return (endS - startS) * (startRate + endRate) / 2;
    }

    /** Returns the time at which the rate's integral from {@code startS} reaches {@code count}. */
    double findTimeS(double count) {
      double slope = (endRate - startRate) / (endS - startS);
      double rate = Math.sqrt(Math.max(0, startRate * startRate + 2 * slope * count));
      return count == 0 ? startS : startS + 2 * count / (startRate + rate);
    }
  }

  private final ChainSpec chain;
  private final double durationS;
  private final SplittableRandom random;
  private final Deque<Segment> segments = new ArrayDeque<>();
  private final Deque<Double> listedTimesS;
  private double consumedCount;
  private double nextRateTimeS;

  ArrivalProcess(ChainSpec chain, double durationS, SplittableRandom random) {
    this.chain = chain;
    this.durationS = durationS;
    this.random = random;
    List<List<Double>> points = chain.getRatePoints();
    boolean startsOnlyByRepeat =
        points.isEmpty() && chain.onceAtS().isEmpty() && chain.consume() == null;
    listedTimesS =
        new ArrayDeque<>(
            startsOnlyByRepeat ? List.of(0.0) : chain.onceAtS().stream().sorted().toList());
    for (int index = 0; index < points.size(); index++) {
      List<Double> point = points.get(index);
      // The last rate continues to the end of load.
      List<Double> nextPoint =
          index + 1 < points.size() ? points.get(index + 1) : List.of(durationS, point.get(1));
      if (point.get(0) < nextPoint.get(0)) {
        segments.add(new Segment(point.get(0), nextPoint.get(0), point.get(1), nextPoint.get(1)));
      }
    }
    nextRateTimeS =
        advanceBy(chain.getArrivals() == ChainSpec.Arrivals.EVEN ? 0.5 : random.nextExponential());
  }

  /** Returns the next start time, or infinity if none is left before the end of load. */
  double drawTimeS() {
    double timeS = nextRateTimeS;
    if (!listedTimesS.isEmpty() && listedTimesS.getFirst() <= timeS) {
      timeS = listedTimesS.removeFirst();
    } else {
      nextRateTimeS =
          advanceBy(chain.getArrivals() == ChainSpec.Arrivals.EVEN ? 1 : random.nextExponential());
    }
    return timeS < durationS ? timeS : Double.POSITIVE_INFINITY;
  }

  private double advanceBy(double count) {
    consumedCount += count;
    while (!segments.isEmpty() && consumedCount >= segments.getFirst().getArrivalCount()) {
      consumedCount -= segments.removeFirst().getArrivalCount();
    }
    return segments.isEmpty()
        ? Double.POSITIVE_INFINITY
        : applyPulse(segments.getFirst().findTimeS(consumedCount));
  }

  /**
   * Maps the first {@code share} of a period onto its first {@code width_ms}, and the rest onto the
   * rest.
   */
  private double applyPulse(double timeS) {
    ChainSpec.Pulse pulse = chain.pulse();
    if (pulse == null) {
      return timeS;
    }
    double periodCount = timeS * 1000 / pulse.periodMs();
    double phase = periodCount - Math.floor(periodCount);
    double offsetMs =
        phase < pulse.share()
            ? pulse.widthMs() * phase / pulse.share()
            : pulse.widthMs()
                + (pulse.periodMs() - pulse.widthMs())
                    * (phase - pulse.share())
                    / (1 - pulse.share());
    return (Math.floor(periodCount) * pulse.periodMs() + offsetMs) / 1000;
  }
}
