package io.crosscut.s3.bucket;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;

/**
 * The values that were downloaded before their marker, until they are shipped. They are outside the
 * heap, where each would survive a collection. See journal/s3-at-the-peak.md. Thread-safe.
 */
public final class ValueCache {
  private static final int PAGE_BYTES = 4 << 10;
  private static final int MAX_PAGE_COUNT = (64 << 20) / PAGE_BYTES;

  /**
   * A full cache evicts only the values that the reader of the records has passed by this long. So
   * a backlog is not downloaded twice.
   */
  private static final long MIN_RETENTION_S = 5;

  /** {@code second} is about the time of the records among which the value is read. */
  private record Entry(List<ByteBuffer> pages, int length, long second) {}

  /** From the oldest. */
  private final SequencedMap<ObjectVersion, Entry> entries = new LinkedHashMap<>();

  /** Pages are allocated on demand, and kept. */
  private final Deque<ByteBuffer> freePages = new ArrayDeque<>();

  private int usedPageCount;

  /** The time of the newest object that was requested for a record. */
  private long passedSecond;

  /** Evicts unneeded values if the cache is full, and returns whether it takes another. */
  public synchronized boolean reserveCapacity() {
    while (usedPageCount >= MAX_PAGE_COUNT
        && entries.firstEntry().getValue().second + MIN_RETENTION_S < passedSecond) {
      discardValue(entries.firstEntry().getKey());
    }
    return usedPageCount < MAX_PAGE_COUNT;
  }

  public synchronized void addValue(ObjectVersion version, byte[] value) {
    if (entries.containsKey(version)) {
      return;
    }
    List<ByteBuffer> pages = new ArrayList<>();
    for (int offset = 0; offset < value.length; offset += PAGE_BYTES) {
      ByteBuffer page =
          freePages.isEmpty() ? ByteBuffer.allocateDirect(PAGE_BYTES) : freePages.pop();
      pages.add(page.put(0, value, offset, Math.min(PAGE_BYTES, value.length - offset)));
    }
    usedPageCount += pages.size();
    entries.put(
        version, new Entry(pages, value.length, Math.max(passedSecond, version.modifiedSecond())));
  }

  public synchronized Optional<byte[]> takeValue(ObjectVersion version) {
    if (!version.isDeleteMarker()) {
      passedSecond = Math.max(passedSecond, version.modifiedSecond());
    }
    Entry entry = entries.get(version);
    if (entry == null) {
      return Optional.empty();
    }
    byte[] value = new byte[entry.length];
    for (int offset = 0; offset < value.length; offset += PAGE_BYTES) {
      entry
          .pages
          .get(offset / PAGE_BYTES)
          .get(0, value, offset, Math.min(PAGE_BYTES, value.length - offset));
    }
    discardValue(version);
    return Optional.of(value);
  }

  /** Call it for a version that gets no record. */
  public synchronized void discardValue(ObjectVersion version) {
    Entry entry = entries.remove(version);
    if (entry != null) {
      usedPageCount -= entry.pages.size();
      entry.pages.forEach(freePages::push);
    }
  }
}
