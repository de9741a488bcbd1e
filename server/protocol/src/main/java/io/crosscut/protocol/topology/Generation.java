package io.crosscut.protocol.topology;

/**
 * One unbroken history of a source: a base, then a delta for each epoch from {@code firstEpoch}.
 *
 * @param snapshotId identifies the snapshot that is the base; 0 for {@link Cause#ADDED}
 */
public record Generation(long firstEpoch, Cause cause, long snapshotId) {
  /** Why a generation started. */
  public enum Cause {
    /** The source joined the backup. The base is empty, and is not stored. */
    ADDED,
    /**
     * The source had data before the first marker in its agent's journal, which may have been lost.
     */
    EXISTING_DATA,
    /** The source discarded log that two standbys did not have. */
    BACKLOG_DROPPED,
    /** The agent ended before two standbys had the preceding generation's base. */
    SEEDING_INTERRUPTED,
    /**
     * A group was full of data that completed no cut. All earlier cuts that are unsaved are
     * abandoned.
     */
    STANDBYS_FULL,
    /** The source has replaced a damaged object, or the standbys have no intact base. */
    DAMAGED_DATA,
    OPERATOR_REQUEST,
    /** The coordinators skipped too many epochs to place a marker for each. */
    EPOCHS_SKIPPED
  }

  public boolean startsEmpty() {
    return cause == Cause.ADDED;
  }
}
