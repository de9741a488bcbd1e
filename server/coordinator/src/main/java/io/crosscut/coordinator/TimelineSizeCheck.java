package io.crosscut.coordinator;

import io.crosscut.platform.codec.BinaryCodec;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.protocol.topology.Topology;
import io.crosscut.protocol.topology.TopologyChange.DefineSources;
import io.crosscut.protocol.topology.TopologyVersion;
import java.util.Optional;

/** Keeps a timeline from starting on standbys whose topology has no capacity for its sources. */
final class TimelineSizeCheck {
  /** Exceeds what the first seeding adds to the history of one source. */
  private static final int SEEDING_BYTES = 128;

  private final ClusterConfig config;
  private TopologyVersion checkedVersion = Topology.NONE.getVersion();
  private long byteCount;

  TimelineSizeCheck(ClusterConfig config) {
    this.config = config;
  }

  /** Returns why the configured timeline cannot extend {@code previous}, and the remedy. */
  Optional<String> findObstacle(Topology previous) {
    int timeline = config.getTimeline();
    if (previous.sources().isEmpty() || previous.timeline() >= timeline) {
      return Optional.empty();
    }
    if (!previous.getVersion().equals(checkedVersion)) {
      checkedVersion = previous.getVersion();
      byteCount =
          previous
              .applyChange(DefineSources.fromConfig(config), timeline, previous.epoch() + 1)
              .sources()
              .stream()
              .mapToLong(
                  source ->
                      BinaryCodec.encode(source, SourceHistory.class).length
                          + (source.timeline() == timeline ? SEEDING_BYTES : 0L))
              .sum();
    }
    return byteCount <= ChangeQueue.MAX_TOPOLOGY_BYTES
        ? Optional.empty()
        : Optional.of(
            "cannot start timeline %d, because the topology of all timelines on these standbys would take %d bytes, above the limit of %d; name empty standbys in the [[standby]] tables, and restart the coordinators and agents"
                .formatted(timeline, byteCount, ChangeQueue.MAX_TOPOLOGY_BYTES));
  }
}
