package io.crosscut.protocol.message;

import io.crosscut.protocol.frame.DeltaManifest;
import io.crosscut.protocol.frame.FrameSetId;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.frame.SequenceId;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Messages between agents and standbys. Standbys also forward frames to each other. */
public sealed interface ShippingProtocol extends ProtocolMessage {
  /** How a frame's payload encodes its content. */
  enum Compression {
    NONE,
    LZ4,
    ZSTD
  }

  /**
   * The unit of shipping and storage. {@link io.crosscut.protocol.frame.Frames} creates and reads
   * it.
   */
  record Frame(
      SequenceId sequence,
      FrameSetId set,
      int index,
      Compression compression,
      int contentBytes,
      int checksum,
      byte[] payload)
      implements ShippingProtocol {
    public Frame moveToSequence(SequenceId target) {
      return new Frame(target, set, index, compression, contentBytes, checksum, payload);
    }
  }

  /** The frames that a node has of a set whose delta it does not have completely. */
  record PartialSet(FrameSetId set, IntervalSet indexes) {}

  /**
   * What one standby has durably of one sequence. It is state, not an event, so a wiped node's
   * inventory revokes its earlier ones.
   *
   * @param completeEpochs the deltas of which the node has every frame, or needs none
   */
  record Inventory(IntervalSet completeEpochs, List<PartialSet> partialSets) {
    public static final Inventory EMPTY = new Inventory(IntervalSet.EMPTY, List.of());

    /** Returns the epoch up to which the node has every delta. */
    public long getCompleteThrough() {
      return completeEpochs.findFirstAbsent(1) - 1;
    }

    public Map<FrameSetId, IntervalSet> indexPartialSets() {
      return partialSets.stream().collect(Collectors.toMap(PartialSet::set, PartialSet::indexes));
    }
  }

  /**
   * The newest marker of a source that a node has seen, in a complete delta or not.
   *
   * @param hash its {@link io.crosscut.protocol.marker.MarkerEntry#computeHash}
   * @param topologyEpoch the greatest such value in the source's manifests
   * @param savedEpoch the greatest such value in the source's manifests
   */
  record NewestMarker(long epoch, long hash, long topologyEpoch, long savedEpoch) {
    public static final NewestMarker NONE = new NewestMarker(0, 0, 0, 0);

    public static NewestMarker fromManifest(DeltaManifest manifest) {
      return new NewestMarker(
          manifest.getEpoch(),
          manifest.markerEntry().computeHash(),
          manifest.context().topologyEpoch(),
          manifest.context().savedEpoch());
    }

    public NewestMarker getMaximum(NewestMarker other) {
      NewestMarker newest = other.epoch > epoch ? other : this;
      return new NewestMarker(
          newest.epoch,
          newest.hash,
          Math.max(topologyEpoch, other.topologyEpoch),
          Math.max(savedEpoch, other.savedEpoch));
    }
  }

  /** Whether a standby has been unable to advance its state of a source for several seconds. */
  enum BaseState {
    /** The node has a state that later deltas can continue. */
    USABLE,
    /** Its state ends below the floor, and the next delta is absent, so it needs a peer's base. */
    BELOW_FLOOR,
    /** It has the deltas, but no intact state that they continue. */
    MISSING
  }

  /**
   * From a standby to an agent that sends reports or has subscribed to a base, periodically.
   *
   * @param sequence that base, or else the deltas of the source's newest generation
   * @param inventory lists only the partial sets that have changed since the last acknowledgement
   *     on the connection; see {@link io.crosscut.protocol.frame.PartialSetTable}
   * @param hasBase the node has a complete base of that generation
   * @param oldestSendingEpoch the oldest epoch that any other working agent still has to send, plus
   *     any further lead that the node allows
   * @param backloggedCount the agents that have, or may have, a backlog of about the oldest epochs
   * @param diskCongested the node is full, or receives frames faster than it can store them
   * @param requestsDirectFrames another node has failed, so frames may cross the link twice
   * @param windowBytes what the agent may have in flight without filling the reserve for compaction
   * @param requestsReseed the node is full of data that completes no cut, and that a new generation
   *     would let it delete
   * @param sealRequestId identifies the node's request to seal the source; 0 if there is none
   * @param recovering the node has not caught up with its peers, so it may lack a watermark or a
   *     fence
   * @param topologyEpoch the epoch of the node's durable topology
   * @param unwitnessedManifests the oldest that the node has received, and does not store until a
   *     peer has witnessed their markers
   * @param slowNode the node of the group to which agents should send no frame; empty if none
   * @param forwardingDelayNanos the delay between the two nodes that the next cut waits for, or
   *     from this node to them
   * @param linkQueueingNanos the time for which the frames of the oldest epoch queue on the link
   * @param writeDelayNanos the age of the oldest frame of a delta that waits for the disk
   */
  record Acknowledgement(
      SequenceId sequence,
      Inventory inventory,
      NewestMarker newestMarker,
      boolean hasBase,
      long savedEpoch,
      long oldestSendingEpoch,
      int backloggedCount,
      boolean diskCongested,
      boolean requestsDirectFrames,
      long windowBytes,
      boolean requestsReseed,
      BaseState baseState,
      long sealRequestId,
      boolean recovering,
      long topologyEpoch,
      List<FrameSetId> unwitnessedManifests,
      String slowNode,
      long forwardingDelayNanos,
      long linkQueueingNanos,
      long writeDelayNanos)
      implements ShippingProtocol {}

  /** A frame that the other working node has, so that its recipient does not forward it. */
  record DirectFrame(Frame frame) implements ShippingProtocol {}

  /** Precedes the refusal of an agent whose timeline a planned switchover has ended. */
  record TimelineSealed() implements ShippingProtocol {}

  /** Asks for acknowledgements of {@code base} on this connection. */
  record SubscribeBase(SequenceId base) implements ShippingProtocol {}

  /** How much of a snapshot an agent has sent, before compression. The total is an estimate. */
  record SeedProgress(long sentBytes, long totalBytes) {}

  /**
   * A clone, an image or a second agent that runs concurrently with a source's writer (rule 18).
   *
   * @param hasOwnWrites its service has accepted writes that the writer's lacks
   */
  record RefusedCopy(String location, boolean hasOwnWrites) {}

  /** What an agent is doing. */
  enum AgentState {
    SHIPPING,
    /** The process waits for the active one to end. */
    SPARE,
    /** The service has not recovered its log since the host booted. */
    SOURCE_NOT_READY,
    /** No committed topology that the agent knows contains its source. */
    NOT_IN_TOPOLOGY,
    /** The agent needs a new generation, and waits for two standbys or for the coordinators. */
    STARTING_GENERATION,
    /** A read of the source or an fsync of the marker journal is taking long. */
    DISK_STALLED,
    /** The source shows an epoch that no coordinator has announced. */
    EPOCH_NOT_ANNOUNCED,
    /** The agent has not yet learned from two standbys where to resume. */
    RESUMING,
    /** Another running process has a better claim to be the source's writer. */
    OUTVOTED,
    /**
     * The process is a copy of the source's writer, or its configuration contradicts the topology.
     */
    REFUSED,
    /** Data that the next cut needs fails the service's own checksums, or is missing. */
    SOURCE_DAMAGED,
    /** The source's history differs from the backup's. */
    DIVERGED,
    /** A call of the source has failed, and the agent retries it. */
    SOURCE_FAILING,
    /** The process follows an external source's markers, and takes over if its writer fails. */
    CANDIDATE
  }

  /**
   * From an agent to every standby, periodically.
   *
   * @param detail the cause of a divergence, a refusal or the damage, otherwise empty
   * @param markerEpoch the newest durable marker
   * @param sendingEpoch the oldest delta that is not completely sent
   * @param unopenedEpoch the last epoch that the source showed before it was opened, or 0
   * @param sentBytes the payload of all frames that this process has sent, retransmissions included
   * @param isServiceUnresponsive the service is down or hangs, which delays no cut
   * @param isSpareMissing this process has had a spare or was one, and now has none
   * @param untrackedWriteCount the untracked writes in the generation's deltas so far (rule 22)
   * @param isSourceEmpty null unless the source is diverged, and its agent could inspect it
   */
  record AgentReport(
      AgentState state,
      String detail,
      long markerEpoch,
      long sendingEpoch,
      long unopenedEpoch,
      long roundTripNanos,
      long sentBytes,
      @Nullable SeedProgress seeding,
      List<Long> sealRequestIds,
      List<RefusedCopy> refusedCopies,
      boolean isServiceUnresponsive,
      boolean isSpareMissing,
      long untrackedWriteCount,
      @Nullable Boolean isSourceEmpty)
      implements ShippingProtocol {
    /** Creates a report without a failed process or an untracked write. */
    public AgentReport(
        AgentState state,
        String detail,
        long markerEpoch,
        long sendingEpoch,
        long unopenedEpoch,
        long roundTripNanos,
        long sentBytes,
        @Nullable SeedProgress seeding,
        List<Long> sealRequestIds,
        List<RefusedCopy> refusedCopies) {
      this(
          state,
          detail,
          markerEpoch,
          sendingEpoch,
          unopenedEpoch,
          roundTripNanos,
          sentBytes,
          seeding,
          sealRequestIds,
          refusedCopies,
          /* isServiceUnresponsive= */ false,
          /* isSpareMissing= */ false,
          /* untrackedWriteCount= */ 0,
          /* isSourceEmpty= */ null);
    }

    public AgentReport withFailedProcesses(boolean serviceUnresponsive, boolean spareMissing) {
      return new AgentReport(
          state,
          detail,
          markerEpoch,
          sendingEpoch,
          unopenedEpoch,
          roundTripNanos,
          sentBytes,
          seeding,
          sealRequestIds,
          refusedCopies,
          serviceUnresponsive,
          spareMissing,
          untrackedWriteCount,
          isSourceEmpty);
    }

    public AgentReport withSourceFindings(long count, @Nullable Boolean isEmpty) {
      return new AgentReport(
          state,
          detail,
          markerEpoch,
          sendingEpoch,
          unopenedEpoch,
          roundTripNanos,
          sentBytes,
          seeding,
          sealRequestIds,
          refusedCopies,
          isServiceUnresponsive,
          isSpareMissing,
          count,
          isEmpty);
    }
  }
}
