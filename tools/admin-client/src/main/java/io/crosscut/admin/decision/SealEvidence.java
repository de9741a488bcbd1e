package io.crosscut.admin.decision;

import io.crosscut.admin.WatermarkReader.Reading;
import io.crosscut.protocol.message.ClockReading;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.protocol.topology.Topology;
import java.util.List;
import java.util.Set;

/**
 * The seal requests of at least two standbys in each of {@code groups}. No agent can unseal its
 * source after {@code acknowledgedAtNanos} while they last or are followed by a fence.
 *
 * @param acknowledgedAtNanos the operator's clock after every agent had seen all these requests
 * @param verified an earlier attempt has found a sealed cut that these requests cover
 */
public record SealEvidence(
    List<Long> sealIds, Set<Integer> groups, long acknowledgedAtNanos, boolean verified) {
  /**
   * Returns whether the newest cut of {@code reading}, if it is sealed, has every write that
   * production can acknowledge. An older cut may be sealed by a cancelled switchover, after which
   * production resumed.
   */
  public boolean coversReading(Reading reading, long nowNanos) {
    return reading.confirmed()
        && reading.computeProvenAgeNanos(nowNanos).orElse(Long.MAX_VALUE)
            < ClockReading.subtractDriftMargin(nowNanos - acknowledgedAtNanos);
  }

  /**
   * Returns whether no source of {@code topology} is in, or moves to, a group without the request.
   */
  public boolean coversTopology(Topology topology) {
    return topology.listCurrentSources().stream()
        .map(SourceHistory::placement)
        .allMatch(
            placement ->
                groups.contains(placement.getGroup()) && groups.contains(placement.targetGroup()));
  }
}
