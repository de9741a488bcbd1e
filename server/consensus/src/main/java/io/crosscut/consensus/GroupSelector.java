package io.crosscut.consensus;

import io.crosscut.platform.Clock;
import java.util.Collections;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/**
 * Decides which group a member belongs to. Three empty disks form a new group, whose terms and
 * indexes start again, so only the group id tells its log from that of a lost group.
 */
final class GroupSelector {
  private static final int RANDOM_BITS = 10;

  private final GroupConfig config;
  private final Clock clock;
  private final RandomGenerator random;
  private final Map<String, Long> peerGroupIds = new TreeMap<>();

  GroupSelector(GroupConfig config, Clock clock, RandomGenerator random) {
    this.config = config;
    this.clock = clock;
    this.random = random;
  }

  /**
   * Records the id that {@code peer} reports, and returns this member's, which changes only once
   * all {@code requiredPeers} have reported. An empty disk has 0.
   */
  long selectGroup(long ownGroupId, String peer, long peerGroupId, Set<String> requiredPeers) {
    peerGroupIds.put(peer, peerGroupId);
    if (!peerGroupIds.keySet().containsAll(requiredPeers)) {
      return ownGroupId;
    }
    long highestGroupId = Collections.max(peerGroupIds.values());
    if (highestGroupId == 0) {
      boolean isFirstMember = config.self().name().compareTo(Collections.min(requiredPeers)) < 0;
      return ownGroupId == 0 && isFirstMember ? createGroupId() : ownGroupId;
    }
    if (ownGroupId != 0 && peerGroupIds.containsValue(ownGroupId)) {
      return ownGroupId;
    }
    boolean peersAgree =
        Collections.frequency(peerGroupIds.values(), highestGroupId) == config.peers().size();
    return peersAgree ? highestGroupId : Math.max(ownGroupId, highestGroupId);
  }

  /** The wall clock matters only if no two members share an id: the newest group then wins. */
  private long createGroupId() {
    return Math.max(1, clock.getWallMicros() << RANDOM_BITS | random.nextInt(1 << RANDOM_BITS));
  }
}
