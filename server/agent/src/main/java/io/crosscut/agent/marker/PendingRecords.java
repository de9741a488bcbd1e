package io.crosscut.agent.marker;

import io.crosscut.protocol.message.EpochRecord;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The announced epoch records whose preceding marker is not journaled yet. */
public final class PendingRecords {
  /** Beyond this the oldest records are dropped, and their markers are journaled without them. */
  private static final int MAX_RECORD_COUNT = 100_000;

  private final NavigableMap<Long, EpochRecord> recordsByEpoch = new TreeMap<>();
  private long announcedEpoch;

  /** Adds those of {@code records} that a marker after {@code markerEpoch} needs. */
  public void addRecords(List<EpochRecord> records, long markerEpoch) {
    for (EpochRecord record : records) {
      if (record.epoch() > markerEpoch + 1) {
        recordsByEpoch.putIfAbsent(record.epoch(), record);
      }
      announcedEpoch = Math.max(announcedEpoch, record.epoch());
    }
    while (recordsByEpoch.size() > MAX_RECORD_COUNT) {
      recordsByEpoch.pollFirstEntry();
    }
  }

  public long getAnnouncedEpoch() {
    return announcedEpoch;
  }

  public @Nullable EpochRecord findRecord(long epoch) {
    return recordsByEpoch.get(epoch);
  }

  /** Returns a copy of the records up to {@code epoch}. */
  NavigableMap<Long, EpochRecord> copyThrough(long epoch) {
    return new TreeMap<>(recordsByEpoch.headMap(epoch, true));
  }

  public void discardThrough(long epoch) {
    recordsByEpoch.headMap(epoch, true).clear();
  }
}
