package io.crosscut.protocol.config;

import java.util.UUID;

/**
 * Distinguishes clusters that were created for tests from production. The mark is part of {@code
 * cluster_id}, which the services verify, so it survives a promotion and cannot be pointed at other
 * services.
 */
public final class TestClusters {
  /** The prefix {@code 7e57} and version 8, which RFC 9562 reserves for custom layouts. */
  private static final long MARK = 0x7e57_0000_0000_8000L;

  private static final long MARK_MASK = 0xffff_0000_0000_f000L;

  private TestClusters() {}

  public static UUID createTestClusterId() {
    UUID random = UUID.randomUUID();
    return new UUID(
        (random.getMostSignificantBits() & ~MARK_MASK) | MARK, random.getLeastSignificantBits());
  }

  /** Returns a new id for a restored copy of {@code original}. */
  public static UUID createCopyId(ClusterConfig original) {
    return isTestCluster(original) ? createTestClusterId() : UUID.randomUUID();
  }

  /** A local cluster of version 1.0.0 has no mark, but has the link emulator on loopback. */
  public static boolean isTestCluster(ClusterConfig config) {
    return (config.clusterId().getMostSignificantBits() & MARK_MASK) == MARK
        || (config.link() != null
            && config.indexHostsByNode().values().stream().allMatch(SharedHosts::isLoopback));
  }
}
