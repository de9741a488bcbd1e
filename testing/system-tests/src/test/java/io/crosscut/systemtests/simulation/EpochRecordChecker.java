package io.crosscut.systemtests.simulation;

import static io.crosscut.systemtests.simulation.Checks.requireTrue;

import io.crosscut.protocol.message.EpochRecord;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Checks that no epoch has two records (rule 1). A record may be replaced only if the coordinators,
 * the marker journals and the standbys have all lost it, because no node can then detect it.
 */
final class EpochRecordChecker {
  private record EpochId(int timeline, long epoch) {}

  private static final class StoredRecord {
    final EpochRecord record;
    final Set<DurableImage> standbyDisks = new HashSet<>();
    boolean isLostInPrimary;

    StoredRecord(EpochRecord record) {
      this.record = record;
    }
  }

  private final Map<EpochId, StoredRecord> recordsByEpoch = new HashMap<>();

  /** Checks a {@code record} that {@code standbyDisk} has synced. */
  void checkRecord(int timeline, EpochRecord record, DurableImage standbyDisk) {
    EpochId id = new EpochId(timeline, record.epoch());
    StoredRecord stored = recordsByEpoch.get(id);
    if (stored == null || (stored.isLostInPrimary && stored.standbyDisks.isEmpty())) {
      stored = new StoredRecord(record);
      recordsByEpoch.put(id, stored);
    }
    requireTrue(
        stored.record.equals(record),
        "rule 1: epoch %d has the records %s and %s",
        record.epoch(),
        stored.record,
        record);
    stored.standbyDisks.add(standbyDisk);
  }

  /** Returns null if no standby has synced a record of {@code epoch}. */
  EpochRecord findRecord(int timeline, long epoch) {
    StoredRecord stored = recordsByEpoch.get(new EpochId(timeline, epoch));
    return stored == null ? null : stored.record;
  }

  void recordStandbyDiskLoss(DurableImage standbyDisk) {
    recordsByEpoch.values().forEach(stored -> stored.standbyDisks.remove(standbyDisk));
  }

  /**
   * Records that all coordinators of {@code timeline} have lost their disks.
   *
   * @param journaledEpoch the highest epoch whose record is in any source's marker journal
   */
  void recordCoordinatorLogLoss(int timeline, long journaledEpoch) {
    recordsByEpoch.forEach(
        (id, stored) ->
            stored.isLostInPrimary |= id.timeline == timeline && id.epoch > journaledEpoch);
  }
}
