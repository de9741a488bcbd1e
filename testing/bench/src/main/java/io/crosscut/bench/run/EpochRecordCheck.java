package io.crosscut.bench.run;

import io.crosscut.protocol.message.EpochRecord;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Finds the epochs that have more than one content among the records that agents journaled. */
final class EpochRecordCheck {
  private final Map<Long, EpochRecord> recordsByEpoch = new HashMap<>();
  private final Set<Long> conflictingEpochs = new TreeSet<>();

  /**
   * Adds the record with which one agent placed marker {@code markerEpoch}; null if it had none.
   */
  void addRecord(long markerEpoch, @Nullable EpochRecord journaled) {
    long epoch = markerEpoch + 1;
    if (journaled != null
        && (journaled.epoch() != epoch
            || !recordsByEpoch.computeIfAbsent(epoch, _ -> journaled).equals(journaled))) {
      conflictingEpochs.add(epoch);
    }
  }

  List<Long> listConflictingEpochs() {
    return List.copyOf(conflictingEpochs);
  }
}
