package io.crosscut.connector.source;

import java.io.Closeable;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * The state of a source at one published log position. Its blobs stay readable through {@link
 * BlobAccess#readBlob} until it is closed or its process ends.
 */
public interface SourceSnapshot extends Closeable {
  /**
   * Returns the snapshot's position as the marker of {@code epoch}. It is a valid {@code previous}
   * of {@link Source#placeMarkers} for any epoch above {@link EpochStamping#getHighestEpoch}.
   */
  Marker getMarker(long epoch);

  /** Returns the size as stored, which may be compressed, for progress reports. */
  long getEstimatedBytes() throws IOException;

  /**
   * Reads the next records, stopping soon after {@code maxBytes}. Each has one mutation. Streams
   * come in index order, each with its keys in unsigned byte order, its last trim if any, and its
   * sequence in offset order. One thread calls it, which need not be the source's. So it can run
   * concurrently with the source's methods, but not with {@link #close}.
   *
   * @return whether all records were read
   * @throws SourceDamagedException if the state fails the service's checksums
   */
  boolean readRecords(int maxBytes, RecordSink sink) throws IOException;

  /** See {@link SourceCursor#openBlobSpool}. */
  default @Nullable BlobSpool openBlobSpool() {
    return null;
  }

  /**
   * Optional: keeps this snapshot and its blobs for {@link Source#reopenSnapshot} if the process
   * ends before {@link #close}. The reopened snapshot must have markers with {@code streamCount}
   * positions and yield byte-identical records, because standbys combine the frames of both.
   */
  default void persistSnapshot(long snapshotId, int streamCount) throws IOException {}
}
