package io.crosscut.standby.catalog;

import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.message.Retention;
import io.crosscut.protocol.message.Watermark;
import io.crosscut.protocol.topology.Topology;
import java.util.function.Consumer;
import java.util.function.LongPredicate;

/** What a standby offers to its member of the catalog log. Everything runs on the event loop. */
public interface CatalogHost {
  /** Returns the timeline from which this node accepts data. */
  int getTimeline();

  /** Returns this node's durable watermark. */
  Watermark getWatermark();

  /** Returns the newest saved cut that this node and a peer are known to have persisted. */
  long getAnnouncedEpoch();

  /** Returns whether this node has yet to compare its disk with its peers. */
  boolean isRecovering();

  boolean storesCut(long epoch);

  /** Returns the restorable cuts of which no reachable standby has an intact copy. */
  IntervalSet getLostEpochs();

  /** Returns the highest floor that keeps an intact cut. */
  long getFloorLimit();

  /** Returns the newest restorable cut that is known to be intact, or 0. */
  long findNewestIntactEpoch();

  /**
   * Returns whether cut {@code floorEpoch} is lost, and a lease can keep the cut at {@link
   * #getFloorLimit}.
   */
  boolean mayMoveFloorToLostCut(long floorEpoch);

  /** Offers {@code floorEpoch} to all nodes, and returns whether a full one requests it. */
  boolean isFloorRequestedByFullNode(long floorEpoch);

  /**
   * Returns the floor to commit now, from that of {@code retention} up to {@code candidateEpoch}.
   * Once {@code isExpiryDue} accepts a floor, the standbys first read the data of its cut, so the
   * leader calls this repeatedly.
   */
  long selectFloor(Retention retention, long candidateEpoch, LongPredicate isExpiryDue);

  /** Returns this node's durable topology. */
  Topology getTopology();

  /** Returns an epoch up to which no break that {@link #getTopology} lacks can flag a cut. */
  long findClosedEpoch();

  /**
   * Returns whether expiring the cuts below {@code floorEpoch} frees enough to pay for new bases.
   */
  boolean isCompactionCostEffective(long floorEpoch);

  /** Returns the newest committed state that this node has stored or received from a peer. */
  Retention getRetention();

  /** Takes a committed state, which may be older than one passed before a restart. */
  void applyRetention(Retention retention);

  /**
   * Refuses data and watermarks of timelines below {@code timeline} from now on. Calls back with
   * the watermark once that is durable and the node has compared its disk with its peers.
   */
  void fenceTimeline(int timeline, Consumer<Watermark> callback);

  /**
   * Persists a committed final cut, given by {@link Watermark#moveToTimeline}, and so also fences.
   * It spreads to the peers like any watermark.
   */
  void adoptWatermark(Watermark watermark, Runnable callback);

  /**
   * Sets a flag that a restart clears. An agent seals its source while any standby requests it, and
   * unseals it when it has recent acknowledgements from two standbys and none requests it.
   */
  void setSealRequested(boolean requested);

  /**
   * Returns whether the flag is set, and every agent of the timeline has told this node that it has
   * seen the flag since it was last cleared.
   */
  boolean isSealAcknowledged();
}
