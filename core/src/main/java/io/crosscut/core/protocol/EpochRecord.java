package io.crosscut.core.protocol;

import java.util.List;

/**
 * The committed decision to open an epoch. The first epoch is 1.
 *
 * @param openedAtMicros the leader's wall clock before it proposed the record
 * @param topologyEpoch the version of the topology that applies in this epoch
 * @param standbyClocks readings that each standby's clock had certainly reached before the proposal
 */
public record EpochRecord(
    long epoch, long openedAtMicros, long topologyEpoch, List<ClockReading> standbyClocks) {}
