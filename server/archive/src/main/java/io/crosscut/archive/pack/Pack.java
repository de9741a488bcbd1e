package io.crosscut.archive.pack;

import io.crosscut.archive.key.Keyring;
import io.crosscut.protocol.frame.FrameSetId;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.message.CatalogProtocol.Delta;
import io.crosscut.protocol.message.ShippingProtocol.Frame;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * An immutable byte sequence: blocks of frames, the tables that locate them, and last a directory
 * of the tables. It is divided into encrypted pages, which are grouped into objects.
 *
 * @param indexNumber the number of the first index that refers to it
 * @param id distinguishes the packs of one index, also those of concurrent writers
 * @param markerTimes null in a pack of release 3.0.0
 */
public record Pack(
    long indexNumber,
    long id,
    long directoryOffset,
    long byteCount,
    @Nullable TimeRange markerTimes) {
  /** Bounds the wall-clock times at which markers were placed and their next epochs were opened. */
  public record TimeRange(long earliestMicros, long latestMicros) {}

  static final int PAGE_BYTES = 1 << 20;
  static final int STORED_PAGE_BYTES = PAGE_BYTES + Keyring.OVERHEAD_BYTES;
  static final int PAGES_PER_OBJECT = 8;

  record PackDirectory(List<TableLocation> tables) {}

  /** The table of the deltas or parts from {@code first} to {@code last}. */
  record TableLocation(SequenceId sequence, long first, long last, long offset, int length) {}

  record PackTable(List<TableEntry> entries) {}

  record TableEntry(Delta delta, List<BlockLocation> blocks) {}

  record BlockLocation(FrameSetId set, int firstIndex, int frameCount, long offset, int length) {}

  record PackBlock(List<Frame> frames) {}

  /** Returns the directory of all packs with {@code indexNumber}. */
  public static String formatDirectory(long indexNumber) {
    return String.format(Locale.ROOT, "packs/%018d", indexNumber);
  }

  /** Returns the start of the names of this pack's objects. */
  public String formatPrefix() {
    return formatDirectory(indexNumber) + "/" + HexFormat.of().toHexDigits(id) + "-";
  }

  public String formatObjectName(long objectIndex) {
    return formatPrefix() + objectIndex;
  }

  public long countObjects() {
    return Math.ceilDiv(countPages(), PAGES_PER_OBJECT);
  }

  long countPages() {
    return Math.ceilDiv(byteCount, PAGE_BYTES);
  }

  /** Returns the associated data of a page, which prevents its use in any other position. */
  String describePage(long pageIndex) {
    return "page "
        + pageIndex % PAGES_PER_OBJECT
        + " of "
        + formatObjectName(pageIndex / PAGES_PER_OBJECT);
  }
}
