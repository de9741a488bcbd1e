package io.crosscut.consensus;

import io.crosscut.platform.Address;
import io.crosscut.platform.storage.ContinuityRecord;
import io.crosscut.protocol.message.SessionProtocol.Hello;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One member's view of a fixed group of three.
 *
 * @param self identifies this member to its peers
 * @param peers the addresses of the other two members, by name
 * @param directory where this member keeps its log
 * @param snapshotInterval the number of log entries between snapshots, which bounds the log
 * @param timerScale multiplies the heartbeat interval and all timeouts: less idle traffic, slower
 *     elections
 * @param continuityKey the key of the {@link ContinuityRecord} without whose proof a disk counts as
 *     old. If it is null, the application must handle {@link MemberStatus#electedAfterRestart}
 */
public record GroupConfig(
    Hello self,
    Map<String, Address> peers,
    Path directory,
    int snapshotInterval,
    int timerScale,
    @Nullable String continuityKey) {
  public GroupConfig {
    if (peers.size() != 2 || peers.containsKey(self.name())) {
      throw new IllegalArgumentException(
          "peers " + peers.keySet() + " must be two members other than " + self.name());
    }
    peers = Collections.unmodifiableMap(new TreeMap<>(peers));
  }

  /** Creates the configuration with the fastest elections. */
  public GroupConfig(Hello self, Map<String, Address> peers, Path directory, int snapshotInterval) {
    this(self, peers, directory, snapshotInterval, 1, null);
  }

  boolean requiresContinuity() {
    return continuityKey != null;
  }

  /** Returns this member's index in the name order of the group. */
  int getMemberIndex() {
    return (int) peers.keySet().stream().filter(peer -> peer.compareTo(self.name()) < 0).count();
  }
}
