package io.crosscut.standin.log;

import java.io.IOException;

/**
 * The memory that a service shares with its agent during one boot. All fields start at 0, each has
 * one writer at a time, and every access is sequentially consistent.
 */
public interface ControlBlock {
  /** The fields in their stored order. */
  enum Field {
    /** 1 once the service has recovered its log and published it in this boot. */
    READY,
    /**
     * Rises by 2 when the service comes back without records that it had published, and is odd
     * while the service replaces the committed position.
     */
    HISTORY_VERSION,
    /** Written by the service before it sets {@code READY}, and by the agent afterwards. */
    OPEN_EPOCH,
    /** The log position before which the agent no longer needs records or deleted blobs. */
    RETAIN_FROM,
    /** The end of the durable log. */
    COMMITTED_POSITION,
    /** At least the epoch of the last record before {@code COMMITTED_POSITION}. */
    COMMITTED_EPOCH,
    /** Stored before the position, so this or the next field belongs to the position. */
    FINGERPRINT,
    PREVIOUS_FINGERPRINT,
    /** The {@code HISTORY_VERSION} that the agent backs up. Any other is a divergence. */
    ACCEPTED_HISTORY_VERSION,
    /** Changes at each start of the service, after it has stored its {@link LogHistory}. */
    RUN_ID,
    /** {@link LogHistory#trimPosition}, stored before anything below it is deleted. */
    TRIM_POSITION,
    /** The streams in a committed topology. The agent stores it after {@code OPEN_EPOCH}. */
    ADMITTED_STREAM_COUNT,
    /** The streams on which the service accepts writes. */
    SERVED_STREAM_COUNT,
    /** 1 while the service must refuse writes. It has the same writers as {@code OPEN_EPOCH}. */
    SEALED,
    /** 1 from before the service's check of {@code SEALED} until it has published its records. */
    WRITING,
    /** Keeps the offsets of the later fields. */
    UNUSED,
    /** The position of the newest announced cut plus 1; 0 until an agent has stored it. */
    SAVED_POSITION,
    /**
     * The next {@code RUN_ID}, stored before the {@link LogHistory}. So one of the two is the last
     * run there for as long as the service uses this block, even if it is killed while it starts.
     */
    STARTING_RUN_ID,
    /** This and the next field are the secret of the {@link EpochKeyStore}. */
    EPOCH_SECRET_HIGH,
    EPOCH_SECRET_LOW,
    /** Stored after the secret; 0 without a key. The three have the writers of {@code SEALED}. */
    FIRST_ENFORCED_EPOCH,
    /** The service's copy of {@code EPOCH_SECRET_LOW}, once it has made that key durable. */
    DURABLE_EPOCH_SECRET_LOW,
    /** One more than the {@code HISTORY_VERSION} that the agent has compared with the backup. */
    CONFIRMED_HISTORY_VERSION,
    /** The epoch of the marker at {@code SAVED_POSITION}; 0 until an agent has stored one. */
    SAVED_EPOCH,
    /** Stored after the {@link LostWritesFile}, and changes with it; 0 if that is empty. */
    LOST_WRITES_HASH,
    /**
     * Identifies the names and the routing of the streams in a committed topology; 0 if unknown.
     */
    COMMITTED_STREAMS_HASH,
    /**
     * The timeline of the agent that has stored {@code CONFIRMED_HISTORY_VERSION}, stored second.
     */
    CONFIRMED_TIMELINE,
    /** Keeps the offsets of the later fields, which a stand-in of release 2.0.0 also uses. */
    UNUSED_AFTER_TIMELINE,
    /** The monotonic time of the commit thread's last heartbeat; 0 from an earlier release. */
    HEARTBEAT_NANOS,
    /** Like {@code SAVED_EPOCH}, but only a shipping agent stores it; 0 from an earlier release. */
    SHIPPED_SAVED_EPOCH
  }

  long load(Field field);

  void store(Field field, long value);

  /** Stores {@code value} unless the field is already greater; atomically in a shared block. */
  default void raise(Field field, long value) {
    if (value > load(field)) {
      store(field, value);
    }
  }

  /** Returns false if the block's name was deleted or now refers to another block. */
  boolean isCurrent() throws IOException;

  /**
   * Gives a block whose name was deleted that name again, with all its fields. Only the service may
   * call it, periodically and from one thread. The agent's instance is not current afterwards, and
   * it opens another.
   */
  default void repairDeletedName() throws IOException {}
}
