package io.crosscut.s3.bucket;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;

/** The values that were downloaded before their marker, until they are shipped. Thread-safe. */
public final class ValueCache {
  private static final long MAX_BYTES = 32 << 20;
  private static final int ENTRY_OVERHEAD_BYTES = 1 << 10;

  /**
   * A full cache evicts only older values, which are superseded or wait for the link. So a long
   * backlog is not downloaded twice.
   */
  private static final long MIN_RETENTION_NANOS = SECONDS.toNanos(5);

  private record Entry(byte[] value, long addedAtNanos) {}

  /** From the oldest. */
  private final SequencedMap<ObjectVersion, Entry> entries = new LinkedHashMap<>();

  private long byteCount;

  /** Evicts old values if the cache is full, and returns whether it takes another. */
  public synchronized boolean reserveCapacity() {
    while (byteCount >= MAX_BYTES
        && System.nanoTime() - entries.firstEntry().getValue().addedAtNanos > MIN_RETENTION_NANOS) {
      var _ = takeValue(entries.firstEntry().getKey());
    }
    return byteCount < MAX_BYTES;
  }

  public synchronized void addValue(ObjectVersion version, byte[] value) {
    if (entries.putIfAbsent(version, new Entry(value, System.nanoTime())) == null) {
      byteCount += ENTRY_OVERHEAD_BYTES + value.length;
    }
  }

  public synchronized Optional<byte[]> takeValue(ObjectVersion version) {
    Optional<byte[]> value = Optional.ofNullable(entries.remove(version)).map(Entry::value);
    value.ifPresent(bytes -> byteCount -= ENTRY_OVERHEAD_BYTES + bytes.length);
    return value;
  }
}
