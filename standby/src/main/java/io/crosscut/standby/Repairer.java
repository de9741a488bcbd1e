package io.crosscut.standby;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.core.frame.Frames;
import io.crosscut.core.frame.SequenceId;
import io.crosscut.core.platform.Clock;
import io.crosscut.core.platform.EventLoop;
import io.crosscut.core.platform.Platform;
import io.crosscut.core.protocol.ReplicationProtocol.PeerState;
import io.crosscut.core.protocol.ReplicationProtocol.RepairReply;
import io.crosscut.core.protocol.ReplicationProtocol.RepairRequest;
import io.crosscut.core.protocol.ShippingProtocol.Frame;
import io.crosscut.core.protocol.ShippingProtocol.Inventory;
import io.crosscut.standby.compaction.DiskBudget;
import io.crosscut.standby.compaction.ExpiryRules;
import io.crosscut.standby.store.Holdings;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Fetches from peers the frames that forwarding did not deliver. A delta is overdue when some node
 * had its manifest longer ago than forwarding takes, and this node still lacks part of it. Each
 * stripe of a sequence has one request outstanding, and the next follows when the reply is durable,
 * so the local disk sets the pace. While cuts are saved without this node, repair also yields to
 * forwarding.
 */
final class Repairer {
  private static final long INTERVAL_NANOS = MILLISECONDS.toNanos(25);
  private static final long MIN_OVERDUE_NANOS = MILLISECONDS.toNanos(50);
  private static final long REPLY_TIMEOUT_NANOS = SECONDS.toNanos(1);
  private static final long PEER_SILENCE_NANOS = MILLISECONDS.toNanos(200);

  /** If no cut was saved for this long, the next one may be waiting for this node's repair. */
  private static final long STALLED_SAVING_NANOS = MILLISECONDS.toNanos(250);

  /** Forwarding that takes longer shows a saturated network. */
  private static final long TARGET_FORWARDING_DELAY_NANOS = MILLISECONDS.toNanos(25);

  private record PeerProgress(Peer peer, PeerState state, long receivedAtNanos) {}

  private record Sighting(long newestEpoch, long atNanos) {}

  private static final class SequenceRepair {
    final Deque<Sighting> sightings = new ArrayDeque<>();
    long expectedEpoch;
    long overdueThroughEpoch;
    final List<Stripe> stripes =
        IntStream.range(0, RepairRequest.STRIPE_COUNT).mapToObj(Stripe::new).toList();
  }

  private static final class Stripe {
    final int index;
    int peerRotation;
    @Nullable Peer requestedFrom;
    long requestedAtNanos;
    boolean storing;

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
  private long repairedBytes;
  private long forwardingDelayNanos;
  private long savedEpoch;
  private long savedAtNanos;

  Repairer(Platform platform, StoreWriter writer, DiskBudget budget) {
    this.clock = platform.clock();
    loop = platform.loop();
    this.writer = writer;
    this.budget = budget;
    platform.loop().scheduleRepeatedly(INTERVAL_NANOS, this::checkSequences);
  }

  /** Returns a count that grows while the repair of the oldest missing data makes progress. */
  long getRepairedBytes() {
    return repairedBytes;
  }

  /** Returns whether cuts are being saved without this node, which lacks overdue deltas of them. */
  boolean isCatchingUp() {
    return clock.getMonotonicNanos() - savedAtNanos < STALLED_SAVING_NANOS && isBehindBothPeers();
  }

  private boolean isBehindBothPeers() {
    return peers.size() > 1
        && repairs.entrySet().stream()
            .anyMatch(
                entry ->
                    !entry.getKey().isBase()
                        && writer
                                .getHoldings()
                                .getSequence(entry.getKey())
                                .inventory()
                                .getCompleteThrough()
                            < Math.min(entry.getValue().overdueThroughEpoch, savedEpoch));
  }

  void updatePeer(Peer peer, PeerState state) {
    peers.put(peer.getName(), new PeerProgress(peer, state, clock.getMonotonicNanos()));
  }

  void acceptReply(Peer peer, RepairReply reply) {
    SequenceRepair repair = repairs.get(reply.sequence());
    if (repair == null || repair.stripes.get(reply.stripe()).storing) {
      return;
    }
    Stripe stripe = repair.stripes.get(reply.stripe());
    stripe.requestedFrom = null;
    List<Frame> frames =
        reply.frames().stream()
            .filter(
                frame ->
                    frame.sequence().equals(reply.sequence()) && Frames.hasValidChecksum(frame))
            .toList();
    if (!frames.isEmpty()) {
      stripe.storing = true;
      if (frames.getFirst().set().getEpoch()
          <= writer.getHoldings().getSequence(reply.sequence()).inventory().getCompleteThrough()
              + 1) {
        repairedBytes += frames.stream().mapToLong(frame -> frame.payload().length).sum();
      }

      writer.storeFrames(
          reply.sequence(),
          frames,
          () ->
              loop.schedule(
                  computePauseNanos(),
                  () -> {
                    stripe.storing = false;
                    requestFrames(reply.sequence(), repair, stripe, peer);
                  }));
    }
  }

  /** Bounds the share of repair in an overloaded group (rule 8), also while saving stalls. */
  private long computePauseNanos() {
    return isBehindBothPeers()
        ? Math.clamp(
            RepairRequest.STRIPE_COUNT * (forwardingDelayNanos - TARGET_FORWARDING_DELAY_NANOS),
            0,
            STALLED_SAVING_NANOS)
        : 0;
  }

  private void checkSequences() {
    long nowNanos = clock.getMonotonicNanos();
    peers.values().removeIf(peer -> nowNanos - peer.receivedAtNanos() >= PEER_SILENCE_NANOS);
    List<Peer> livePeers = peers.values().stream().map(PeerProgress::peer).toList();
    Holdings holdings = writer.getHoldings();
    ExpiryRules rules = new ExpiryRules(holdings);
    Map<SequenceId, Long> newestEpochs = new LinkedHashMap<>();
    Stream.concat(
            peers.values().stream().flatMap(peer -> peer.state().sequences().stream()),
            holdings.listSequenceEnds().stream())
        .forEach(end -> newestEpochs.merge(end.sequence(), end.newestEpoch(), Math::max));
    if (holdings.getWatermark().epoch() != savedEpoch) {
      savedEpoch = holdings.getWatermark().epoch();
      savedAtNanos = nowNanos;
    }
    forwardingDelayNanos =
        peers.values().stream()
            .mapToLong(peer -> peer.state().forwardingDelayNanos())
            .reduce(0, Math::max);
    long overdueNanos = MIN_OVERDUE_NANOS + forwardingDelayNanos * 5 / 4;
    repairs.keySet().retainAll(newestEpochs.keySet());
    newestEpochs.forEach(
        (sequence, newestEpoch) -> {
          SequenceRepair repair = repairs.computeIfAbsent(sequence, _ -> new SequenceRepair());
          repair.sightings.addLast(new Sighting(newestEpoch, nowNanos));
          while (nowNanos - repair.sightings.getFirst().atNanos() >= overdueNanos) {
            repair.expectedEpoch = repair.sightings.removeFirst().newestEpoch();
          }
          repair.overdueThroughEpoch =
              Math.min(repair.expectedEpoch, rules.findLastNeededEpoch(sequence));
          for (Stripe stripe : repair.stripes) {
            boolean awaitingReply =
                stripe.requestedFrom != null
                    && nowNanos - stripe.requestedAtNanos < REPLY_TIMEOUT_NANOS
                    && livePeers.contains(stripe.requestedFrom);
            if (!awaitingReply && !stripe.storing && !livePeers.isEmpty()) {
              requestFrames(
                  sequence,
                  repair,
                  stripe,
                  livePeers.get(Math.floorMod(stripe.peerRotation++, livePeers.size())));
            }
          }
        });
  }

  private void requestFrames(SequenceId sequence, SequenceRepair repair, Stripe stripe, Peer peer) {
    Inventory inventory = writer.getHoldings().getSequence(sequence).inventory();
    // A node that is full and behind the floor can free space only after it has a newer base.
    boolean hasSpace = sequence.isBase() ? !budget.isExhausted() : !budget.isFull();
    if (hasSpace && inventory.getCompleteThrough() < repair.overdueThroughEpoch) {
      stripe.requestedFrom = peer;
      stripe.requestedAtNanos = clock.getMonotonicNanos();
      peer.requestRepair(
          new RepairRequest(sequence, inventory, repair.overdueThroughEpoch, stripe.index));
    }
  }
}
