package io.crosscut.protocol.frame;

import io.crosscut.connector.source.LogPosition;
import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.RecordSink;
import io.crosscut.protocol.marker.MarkerEntry;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Divides the sorted records of a base into parts. The frames depend on the records alone, so
 * standbys that compact independently can repair each other's bases.
 */
public final class BaseEncoder implements RecordSink {
  /** Must change whenever the same records would be divided differently. */
  private static final long SESSION = 1;

  private static final long PART_BYTES = 16 << 20;

  private final SequenceId base;
  private final int streamCount;
  private final DeltaEncoder encoder;
  private long finishedBytes;

  public BaseEncoder(SequenceId base, int streamCount) {
    this.base = base;
    this.streamCount = streamCount;
    encoder = new DeltaEncoder(base, SESSION, null);
  }

  /** Returns the size of all records and blobs so far. */
  public long getByteCount() {
    return encoder.getRecordBytes() + encoder.getBlobBytes();
  }

  /** Returns the number of the part that records are added to. */
  public long getPartNumber() {
    return encoder.getEpoch();
  }

  @Override
  public void acceptRecord(int streamIndex, byte[] bytes, int offset, int length)
      throws IOException {
    encoder.acceptRecord(streamIndex, bytes, offset, length);
    if (getByteCount() - finishedBytes >= PART_BYTES) {
      finishPart(null);
    }
  }

  public void finishBase(DeltaManifest.BaseEnd end) {
    finishPart(end);
  }

  public boolean hasTransfers() {
    return encoder.getTransferCount() > 0;
  }

  /** Removes and returns the output so far. */
  public List<Transfer> takeTransfers() {
    return encoder.takeTransfers();
  }

  private void finishPart(DeltaManifest.@Nullable BaseEnd end) {
    finishedBytes = getByteCount();
    Marker marker = LogPosition.START.toMarker(getPartNumber(), streamCount);
    encoder.finishDelta(
        new MarkerEntry(base.generation(), marker, null, 0), DeltaManifest.Context.NONE, end);
  }
}
