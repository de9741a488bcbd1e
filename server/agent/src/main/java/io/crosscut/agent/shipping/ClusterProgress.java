package io.crosscut.agent.shipping;

import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;

/** What the event loop and the source thread tell each other about shipping. */
public final class ClusterProgress {
  public volatile long topologyEpoch;

  /**
   * The newest cut that any standby has acknowledged as saved; negative before the first
   * acknowledgement.
   */
  private final AtomicLong savedEpoch = new AtomicLong(-1);

  /**
   * See {@link io.crosscut.protocol.message.ShippingProtocol.AgentReport#sentBytes}. For the event
   * loop only.
   */
  public long sentBytes;

  /**
   * Frames have been queueing on or before the link for a while, and the source thread was mostly
   * idle.
   */
  volatile boolean linkSaturated;

  /**
   * The source thread reads so far behind its markers that the link's rate matters more than its
   * delay.
   */
  volatile boolean hasLongBacklog;

  /** The sessions' lists that are not empty. For the event loop only. */
  public final Set<DamagedBlobs> damagedBlobs = new LinkedHashSet<>();

  /** The newest delta that two standbys have. */
  public volatile long shippedEpoch;

  /**
   * A new writer of an external source ships nothing before the coordinators have committed a
   * marker that continues its journal. The journal could have markers of a lost Raft log. For the
   * event loop only.
   */
  public boolean isJournalUnconfirmed;

  /** The newest announced cut that has this log's marker. */
  public volatile long shippedSavedEpoch;

  /** The {@link #shippedSavedEpoch} that the source has stored with its last marker. */
  public volatile long sourceSavedEpoch;

  /** See {@link io.crosscut.protocol.message.ShippingProtocol.AgentReport#untrackedWriteCount}. */
  public volatile long untrackedWriteCount;

  public long getSavedEpoch() {
    return savedEpoch.get();
  }

  void raiseSavedEpoch(long epoch) {
    savedEpoch.accumulateAndGet(epoch, Math::max);
  }
}
