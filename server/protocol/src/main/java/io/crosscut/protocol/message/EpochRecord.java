package io.crosscut.protocol.message;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/**
 * The committed decision to open an epoch. The first epoch is 1.
 *
 * @param openedAtMicros the leader's wall clock before it proposed the record
 * @param topologyEpoch the version of the topology that applies in this epoch
 * @param standbyClocks readings that each standby's clock had certainly reached before the proposal
 * @param extraIntervalCount the epoch intervals by which overloads have lengthened all earlier
 *     epochs. Added to {@code epoch}, it measures time in intervals, without any wall clock
 */
public record EpochRecord(
    long epoch,
    long openedAtMicros,
    long topologyEpoch,
    List<ClockReading> standbyClocks,
    long extraIntervalCount) {
  /** Creates a record that follows no overload. */
  public EpochRecord(
      long epoch, long openedAtMicros, long topologyEpoch, List<ClockReading> standbyClocks) {
    this(epoch, openedAtMicros, topologyEpoch, standbyClocks, 0);
  }

  /** Returns a copy whose clock readings are {@code nanos} earlier. */
  public EpochRecord subtractTime(long nanos) {
    return new EpochRecord(
        epoch,
        openedAtMicros - NANOSECONDS.toMicros(nanos),
        topologyEpoch,
        standbyClocks.stream()
            .map(
                reading ->
                    new ClockReading(
                        reading.node(), reading.bootId(), reading.monotonicNanos() - nanos))
            .toList(),
        extraIntervalCount);
  }

  /**
   * Returns a record whose clock readings are at most those of this record and of {@code other}.
   */
  public EpochRecord getMinimum(EpochRecord other) {
    List<ClockReading> readings = new ArrayList<>();
    for (ClockReading reading : standbyClocks) {
      other
          .findReading(reading.node(), reading.bootId())
          .ifPresent(
              same ->
                  readings.add(same.monotonicNanos() < reading.monotonicNanos() ? same : reading));
    }
    return new EpochRecord(
        Math.min(epoch, other.epoch),
        Math.min(openedAtMicros, other.openedAtMicros),
        Math.min(topologyEpoch, other.topologyEpoch),
        readings,
        Math.min(extraIntervalCount, other.extraIntervalCount));
  }

  public Optional<ClockReading> findReading(String node, UUID bootId) {
    for (ClockReading reading : standbyClocks) {
      if (reading.node().equals(node) && reading.bootId().equals(bootId)) {
        return Optional.of(reading);
      }
    }
    return Optional.empty();
  }
}
