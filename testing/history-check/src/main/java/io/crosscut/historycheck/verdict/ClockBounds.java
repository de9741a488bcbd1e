package io.crosscut.historycheck.verdict;

import io.crosscut.historycheck.history.Event.ClockProbe;
import io.crosscut.historycheck.support.InputException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Bounds the observer's time at an instant of a recorder's clock. It assumes only that no message
 * arrives before it is sent, and that the two clocks differ in rate by at most {@link #MAX_DRIFT}.
 */
final class ClockBounds {
  private static final double MAX_DRIFT = 0.002;

  /** Every probe gives a valid bound, so using only the nearby ones costs precision at most. */
  private static final int NEIGHBOR_COUNT = 8;

  private final List<ClockProbe> probes;
  private final long[] sendTimesUs;

  ClockBounds(List<ClockProbe> unsortedProbes) {
    if (unsortedProbes.isEmpty()) {
      throw new InputException(
          "a recorder has no clock probe; repeat the run, and let each recorder run for a second or"
              + " more");
    }
    probes = unsortedProbes.stream().sorted(Comparator.comparingLong(ClockProbe::sentUs)).toList();
    sendTimesUs = probes.stream().mapToLong(ClockProbe::sentUs).toArray();
    for (long timeUs : sendTimesUs) {
      if (getEarliestUs(timeUs) > getLatestUs(timeUs)) {
        throw new InputException(
            "the clock probes near sent_us "
                + timeUs
                + " contradict each other; repeat the run without rebooting or suspending a"
                + " recorder's or the observer's machine");
      }
    }
  }

  long getEarliestUs(long localUs) {
    return streamNeighbors(localUs)
        .mapToLong(probe -> extrapolateTime(probe, localUs - probe.receivedUs(), -1))
        .max()
        .orElseThrow();
  }

  long getLatestUs(long localUs) {
    return streamNeighbors(localUs)
        .mapToLong(probe -> extrapolateTime(probe, localUs - probe.sentUs(), 1))
        .min()
        .orElseThrow();
  }

  private static long extrapolateTime(ClockProbe probe, long elapsedUs, int driftSign) {
    return probe.observerUs()
        + elapsedUs
        + driftSign * (long) Math.ceil(Math.abs(elapsedUs * MAX_DRIFT));
  }

  private Stream<ClockProbe> streamNeighbors(long localUs) {
    int searchResult = Arrays.binarySearch(sendTimesUs, localUs);
    int index = searchResult < 0 ? -searchResult - 1 : searchResult;
    return probes
        .subList(
            Math.max(0, index - NEIGHBOR_COUNT), Math.min(probes.size(), index + NEIGHBOR_COUNT))
        .stream();
  }
}
