package io.crosscut.standby.replication;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.platform.Clock;
import io.crosscut.platform.EventLoop;
import io.crosscut.platform.Platform;
import io.crosscut.protocol.frame.Frames;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.message.ReplicationProtocol.RepairReply;
import io.crosscut.protocol.message.ReplicationProtocol.RepairRequest;
import io.crosscut.protocol.message.ReplicationProtocol.SequenceEnd;
import io.crosscut.protocol.message.ShippingProtocol.Frame;
import io.crosscut.protocol.message.ShippingProtocol.Inventory;
import io.crosscut.standby.compaction.DiskBudget;
import io.crosscut.standby.compaction.ExpiryRules;
import io.crosscut.standby.compaction.PeerLayers;
import io.crosscut.standby.compaction.PeerView;
import io.crosscut.standby.ingest.StoreWriter;
import io.crosscut.standby.store.DurableState;
import io.crosscut.standby.store.SequenceSnapshot;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Fetches from peers the frames that forwarding did not deliver. Each stripe of a sequence has one
 * request outstanding, and the next follows when the reply is durable, so the local disk sets the
 * pace. While cuts are saved without this node, repair also yields to forwarding.
 */
public final class Repairer {
  private static final long INTERVAL_NANOS = MILLISECONDS.toNanos(25);
  private static final long MIN_OVERDUE_NANOS = MILLISECONDS.toNanos(50);
  private static final long REPLY_TIMEOUT_NANOS = SECONDS.toNanos(1);
  private static final long PEER_TIMEOUT_NANOS = MILLISECONDS.toNanos(200);

  /** A node without space sends no request, so an older reply can precede the damage. */
  private static final long EMPTY_REPLY_LIFETIME_NANOS = SECONDS.toNanos(3);

  /** Leaves repair a share of a saturated network. */
  private static final long MAX_PAUSE_NANOS = MILLISECONDS.toNanos(250);

  /** Forwarding that takes longer shows a saturated network. */
  private static final long TARGET_FORWARDING_DELAY_NANOS = MILLISECONDS.toNanos(25);

  private static final int MAX_BUSY_STRIPE_COUNT = 16;

  /** Bounds the replies that wait for the disk, whatever the number of sources. */
  private static final long MAX_STORING_BYTES = 52 << 20;

  /**
   * Repair may exceed the disk limit by the limit divided by this, which the reserve file holds.
   */
  private static final long EXCESS_DIVISOR = 128;

  private static final long MIN_EXCESS_BYTES = 1 << 20;

  private record PeerProgress(
      RepairSource peer,
      List<SequenceEnd> sequences,
      long forwardingDelayNanos,
      long otherDelayNanos,
      long receivedAtNanos) {
    /** A peer may have frames of a delta whose manifest only this node has. */
    boolean mayHaveFrames(SequenceId sequence, long completeThrough) {
      return peer instanceof Peer
          || sequences.stream()
              .anyMatch(
                  end -> end.sequence().equals(sequence) && end.newestEpoch() > completeThrough);
    }
  }

  private static final class SequenceRepair {
    final OverdueTracker tracker;
    final List<Stripe> stripes =
        IntStream.range(0, RepairRequest.STRIPE_COUNT).mapToObj(Stripe::new).toList();
    long overdueThroughEpoch;

    SequenceRepair(OverdueTracker tracker) {
      this.tracker = tracker;
    }
  }

  private record SentRequest(RepairSource peer, RepairRequest request, long sentAtNanos) {}

  private static final class Stripe {
    final int index;
    int peerRotation;
    @Nullable SentRequest sentRequest;
    boolean storing;

    /** The time of each peer's last reply without a frame, since the last reply that had one. */
    final Map<String, Long> emptyReplyNanosByPeer = new TreeMap<>();

    Stripe(int index) {
      this.index = index;
      peerRotation = index;
    }
  }

  private final Clock clock;
  private final EventLoop loop;
  private final StoreWriter writer;
  private final DiskBudget budget;
  private final Map<String, PeerProgress> peers = new TreeMap<>();
  private final Map<SequenceId, SequenceRepair> repairs = new LinkedHashMap<>();
  private final PeerLayers peerLayers = new PeerLayers();
  private Set<SequenceId> lostBases = Set.of();
  private long repairedBytes;
  private long storingBytes;
  private long bytesSinceFull;

  /** The forwarding delay between the two peers, which save the cuts while this node is behind. */
  private long peerPairDelayNanos;

  public Repairer(Platform platform, StoreWriter writer, DiskBudget budget) {
    this.clock = platform.clock();
    loop = platform.loop();
    this.writer = writer;
    this.budget = budget;
    platform.loop().scheduleRepeatedly(INTERVAL_NANOS, this::checkSequences);
  }

  /** Returns a count that grows while the repair of the oldest missing data makes progress. */
  public long getRepairedBytes() {
    return repairedBytes;
  }

  /** Returns whether this node lacks overdue deltas of saved cuts. */
  public boolean isCatchingUp() {
    return isBehind(this::isAssigned);
  }

  /**
   * Returns whether both peers are connected, and neither has recently had a frame for the oldest
   * missing delta or part from which {@code base} could be built.
   */
  public boolean hasExhaustedPeers(SequenceId base) {
    if (!hasBothPeers()) {
      return false;
    }
    return repairs.entrySet().stream()
        .filter(entry -> entry.getKey().getDeltas().equals(base.getDeltas()))
        .allMatch(
            entry -> {
              SequenceId sequence = entry.getKey();
              long missingEpoch = writer.getDurableState().getCompleteThrough(sequence) + 1;
              Stripe stripe =
                  entry
                      .getValue()
                      .stripes
                      .get(Math.floorMod(missingEpoch, RepairRequest.STRIPE_COUNT));
              return missingEpoch > entry.getValue().overdueThroughEpoch
                  || (sequence.isBase() ? sequence.baseEpoch() : missingEpoch) > base.baseEpoch()
                  || countRecentEmptyReplies(stripe) > 1;
            });
  }

  private long countRecentEmptyReplies(Stripe stripe) {
    return stripe.emptyReplyNanosByPeer.values().stream()
        .filter(replyNanos -> clock.getMonotonicNanos() - replyNanos < EMPTY_REPLY_LIFETIME_NANOS)
        .count();
  }

  /** See {@link PeerLayers#listLayers}. */
  public Map<SequenceId, Map<SequenceId, Long>> listPeerLayers() {
    return peerLayers.listLayers(clock.getMonotonicNanos());
  }

  /** Sets the bases of held cuts whose input is no longer worth fetching. */
  public void setLostBases(Set<SequenceId> bases) {
    lostBases = bases;
  }

  private boolean isAssigned(SequenceId sequence) {
    long savedEpoch = writer.getDurableState().getWatermark().epoch();
    return writer.getDurableState().view().getShare(sequence).assignedEpochs().contains(savedEpoch);
  }

  private boolean hasBothPeers() {
    return peers.values().stream().filter(progress -> progress.peer() instanceof Peer).count() > 1;
  }

  private boolean isBehind(Predicate<SequenceId> isRelevant) {
    long savedEpoch = writer.getDurableState().getWatermark().epoch();
    return repairs.entrySet().stream()
        .anyMatch(
            entry ->
                isRelevant.test(entry.getKey())
                    && writer.getDurableState().getCompleteThrough(entry.getKey())
                        < Math.min(entry.getValue().overdueThroughEpoch, savedEpoch));
  }

  public void updateSource(
      RepairSource peer, List<SequenceEnd> sequences, long delayNanos, long otherDelayNanos) {
    peerLayers.addReport(peer.getName(), sequences, clock.getMonotonicNanos());
    peers.put(
        peer.getName(),
        new PeerProgress(peer, sequences, delayNanos, otherDelayNanos, clock.getMonotonicNanos()));
  }

  public void acceptReply(RepairSource peer, RepairReply reply) {
    SequenceRepair repair = repairs.get(reply.sequence());
    if (repair == null || repair.stripes.get(reply.stripe()).storing) {
      return;
    }
    Stripe stripe = repair.stripes.get(reply.stripe());
    stripe.sentRequest = null;
    if (!reply.frames().isEmpty()) {
      stripe.emptyReplyNanosByPeer.clear();
    } else if (peer instanceof Peer) {
      stripe.emptyReplyNanosByPeer.put(peer.getName(), clock.getMonotonicNanos());
    }
    List<Frame> frames = new ArrayList<>();
    // Whole replies of all stripes could take the reserve for compaction of a nearly full disk.
    long remainingBytes = budget.getWindowBytes() / RepairRequest.STRIPE_COUNT;
    for (Frame frame : reply.frames()) {
      if (remainingBytes >= 0
          && frame.sequence().equals(reply.sequence())
          && Frames.hasValidChecksum(frame)) {
        frames.add(frame);
        remainingBytes -= frame.payload().length;
      }
    }
    if (!frames.isEmpty()
        && storingBytes < MAX_STORING_BYTES
        && findLastFittingEpoch(reply.sequence()) > 0) {
      long byteCount = frames.stream().mapToLong(frame -> frame.payload().length).sum();
      stripe.storing = true;
      storingBytes += byteCount;
      if (budget.isFull()) {
        if (mayExceedLimit()) {
          writer.exemptFromSpaceCheck(reply.sequence(), byteCount);
        }
        bytesSinceFull += byteCount;
      }
      if (frames.getFirst().set().getEpoch()
          <= writer.getDurableState().getCompleteThrough(reply.sequence()) + 1) {
        repairedBytes += byteCount;
      }

      writer.storeFrames(
          reply.sequence(),
          frames,
          () ->
              loop.schedule(
                  computePauseNanos(),
                  () -> {
                    stripe.storing = false;
                    storingBytes -= byteCount;
                    requestFrames(reply.sequence(), repair, stripe, peer);
                  }));
    }
  }

  /** Bounds the share of repair in an overloaded group (rule 8), also while saving stalls. */
  private long computePauseNanos() {
    return hasBothPeers() && isBehind(sequence -> !sequence.isBase())
        ? Math.clamp(
            RepairRequest.STRIPE_COUNT * (peerPairDelayNanos - TARGET_FORWARDING_DELAY_NANOS),
            0,
            MAX_PAUSE_NANOS)
        : 0;
  }

  private void checkSequences() {
    long nowNanos = clock.getMonotonicNanos();
    peers.values().removeIf(peer -> nowNanos - peer.receivedAtNanos() >= PEER_TIMEOUT_NANOS);

    DurableState durableState = writer.getDurableState();
    bytesSinceFull = budget.isFull() ? bytesSinceFull : 0;

    Map<SequenceId, Long> newestEpochs = new LinkedHashMap<>();
    Stream.concat(
            peers.values().stream().flatMap(peer -> peer.sequences().stream()),
            durableState.listSequenceEnds().stream())
        .filter(end -> !durableState.getSequence(end.sequence()).isCompleteBase())
        .forEach(end -> newestEpochs.merge(end.sequence(), end.newestEpoch(), Math::max));
    peerPairDelayNanos =
        peers.values().stream().mapToLong(PeerProgress::otherDelayNanos).reduce(0, Math::max);
    long forwardingDelayNanos =
        peers.values().stream().mapToLong(peer -> peer.forwardingDelayNanos()).reduce(0, Math::max);
    long overdueNanos = MIN_OVERDUE_NANOS + forwardingDelayNanos * 5 / 4;
    repairs.keySet().retainAll(newestEpochs.keySet());
    ExpiryRules rules = null;
    for (Map.Entry<SequenceId, Long> end : newestEpochs.entrySet()) {
      SequenceId sequence = end.getKey();
      SequenceRepair repair =
          repairs.computeIfAbsent(
              sequence, _ -> new SequenceRepair(new OverdueTracker(writer, sequence)));
      repair.overdueThroughEpoch =
          repair.tracker.updateOverdueEpoch(end.getValue(), nowNanos, overdueNanos);
      long completeThrough = durableState.getCompleteThrough(sequence);
      if (completeThrough < repair.overdueThroughEpoch) {
        rules = rules == null ? createRules(durableState) : rules;
        repair.overdueThroughEpoch =
            Math.min(repair.overdueThroughEpoch, rules.findLastNeededEpoch(sequence));
        startIdleStripes(sequence, repair, completeThrough);
      }
    }
  }

  private ExpiryRules createRules(DurableState durableState) {
    return new ExpiryRules(
        durableState,
        new PeerView(Map.of(), listPeerLayers(), budget.getSpareBytes(), budget.isShortOfSpace()),
        lostBases);
  }

  private void startIdleStripes(SequenceId sequence, SequenceRepair repair, long completeThrough) {
    List<RepairSource> sources =
        peers.values().stream()
            .filter(peer -> peer.mayHaveFrames(sequence, completeThrough))
            .map(PeerProgress::peer)
            .toList();
    // The stripe of the oldest missing delta comes first.
    for (int offset = 1; offset <= RepairRequest.STRIPE_COUNT; offset++) {
      Stripe stripe =
          repair.stripes.get(Math.floorMod(completeThrough + offset, RepairRequest.STRIPE_COUNT));
      boolean awaitingReply = findAwaitedPeer(stripe).filter(sources::contains).isPresent();
      if (!awaitingReply && !stripe.storing && !sources.isEmpty()) {
        requestFrames(
            sequence,
            repair,
            stripe,
            sources.get(Math.floorMod(stripe.peerRotation++, sources.size())));
      }
    }
  }

  private void requestFrames(
      SequenceId sequence, SequenceRepair repair, Stripe stripe, RepairSource peer) {
    Inventory inventory = writer.getDurableState().getSequence(sequence).inventory();
    long throughEpoch = Math.min(repair.overdueThroughEpoch, findLastFittingEpoch(sequence));
    RepairRequest request = new RepairRequest(sequence, inventory, throughEpoch, stripe.index);
    if (!writer.isPaused(sequence)
        && hasRequestCapacity(repair)
        && inventory.getCompleteThrough() < throughEpoch
        && peer.tryRequestRepair(request)) {
      stripe.sentRequest = new SentRequest(peer, request, clock.getMonotonicNanos());
    }
  }

  /**
   * Returns the last delta or part of {@code sequence} for which there is space. A full node still
   * repairs the saved cuts that it has begun to store. It fetches later saved cuts only while no
   * more are saved, because they would otherwise take its reserve for compaction. For the same
   * reason, a large repair follows a pending compaction.
   */
  private long findLastFittingEpoch(SequenceId sequence) {
    if (!budget.isFull()) {
      return Long.MAX_VALUE;
    }
    DurableState durableState = writer.getDurableState();
    SequenceSnapshot content = durableState.getSequence(sequence);
    long savedEpoch = durableState.getWatermark().epoch();
    long begunEpoch =
        sequence.isBase()
            ? content.partCount()
            : Math.min(savedEpoch, content.newestMarker().epoch());
    // Once the allowance is used, the same amount stays free for replies in flight and metadata.
    if (budget.isExhausted()
        || budget.wouldExceedConfiguredLimit(storingBytes + getExcessBytes())) {
      return mayExceedLimit() ? begunEpoch : 0;
    }
    if (bytesSinceFull >= budget.getLimitBytes() / EXCESS_DIVISOR
        && budget.hasPendingCompaction()) {
      return 0;
    }
    if (sequence.isBase()) {
      // A node that is behind the floor stores no cut until it has a newer base.
      return Long.MAX_VALUE;
    }
    return budget.hasSavingStopped() ? savedEpoch : begunEpoch;
  }

  /** A node that repair itself has filled up to its limit has used this allowance. */
  private boolean mayExceedLimit() {
    return bytesSinceFull < getExcessBytes();
  }

  private long getExcessBytes() {
    long limitBytes = budget.getLimitBytes();
    return Math.clamp(MIN_EXCESS_BYTES, limitBytes / EXCESS_DIVISOR, limitBytes / 8);
  }

  /** A sequence without a request always gets one, so that none waits for the others to finish. */
  private boolean hasRequestCapacity(SequenceRepair repair) {
    return storingBytes < MAX_STORING_BYTES
        && (countBusyStripes(repair) == 0
            || repairs.values().stream().mapToLong(this::countBusyStripes).sum()
                < MAX_BUSY_STRIPE_COUNT);
  }

  private long countBusyStripes(SequenceRepair repair) {
    return repair.stripes.stream()
        .filter(stripe -> stripe.storing || findAwaitedPeer(stripe).isPresent())
        .count();
  }

  /**
   * Returns the peer whose reply {@code stripe} awaits. A request is lost with its connection, as
   * the first one to a peer that has rebooted is.
   */
  private Optional<RepairSource> findAwaitedPeer(Stripe stripe) {
    return Optional.ofNullable(stripe.sentRequest)
        .filter(sent -> sent.peer().isRepairPending(sent.request()))
        .filter(sent -> clock.getMonotonicNanos() - sent.sentAtNanos() < REPLY_TIMEOUT_NANOS)
        .map(SentRequest::peer);
  }
}
