package io.crosscut.catalog.decision;

import io.crosscut.catalog.WatermarkReader.Reading;
import io.crosscut.core.protocol.ClockReading;
import java.util.Map;

/**
 * The seal requests of at least two standbys. No agent can unseal its source after {@code
 * acknowledgedAtNanos} while two of them last or are followed by a fence.
 *
 * @param acknowledgedAtNanos the operator's clock after every agent had seen all these requests
 * @param fenced whether two standbys are already fenced, so that no further cut can be saved
 */
public record SealEvidence(
    Map<String, Long> sealIdsByNode, long acknowledgedAtNanos, boolean fenced) {
  /** Matches no seal, so only a node that is already fenced accepts a fence with it. */
  static final long NO_SEAL = 0;

  /**
   * Returns whether the newest cut of {@code reading}, if it is sealed, has every write that
   * production can acknowledge. An older cut may be sealed by a cancelled switchover, after which
   * production resumed.
   */
  public boolean coversReading(Reading reading, long nowNanos) {
    return fenced
        || (reading.confirmed()
            && reading.computeProvenAgeNanos(nowNanos).orElse(Long.MAX_VALUE)
                < ClockReading.subtractDriftMargin(nowNanos - acknowledgedAtNanos));
  }

  long getSealId(String node) {
    return sealIdsByNode.getOrDefault(node, NO_SEAL);
  }
}
