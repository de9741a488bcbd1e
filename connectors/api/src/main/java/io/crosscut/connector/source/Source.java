package io.crosscut.connector.source;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The backup's view of the streams on one host. One thread calls a source and its cursors. No
 * method waits for the service or makes it wait.
 *
 * <p>Any method throws {@link SourceDivergedException} if the service has lost committed records,
 * and {@link SourceTrimmedException} if it has discarded log or blobs that the call needs. {@link
 * #isReady}, {@link #getHighestEpoch}, {@link #admitStreams} and {@link #setSealed} throw neither.
 */
public interface Source extends Closeable {
  /** A blob that is being written and that no committed record is known to refer to. */
  record Upload(UUID blobId, long writtenBytes) {}

  /**
   * The greatest arguments of {@link #placeMarkers} in the service's present history; 0 if unknown.
   *
   * @param journaledEpoch the epoch of {@code previous}, which the agent had made durable
   * @param placedEpoch {@code lastEpoch}
   */
  record MarkerProgress(long journaledEpoch, long placedEpoch) {
    public static final MarkerProgress NONE = new MarkerProgress(0, 0);

    public MarkerProgress getMaximum(MarkerProgress other) {
      return new MarkerProgress(
          Math.max(journaledEpoch, other.journaledEpoch), Math.max(placedEpoch, other.placedEpoch));
    }
  }

  /**
   * Returns whether committed positions are known. They are unknown from a reboot until the service
   * has recovered its log. The other methods may be called only after this returned true.
   */
  boolean isReady() throws IOException;

  /**
   * Returns what the service's own storage says about the calls of {@link #placeMarkers}. It tells
   * the loss of the agent's journal, which is no break, from a rollback of the whole host.
   */
  MarkerProgress readMarkerProgress() throws IOException;

  /**
   * Raises {@code open_epoch} to at least {@code firstEpoch}, and then lets the service accept
   * writes on its first {@code streamCount} streams (rule 1). Idempotent. Later markers have {@code
   * streamCount} entries, or more if the service already accepts writes on more streams.
   */
  void admitStreams(int streamCount, long firstEpoch) throws IOException;

  /**
   * Gives the service the key with which it authenticates the epochs of tokens. Idempotent. A
   * service that takes no tokens needs none.
   *
   * @return whether the service uses the key, and will still have it after a reboot
   */
  default boolean installEpochKey(EpochKey key) throws IOException {
    return true;
  }

  /**
   * States that the backup has no write that the service lacks, or that an operator has accepted
   * the loss. A service with an empty disk serves no request before this (rule 19).
   */
  void confirmHistory() throws IOException;

  /** Returns the key that the service has from an earlier {@link #installEpochKey}. */
  default Optional<EpochKey> findEpochKey() throws IOException {
    return Optional.empty();
  }

  /** Returns whether the log does not reproduce the state, or is too long to ship as one delta. */
  boolean needsSnapshot() throws IOException;

  /**
   * Opens a snapshot at a recent position, and retains the log after it until {@link #retainFrom}
   * passes it. Accepts the present history: a recorded divergence is cleared, and cursors on the
   * lost history stay invalid.
   */
  SourceSnapshot openSnapshot() throws IOException;

  /**
   * Ends each epoch from {@code firstEpoch} to {@code lastEpoch} in every stream. The service then
   * opens none of them again, even after a reboot without the agent's directory. The caller makes
   * the result durable before it ships it.
   *
   * @param previous the marker of {@code firstEpoch - 1} or of a snapshot; null for the log's start
   * @throws SourceReplacedException unless the markers are proven to be in the live service's log
   */
  List<Marker> placeMarkers(long firstEpoch, long lastEpoch, @Nullable Marker previous)
      throws IOException;

  /** Acts like {@link #placeMarkers} for one epoch. */
  default Marker placeMarker(long epoch, @Nullable Marker previous) throws IOException {
    return placeMarkers(epoch, epoch, previous).getFirst();
  }

  /**
   * Returns the end of the committed log, in a form that only {@link #verifyMarker} takes. Its
   * first position grows with the log. Ends no epoch.
   */
  Marker readTail() throws IOException;

  /** Orders two positions of one stream by how much history they include. Any thread calls it. */
  int comparePositions(Position left, Position right);

  /** Returns the greatest epoch that is open at the source or that a committed record carries. */
  long getHighestEpoch() throws IOException;

  /**
   * Throws {@link SourceDivergedException} unless the history up to {@code marker} is unchanged.
   */
  void verifyMarker(Marker marker) throws IOException;

  /**
   * Returns the newest {@link SourceRun#MAX_LISTED_COUNT} runs that wrote the log up to {@code
   * marker}, oldest first, after {@link #verifyMarker}.
   */
  List<SourceRun> listRuns(Marker marker) throws IOException;

  /**
   * Opens a cursor on the records after {@code marker}, or on all records if it is null. Throws
   * {@link SourceTrimmedException} if the source holds data that those records cannot reproduce.
   */
  SourceCursor openCursor(@Nullable Marker marker) throws IOException;

  /** Allows the service to discard log and deleted blobs before {@code marker}. */
  void retainFrom(Marker marker) throws IOException;

  /**
   * Asks the service to keep what follows the newest announced cut, so that the writes which a
   * failover strands can be listed. Unlike with {@link #retainFrom}, the backup does not depend on
   * it.
   *
   * @param savedMarker the marker of that cut; null to keep all that is still there
   */
  default void retainUnsavedFrom(@Nullable Marker savedMarker) {}

  /**
   * Lists the losses that the service has learned of from its clients. An element stays unchanged,
   * also after a restart, until a client proves a further lost write.
   */
  default List<LostWrites> listLostWrites() throws IOException {
    return List.of();
  }

  /** Makes the service refuse or accept writes. The setting survives restarts and reboots. */
  void setSealed(boolean sealed) throws IOException;

  /**
   * Returns true only if the service is sealed, and no write after {@code marker} was or will be
   * acknowledged while it stays sealed.
   */
  boolean isSealedAt(Marker marker) throws IOException;

  /**
   * Lists uploads in progress, as far as {@link #readBlob} verifies their bytes. Written bytes of a
   * blob never change, and no id is reused.
   */
  List<Upload> listUploads() throws IOException;

  /**
   * Fills {@code destination} with a blob's bytes from {@code offset}.
   *
   * @return false if the blob or that range does not exist, as after an abandoned upload
   * @throws SourceDamagedException if the range is unreadable, or fails the service's checksums
   */
  boolean readBlob(UUID blobId, long offset, ByteBuffer destination) throws IOException;

  /**
   * Returns whether {@link #readBlob} checks each range of this blob against a checksum (rule 17).
   * Otherwise the caller first reads all of the blob, to check its SHA-256.
   */
  boolean verifiesChunks(UUID blobId) throws IOException;

  /**
   * Returns the blob ids of those {@code objects} that were overwritten or deleted, so that no
   * later snapshot has them.
   */
  List<UUID> listObsoleteBlobs(List<BlobObject> objects) throws IOException;
}
