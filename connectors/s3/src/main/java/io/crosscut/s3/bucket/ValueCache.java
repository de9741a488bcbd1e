package io.crosscut.s3.bucket;

import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;

/** The values that were downloaded before their marker, until they are shipped. Thread-safe. */
public final class ValueCache {
  private static final long MAX_BYTES = 32 << 20;
  private static final int ENTRY_OVERHEAD_BYTES = 1 << 10;

  /**
   * A full cache evicts only the values that the reader of the records has passed by this long. So
   * a backlog is not downloaded twice.
   */
  private static final long MIN_RETENTION_S = 5;

  /** {@code second} is about the time of the records among which the value is read. */
  private record Entry(byte[] value, long second) {}

  /** From the oldest. */
  private final SequencedMap<ObjectVersion, Entry> entries = new LinkedHashMap<>();

  private long byteCount;

  /** The time of the newest object that was requested for a record. */
  private long passedSecond;

  /** Evicts unneeded values if the cache is full, and returns whether it takes another. */
  public synchronized boolean reserveCapacity() {
    while (byteCount >= MAX_BYTES
        && entries.firstEntry().getValue().second + MIN_RETENTION_S < passedSecond) {
      discardValue(entries.firstEntry().getKey());
    }
    return byteCount < MAX_BYTES;
  }

  public synchronized void addValue(ObjectVersion version, byte[] value) {
    Entry entry = new Entry(value, Math.max(passedSecond, version.modifiedSecond()));
    if (entries.putIfAbsent(version, entry) == null) {
      byteCount += ENTRY_OVERHEAD_BYTES + value.length;
    }
  }

  public synchronized Optional<byte[]> takeValue(ObjectVersion version) {
    if (!version.isDeleteMarker()) {
      passedSecond = Math.max(passedSecond, version.modifiedSecond());
    }
    Optional<byte[]> value = Optional.ofNullable(entries.get(version)).map(Entry::value);
    discardValue(version);
    return value;
  }

  /** Call it for a version that gets no record. */
  public synchronized void discardValue(ObjectVersion version) {
    Entry entry = entries.remove(version);
    if (entry != null) {
      byteCount -= ENTRY_OVERHEAD_BYTES + entry.value.length;
    }
  }
}
