package io.crosscut.admin;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.platform.Clock;
import io.crosscut.protocol.message.CatalogProtocol.NodeReport;
import io.crosscut.protocol.message.ClockReading;
import io.crosscut.protocol.message.EpochRecord;
import io.crosscut.protocol.message.Watermark;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * Computes a watermark's age by the standbys' clocks and by the reader's, which includes a pause of
 * all standbys. See journal/kb20-paused-quorum.md.
 */
final class AgeCalculator {
  /** Exceeds the time for which coordinators extrapolate a beacon from before a pause. */
  private static final long OFFSET_WINDOW_NANOS = SECONDS.toNanos(1);

  private static final int MAX_SAMPLE_COUNT = 64;

  /** A greater advance of the wall clock against the monotonic one can be the end of a pause. */
  private static final long MAX_WALL_CLOCK_STEP_NANOS = SECONDS.toNanos(1);

  private record OffsetSample(long standbyNanos, long offsetNanos) {}

  private final Clock clock;
  private final Map<String, ClockOffset> offsetsByNode = new HashMap<>();
  private long wallOffsetNanos;

  AgeCalculator(Clock clock) {
    this.clock = clock;
    wallOffsetNanos = readWallOffsetNanos();
  }

  /** Returns the age of {@code watermark} by the clock of {@code node}, whose own may differ. */
  static OptionalLong computeNodeAgeNanos(String node, NodeReport report, Watermark watermark) {
    Long ageNanos = report.provenAgeNanos();
    if (ageNanos == null) {
      return OptionalLong.empty();
    }
    ClockReading reported = findOrigin(node, report.watermark()).orElse(null);
    ClockReading origin = findOrigin(node, watermark).orElse(null);
    if (reported == null || origin == null || !origin.bootId().equals(reported.bootId())) {
      return report.watermark().epoch() <= watermark.epoch()
          ? OptionalLong.of(ageNanos)
          : OptionalLong.empty();
    }
    long shiftedNanos =
        ageNanos + ClockReading.addDriftMargin(reported.monotonicNanos() - origin.monotonicNanos());
    // The origin of a newer watermark can follow the report.
    return OptionalLong.of(Math.max(0, shiftedNanos));
  }

  /** Compares the clock of {@code node} with the reader's. Call it when {@code report} arrives. */
  synchronized void recordReport(String node, NodeReport report) {
    detectWallClockStep();
    Long ageNanos = report.provenAgeNanos();
    ClockReading origin = findOrigin(node, report.watermark()).orElse(null);
    if (ageNanos == null || origin == null) {
      return;
    }
    long elapsedNanos = ageNanos - ageNanos / (ClockReading.DRIFT_DIVISOR + 1);
    ClockOffset offset = offsetsByNode.get(node);
    if (offset == null || !offset.bootId.equals(origin.bootId())) {
      offset = new ClockOffset(origin.bootId());
      offsetsByNode.put(node, offset);
    }
    offset.addSample(
        origin.monotonicNanos() + elapsedNanos, origin.monotonicNanos(), clock.getMonotonicNanos());
  }

  /**
   * Returns the age of {@code watermark} at {@code requestedAtNanos} by the reader's clocks. Only
   * wall clocks show a pause before the reader's first report, so they count unless {@link
   * #followsFirstReport}.
   */
  synchronized long computeReaderAgeNanos(Watermark watermark, long requestedAtNanos) {
    EpochRecord evidence = watermark.ageEvidence();
    if (evidence == null) {
      return 0;
    }
    long ageNanos =
        followsFirstReport(watermark)
            ? 0
            : MICROSECONDS.toNanos(clock.getWallMicros() - evidence.openedAtMicros())
                - (clock.getMonotonicNanos() - requestedAtNanos);
    List<Long> origins =
        evidence.standbyClocks().stream()
            .flatMap(
                origin ->
                    findOffset(origin)
                        .map(offset -> origin.monotonicNanos() + offset.getMinimumNanos())
                        .stream())
            .sorted()
            .toList();
    // The median ignores one paused node, whose reading can precede or follow its pause.
    long originNanos = origins.isEmpty() ? requestedAtNanos : origins.get((origins.size() - 1) / 2);
    return Math.max(ageNanos, ClockReading.addDriftMargin(requestedAtNanos - originNanos));
  }

  /**
   * Returns whether the age of {@code watermark} starts after the first report of some node, since
   * the reader's start or the last step of its wall clock.
   */
  synchronized boolean followsFirstReport(Watermark watermark) {
    return streamOrigins(watermark)
        .anyMatch(
            origin -> findOffset(origin).filter(offset -> offset.isObserved(origin)).isPresent());
  }

  /**
   * If the reader's host was paused with the standbys, all monotonic clocks omit that time, and
   * only the correction of its wall clock shows it. So after a forward step, the wall clock counts
   * again.
   */
  private void detectWallClockStep() {
    long previousNanos = wallOffsetNanos;
    wallOffsetNanos = readWallOffsetNanos();
    if (wallOffsetNanos - previousNanos > MAX_WALL_CLOCK_STEP_NANOS) {
      offsetsByNode.values().forEach(offset -> offset.firstStandbyNanos = OptionalLong.empty());
    }
  }

  private long readWallOffsetNanos() {
    return MICROSECONDS.toNanos(clock.getWallMicros()) - clock.getMonotonicNanos();
  }

  private Optional<ClockOffset> findOffset(ClockReading reading) {
    return Optional.ofNullable(offsetsByNode.get(reading.node()))
        .filter(offset -> offset.bootId.equals(reading.bootId()));
  }

  private static Optional<ClockReading> findOrigin(String node, Watermark watermark) {
    return streamOrigins(watermark).filter(reading -> reading.node().equals(node)).findFirst();
  }

  private static Stream<ClockReading> streamOrigins(Watermark watermark) {
    return Stream.ofNullable(watermark.ageEvidence())
        .flatMap(evidence -> evidence.standbyClocks().stream());
  }

  /**
   * The reader's monotonic clock minus a standby's, which a pause of that standby raises. A sample
   * counts until the origin of the age is at least {@link #OFFSET_WINDOW_NANOS} after it.
   */
  private static final class ClockOffset {
    final UUID bootId;

    /** The standby's clock at its first report. See {@link #followsFirstReport}. */
    OptionalLong firstStandbyNanos = OptionalLong.empty();

    private long lastOriginNanos;

    /** Ascending in both components. */
    private final Deque<OffsetSample> samples = new ArrayDeque<>();

    ClockOffset(UUID bootId) {
      this.bootId = bootId;
    }

    void addSample(long standbyNanos, long originNanos, long readerNanos) {
      firstStandbyNanos = OptionalLong.of(firstStandbyNanos.orElse(standbyNanos));
      // One advance does not suffice, because its reading may be extrapolated across the pause.
      if (originNanos > lastOriginNanos) {
        samples.removeIf(sample -> lastOriginNanos - sample.standbyNanos >= OFFSET_WINDOW_NANOS);
      }
      lastOriginNanos = originNanos;
      long offsetNanos = readerNanos - standbyNanos;
      while (!samples.isEmpty()
          && (samples.size() >= MAX_SAMPLE_COUNT || samples.getLast().offsetNanos >= offsetNanos)) {
        offsetNanos = Math.min(offsetNanos, samples.removeLast().offsetNanos);
      }

      samples.addLast(new OffsetSample(standbyNanos, offsetNanos));
    }

    boolean isObserved(ClockReading origin) {
      return origin.monotonicNanos() >= firstStandbyNanos.orElse(Long.MAX_VALUE);
    }

    long getMinimumNanos() {
      return samples.getFirst().offsetNanos;
    }
  }
}
