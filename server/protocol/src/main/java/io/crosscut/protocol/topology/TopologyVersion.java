package io.crosscut.protocol.topology;

/** Identifies a committed {@link Topology}. */
public record TopologyVersion(int timeline, long epoch) {
  public boolean isNewerThan(TopologyVersion other) {
    return timeline > other.timeline || (timeline == other.timeline && epoch > other.epoch);
  }
}
