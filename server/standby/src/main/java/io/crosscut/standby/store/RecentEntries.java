package io.crosscut.standby.store;

import io.crosscut.protocol.frame.FrameSetId;
import io.crosscut.protocol.message.ShippingProtocol.Frame;
import io.crosscut.standby.store.StoreEntry.DeltaEntry;
import io.crosscut.standby.store.StoreEntry.FrameEntry;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The newest delta entries and manifest frames of one log, by position. The log is written with
 * direct I/O, so checking a cut would otherwise take two device reads for each source, in sequence.
 * Any thread may use it. Measurements: journal/slow-disk.md.
 */
public final class RecentEntries {
  private record CachedEntry(StoreEntry entry, long byteCount) {}

  private static final long MAX_BYTES = 16 << 20;
  private static final long MAX_ENTRY_BYTES = MAX_BYTES / 16;

  /** The memory of a decoded delta entry for each of its encoded bytes. */
  private static final long DECODED_SIZE_FACTOR = 4;

  private static final long ENTRY_OVERHEAD_BYTES = 256;

  private final SequencedMap<Long, CachedEntry> entriesByPosition = new LinkedHashMap<>();
  private long totalBytes;

  synchronized void offerEntry(long position, StoreEntry entry, int encodedBytes) {
    boolean describesDelta =
        entry instanceof DeltaEntry
            || (entry instanceof FrameEntry(Frame frame)
                && frame.set().kind() == FrameSetId.Kind.MANIFEST);
    long byteCount =
        ENTRY_OVERHEAD_BYTES
            + encodedBytes * (entry instanceof DeltaEntry ? DECODED_SIZE_FACTOR : 1);
    if (describesDelta && byteCount <= MAX_ENTRY_BYTES) {
      entriesByPosition.put(position, new CachedEntry(entry, byteCount));
      totalBytes += byteCount;
      while (totalBytes > MAX_BYTES) {
        totalBytes -= entriesByPosition.pollFirstEntry().getValue().byteCount();
      }
    }
  }

  synchronized @Nullable StoreEntry findEntry(long position) {
    CachedEntry cached = entriesByPosition.get(position);
    return cached == null ? null : cached.entry();
  }
}
