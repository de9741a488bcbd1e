package io.crosscut.admin;

import io.crosscut.admin.WatermarkReader.Reading;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.topology.Topology;
import java.util.List;
import java.util.Map;

/** Gives the simulation the part of the status that follows from a watermark. */
public final class SimulatedStatus {
  private SimulatedStatus() {}

  public static ClusterStatus buildStatus(
      ClusterConfig config, Topology topology, Reading reading) {
    return new StatusBuilder(config, config.getTimeline(), topology, reading, Map.of())
        .buildStatus(reading.requestedAtNanos(), List.of());
  }
}
