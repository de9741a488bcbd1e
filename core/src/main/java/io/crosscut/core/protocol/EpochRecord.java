package io.crosscut.core.protocol;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.List;

/**
 * The committed decision to open an epoch. The first epoch is 1.
 *
 * @param openedAtMicros the leader's wall clock before it proposed the record
 * @param topologyEpoch the version of the topology that applies in this epoch
 * @param standbyClocks readings that each standby's clock had certainly reached before the proposal
 */
public record EpochRecord(
    long epoch, long openedAtMicros, long topologyEpoch, List<ClockReading> standbyClocks) {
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
            .toList());
  }
}
