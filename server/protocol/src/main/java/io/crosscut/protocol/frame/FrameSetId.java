package io.crosscut.protocol.frame;

import java.util.UUID;

/**
 * Names a sequence of frames, indexed from 0, within one source.
 *
 * <p>A restarted agent divides the same records into different frames. Each shipping session
 * therefore has a random id, and a frame's content is fixed by its set and its index.
 *
 * @param high the epoch, or the upper half of the blob id
 * @param low the session, or the lower half of the blob id
 */
public record FrameSetId(Kind kind, long high, long low) {
  /** What the frames of a set contain. */
  public enum Kind {
    /** One frame with a {@link DeltaManifest}. */
    MANIFEST,
    /** Whole records in the format of {@link RecordBatch}. */
    RECORDS,
    /** Consecutive chunks of a blob. */
    BLOB,
    /** One {@link CommitIndex} each, of the commits that precede those in the manifest's index. */
    COMMITS
  }

  public static FrameSetId forManifest(long epoch, long session) {
    return new FrameSetId(Kind.MANIFEST, epoch, session);
  }

  public static FrameSetId forRecords(long epoch, long session) {
    return new FrameSetId(Kind.RECORDS, epoch, session);
  }

  public static FrameSetId forCommits(long epoch, long session) {
    return new FrameSetId(Kind.COMMITS, epoch, session);
  }

  public static FrameSetId forBlob(UUID blobId) {
    return new FrameSetId(
        Kind.BLOB, blobId.getMostSignificantBits(), blobId.getLeastSignificantBits());
  }

  /** Returns the epoch of the delta that this set belongs to; 0 for a blob, whose id has none. */
  public long getEpoch() {
    return kind == Kind.BLOB ? 0 : high;
  }
}
