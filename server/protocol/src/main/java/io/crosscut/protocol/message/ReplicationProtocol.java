package io.crosscut.protocol.message;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.message.ShippingProtocol.Frame;
import io.crosscut.protocol.message.ShippingProtocol.Inventory;
import io.crosscut.protocol.topology.LossAlert;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Messages between the standbys of a replica group. */
public sealed interface ReplicationProtocol extends ProtocolMessage {
  /**
   * A node's durable state, sent to its peers when it changes, and periodically.
   *
   * @param timeline the timeline from which the node accepts data
   * @param topologyEpoch the version of its topology of that timeline; 0 if it has none
   * @param claims the cuts above the watermark that the node stores
   * @param recipientWatermark the highest watermark that the recipient is known to have persisted
   * @param closedEpoch by the sender's manifests, no further break of its sources can flag this cut
   * @param forwardingDelayNanos an estimate of how long a forwarded frame takes to the recipient
   * @param otherForwardingDelayNanos the delay between the sender and its other peer, either way
   * @param omitsLayers {@code sequences} has only the deltas, and the last listed layers still
   *     apply
   * @param catchingUp the node is repairing cuts that were saved without it
   * @param sharedDiskSaturated the node's writes queue for a device that the whole group uses
   * @param clockReading the sender's clock; always set, but pinned as optional
   */
  record PeerState(
      int timeline,
      long topologyEpoch,
      Watermark watermark,
      List<StoredCutRange> claims,
      long recipientWatermark,
      List<SequenceEnd> sequences,
      boolean omitsLayers,
      Retention retention,
      long closedEpoch,
      long forwardingDelayNanos,
      long otherForwardingDelayNanos,
      boolean catchingUp,
      boolean sharedDiskSaturated,
      FloorProposal floor,
      @Nullable ClockReading clockReading)
      implements ReplicationProtocol {}

  /**
   * Where the sender knows its peers, by name. {@code configuredAddresses} also has the address at
   * which the sender listens. Sent on each connection, and after each change.
   */
  record PeerAddresses(
      Map<String, AddressHistory> histories, Map<String, String> configuredAddresses)
      implements ReplicationProtocol {}

  /**
   * The address of a standby's current instance, and those of the instances that it has replaced.
   */
  record AddressHistory(String current, List<String> replaced) {}

  /**
   * Lets a full catalog node expire cuts although the leader has space.
   *
   * @param candidateEpoch the floor that the sender last offered as the catalog's leader, or 0
   * @param requestedEpoch a peer's candidate that would free space on the full sender, or 0
   * @param expiryCheck the sender's request as the catalog's leader
   */
  record FloorProposal(
      long candidateEpoch, long requestedEpoch, @Nullable ExpiryCheck expiryCheck) {}

  /**
   * Asks every standby to read the data of the cuts up to {@code lastEpoch} from its device, before
   * the floor moves there from {@code floorEpoch}.
   */
  record ExpiryCheck(long id, long floorEpoch, long lastEpoch) {}

  /** The cuts that a node lacks after it has finished the {@link ExpiryCheck} with {@code id}. */
  record ExpiryCheckResult(long id, LostCuts missingCuts) {
    public static final ExpiryCheckResult NONE = new ExpiryCheckResult(0, LostCuts.NONE);
  }

  /**
   * What a node has of a generation of which it lacks cuts.
   *
   * @param firstMissingEpoch the node reproduces the state before this delta, which is not below
   *     the floor; 0 if it has no such state
   * @param epochs its intact deltas
   */
  record IntactDeltas(SequenceId generation, long firstMissingEpoch, IntervalSet epochs) {}

  /**
   * From a node of any group, to its peers and the catalog nodes.
   *
   * @param cuts the restorable cuts that the sender lacks
   * @param intactDeltas what it has of the generations of {@code cuts}
   * @param foreignCopies the restorable cuts that the sender has of a moved source, although
   *     another group is responsible for them
   * @param alerts those that the sender knows, and its topology lacks
   * @param expiryCheck always set, but pinned as optional
   */
  record MissingCuts(
      int group,
      LostCuts cuts,
      List<IntactDeltas> intactDeltas,
      Map<String, IntervalSet> foreignCopies,
      List<LossAlert> alerts,
      @Nullable ExpiryCheckResult expiryCheck)
      implements ReplicationProtocol {}

  /**
   * Consecutive stored cuts of the same generations, with a hash of all chains at the last one.
   *
   * @param untrackedCuts {@link Watermark#untrackedCuts} by the sender's check of their
   *     dependencies (rule 20); all of them if it is null
   */
  record StoredCutRange(long first, long last, long hash, @Nullable IntervalSet untrackedCuts) {
    public StoredCutRange {
      untrackedCuts = requireNonNullElse(untrackedCuts, IntervalSet.ofRange(first, last));
    }

    @Override
    public IntervalSet untrackedCuts() {
      return requireNonNull(untrackedCuts);
    }
  }

  /**
   * The newest delta or part of which a node has seen a manifest.
   *
   * @param completeBytes the size of a complete layer; otherwise 0
   */
  record SequenceEnd(SequenceId sequence, long newestEpoch, long completeBytes) {}

  /**
   * Asks for the oldest frames of deltas up to {@code throughEpoch} that {@code inventory} lacks.
   */
  record RepairRequest(SequenceId sequence, Inventory inventory, long throughEpoch, int stripe)
      implements ReplicationProtocol {
    /** Concurrent requests divide the epochs among themselves by their remainder. */
    public static final int STRIPE_COUNT = 4;

    public boolean coversEpoch(long epoch) {
      return epoch % STRIPE_COUNT == stripe;
    }
  }

  /** A bounded number of the requested frames. */
  record RepairReply(SequenceId sequence, int stripe, List<Frame> frames)
      implements ReplicationProtocol {}
}
