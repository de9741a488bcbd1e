package io.crosscut.connector.source;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An agent's view of the streams of one service. One thread calls a source and its cursors, and no
 * method makes the service wait. A source also implements those of {@link EpochStamping}, {@link
 * Admission}, {@link MarkerProgressStore}, {@link Sealing}, {@link BlobAccess}, {@link
 * UploadListing} and {@link LossEvidence} that its service supports.
 *
 * <p>Any method throws {@link SourceDivergedException} if the service has lost committed records,
 * and {@link SourceTrimmedException} if it has discarded log or blobs that the call needs. {@link
 * #isReady}, {@link EpochStamping#getHighestEpoch}, {@link Admission#admitStreams} and {@link
 * Sealing#setSealed} throw neither.
 *
 * <p>After an ordinary {@link IOException} the agent backs off, calls {@link #reconnect} and
 * repeats the call, so every method must be idempotent. A cursor or a snapshot that has failed is
 * never read again.
 */
public interface Source extends Closeable {
  /**
   * Returns whether committed positions are known. They are unknown from a reboot until the service
   * has recovered its log. The other methods may be called only after this returned true.
   */
  boolean isReady() throws IOException;

  /**
   * Discards the connections and cached state that a failed call may have left invalid.
   *
   * @throws SourceReplacedException if the source no longer belongs to the live service
   */
  default void reconnect() throws IOException {}

  /** Returns whether the log does not reproduce the state, or is too long to ship as one delta. */
  boolean needsSnapshot() throws IOException;

  /**
   * Opens a snapshot at a recent position, and retains the log after it until {@link #retainFrom}
   * passes it. Accepts the present history: a recorded divergence is cleared, and cursors on the
   * lost history stay invalid.
   */
  SourceSnapshot openSnapshot() throws IOException;

  /**
   * Acts like {@link #openSnapshot()} for a seeding that accepts no loss. If {@link #verifyMarker}
   * cannot compare the whole history, the snapshot throws {@link SourceDivergedException} before
   * its end unless the service still has what {@code previous} had.
   *
   * @param previous the last marker, which can be that of an interrupted seeding
   */
  default SourceSnapshot openSuccessorSnapshot(Marker previous) throws IOException {
    return openSnapshot();
  }

  /**
   * Opens the snapshot that an ended process has passed to {@link SourceSnapshot#persistSnapshot}
   * with {@code snapshotId}, at its first record; null if it no longer exists. This and {@link
   * #openSnapshot} delete all other snapshots of ended processes. It accepts no history.
   */
  default @Nullable SourceSnapshot reopenSnapshot(long snapshotId) throws IOException {
    return null;
  }

  /**
   * Ends each epoch from {@code firstEpoch} to {@code lastEpoch} in every stream. A service with
   * {@link EpochStamping} then opens none of them again, even after a reboot without the agent's
   * directory. The caller makes the result durable before it ships it.
   *
   * @param previous the marker of {@code firstEpoch - 1} or of a snapshot; null for the log's start
   * @throws SourceReplacedException unless the markers are proven to be in the live service's log
   */
  List<Marker> placeMarkers(long firstEpoch, long lastEpoch, @Nullable Marker previous)
      throws IOException;

  /**
   * Returns the end of the committed log, in a form that only {@link #verifyMarker} takes. Its
   * first position grows with every stream. Ends no epoch.
   */
  Marker readTail() throws IOException;

  /**
   * Orders the first positions of two tails by how much history they include. Any thread calls it.
   */
  int comparePositions(Position left, Position right);

  /**
   * Throws {@link SourceDivergedException} unless the history up to {@code marker} is unchanged.
   */
  void verifyMarker(Marker marker) throws IOException;

  /**
   * Opens a cursor on the records after {@code marker}, or on all records if it is null. Throws
   * {@link SourceTrimmedException} if the source has data that those records cannot reproduce.
   */
  SourceCursor openCursor(@Nullable Marker marker) throws IOException;

  /** Allows the service to discard log and deleted blobs before {@code marker}. */
  void retainFrom(Marker marker) throws IOException;
}
