package io.crosscut.standby.replication;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.crosscut.platform.Clock;
import io.crosscut.protocol.message.ShippingProtocol.Frame;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/**
 * The delays between the three nodes of a group. A cut needs all of its frames on the same two
 * nodes, so every agent must prefer the same pair. The standbys choose it, because each of them
 * knows all three paths. The remaining node has the <i>third copy</i>, which yields to the other
 * two. See journal/send-path.md.
 */
public final class GroupPaths {
  /** A path is slow if its delay exceeds twice that of the fastest one by this much. */
  static final long SLOW_PATH_MARGIN_NANOS = MILLISECONDS.toNanos(40);

  /** While frames queue this long for a node of the pair, the third node gets none. */
  private static final long CONGESTION_NANOS = MILLISECONDS.toNanos(300);

  /** A delay counts for this many times its length, so that an unused path stays slow. */
  private static final int DELAY_DECAY_DIVISOR = 4;

  private static final long MAX_RECENT_DELAY_NANOS = MILLISECONDS.toNanos(600);

  /** One node, and the path between the other two. */
  private static final class Node {
    final String name;
    boolean isInactive;
    boolean isCatchingUp;
    long pairDelayNanos;

    /** A decaying maximum of {@link #pairDelayNanos}. */
    long recentPairDelayNanos;

    Node(String name) {
      this.name = name;
    }
  }

  private final Clock clock;
  private final Collection<Peer> peers;
  private final BooleanSupplier isSelfCatchingUp;
  private final Node self;
  private final Map<String, Node> nodes = new TreeMap<>();
  private Optional<Node> slowNode = Optional.empty();
  private Node thirdNode;
  private long updatedAtNanos;

  public GroupPaths(
      Clock clock, String selfName, Collection<Peer> peers, BooleanSupplier isSelfCatchingUp) {
    this.clock = clock;
    this.peers = peers;
    this.isSelfCatchingUp = isSelfCatchingUp;
    self = new Node(selfName);
    nodes.put(selfName, self);
    thirdNode = self;
    updatedAtNanos = clock.getMonotonicNanos();
  }

  /** Returns the name of the node to which agents should send no frame, or else an empty string. */
  public String getSlowNode() {
    return slowNode.map(node -> node.name).orElse("");
  }

  /** Returns the delay within the pair, or from this node to its nearer peer if that is greater. */
  public long getForwardingDelayNanos() {
    return Math.max(
        thirdNode.pairDelayNanos,
        peers.stream().mapToLong(Peer::getForwardingDelayNanos).min().orElse(0));
  }

  /** Returns whether a peer is inactive, or has not caught up since it last was. */
  public boolean hasFailedPeer() {
    return peers.stream().anyMatch(Peer::hasFailed);
  }

  /** Forwards {@code frame} to the peers. One that misses it fetches it later. */
  public void forwardFrame(Frame frame) {
    boolean isPairCongested =
        peers.stream()
            .anyMatch(
                peer ->
                    !peer.getName().equals(thirdNode.name)
                        && peer.getQueueingNanos() > CONGESTION_NANOS);
    for (Peer peer : peers) {
      // The oldest epoch goes first: if the next cut waits for the peer's repair, so do new frames.
      boolean yields =
          peer.getName().equals(thirdNode.name)
              ? isPairCongested
              : peer.isCatchingUp() && thirdNode.isInactive;
      if (!yields) {
        peer.forwardFrame(frame);
      }
    }
  }

  /** Measures the paths, and chooses the pair. Call it before each round of acknowledgements. */
  public void updatePaths() {
    long elapsedNanos = clock.getMonotonicNanos() - updatedAtNanos;
    updatedAtNanos += elapsedNanos;
    self.isCatchingUp = isSelfCatchingUp.getAsBoolean();
    self.pairDelayNanos = 0;
    for (Peer peer : peers) {
      Node node = nodes.computeIfAbsent(peer.getName(), Node::new);
      node.isInactive = peer.isInactive();
      node.isCatchingUp = peer.isCatchingUp();
      node.pairDelayNanos = peer.findOtherPathDelayNanos(peers);
      self.pairDelayNanos = Math.max(self.pairDelayNanos, peer.getReportedOtherDelayNanos());
    }
    for (Node node : nodes.values()) {
      node.recentPairDelayNanos =
          Math.max(
              node.recentPairDelayNanos - elapsedNanos / DELAY_DECAY_DIVISOR,
              Math.min(node.pairDelayNanos, MAX_RECENT_DELAY_NANOS));
    }
    choosePair();
  }

  private void choosePair() {
    List<Node> candidates = new ArrayList<>(nodes.values());
    long fastestNanos =
        Collections.min(candidates, Comparator.comparingLong(node -> node.recentPairDelayNanos))
            .recentPairDelayNanos;
    Predicate<Node> hasFastPair =
        node -> node.recentPairDelayNanos <= 2 * fastestNanos + SLOW_PATH_MARGIN_NANOS;
    // The order of the names decides a tie, so that all three nodes choose the same one.
    thirdNode =
        Collections.max(
            candidates,
            Comparator.<Node, Boolean>comparing(node -> node.isInactive)
                .thenComparing(node -> node.isCatchingUp)
                .thenComparing(hasFastPair::test)
                .thenComparing(node -> node.name));
    slowNode =
        Optional.of(thirdNode)
            .filter(node -> node.isInactive || node.recentPairDelayNanos < SLOW_PATH_MARGIN_NANOS)
            .filter(hasFastPair)
            .filter(_ -> !candidates.stream().allMatch(hasFastPair));
  }
}
