package io.crosscut.systemtests.simulation;

import java.util.random.RandomGenerator;

/**
 * The shape and the load of one simulated system.
 *
 * @param activeSourceCount the sources that clients use; any other is idle
 * @param maxAnnouncementDelayMs the limit of each source's latency to the coordinators, which skews
 *     the markers
 * @param linkBytesPerSecond the bandwidth from the primary region to the standbys
 * @param retentionS this and the two limits are null for the default
 * @param hasExistingData whether the services run before the backup starts
 * @param growsTopology whether a further source and a further stream wait to be added
 */
record SystemParameters(
    int epochIntervalMs,
    int sourceCount,
    int activeSourceCount,
    boolean hasSpare,
    boolean hasBlobs,
    int clientCount,
    int maxThinkTimeMs,
    int valueBytes,
    int maxAnnouncementDelayMs,
    long linkBytesPerSecond,
    Double retentionS,
    Long diskLimitBytes,
    Long backlogLimitBytes,
    boolean hasExistingData,
    boolean growsTopology) {
  static final SystemParameters DEFAULT = createBuilder().build();

  private static final int RECORD_OVERHEAD_BYTES = 60;

  static Builder createBuilder() {
    return new Builder();
  }

  static SystemParameters createRandom(RandomGenerator random, int epochIntervalMs) {
    int sourceCount = random.nextInt(2, 4);
    boolean hasBlobs = random.nextInt(4) == 0;
    boolean expires = random.nextBoolean();
    int clientCount = random.nextInt(2, 5);
    int maxThinkTimeMs = random.nextInt(5, 60);
    int valueBytes = random.nextInt(8, 200);
    // Two requests in three are writes, and each goes to one of at least two sources.
    long sourceBytesPerSecond =
        clientCount * 2000L / maxThinkTimeMs * (valueBytes + RECORD_OVERHEAD_BYTES) / 3;
    return new SystemParameters(
        epochIntervalMs,
        sourceCount,
        random.nextInt(2, sourceCount + 1),
        random.nextInt(3) == 0,
        hasBlobs,
        clientCount,
        maxThinkTimeMs,
        valueBytes,
        random.nextInt(1, 60),
        random.nextBoolean() ? 4_000_000 : 100_000_000,
        expires ? random.nextDouble(0.2, 1.5) : null,
        expires ? (hasBlobs ? 500_000_000L : 200_000_000L) / epochIntervalMs : null,
        random.nextInt(3) == 0
            ? random.nextLong(sourceBytesPerSecond * 3 / 2, sourceBytesPerSecond * 3)
            : null,
        random.nextInt(6) == 0,
        random.nextInt(3) == 0);
  }

  /** Sets the parameters in which a scenario differs from {@link #DEFAULT}. */
  static final class Builder {
    private int epochIntervalMs = 100;
    private int sourceCount = 2;
    private int activeSourceCount = 2;
    private boolean hasSpare;
    private boolean hasBlobs;
    private int clientCount = 2;
    private int maxThinkTimeMs = 20;
    private int valueBytes = 100;
    private int maxAnnouncementDelayMs = 1;
    private long linkBytesPerSecond = 100_000_000;
    private Double retentionS;
    private Long diskLimitBytes;
    private Long backlogLimitBytes;
    private boolean hasExistingData;
    private boolean growsTopology;

    Builder withEpochIntervalMs(int value) {
      epochIntervalMs = value;
      return this;
    }

    Builder withSourceCount(int value) {
      sourceCount = value;
      return this;
    }

    Builder withActiveSourceCount(int value) {
      activeSourceCount = value;
      return this;
    }

    Builder withSpare(boolean value) {
      hasSpare = value;
      return this;
    }

    Builder withBlobs(boolean value) {
      hasBlobs = value;
      return this;
    }

    Builder withClientCount(int value) {
      clientCount = value;
      return this;
    }

    Builder withMaxThinkTimeMs(int value) {
      maxThinkTimeMs = value;
      return this;
    }

    Builder withValueBytes(int value) {
      valueBytes = value;
      return this;
    }

    Builder withMaxAnnouncementDelayMs(int value) {
      maxAnnouncementDelayMs = value;
      return this;
    }

    Builder withLinkBytesPerSecond(long value) {
      linkBytesPerSecond = value;
      return this;
    }

    Builder withRetentionS(Double value) {
      retentionS = value;
      return this;
    }

    Builder withDiskLimitBytes(Long value) {
      diskLimitBytes = value;
      return this;
    }

    Builder withBacklogLimitBytes(Long value) {
      backlogLimitBytes = value;
      return this;
    }

    Builder withExistingData(boolean value) {
      hasExistingData = value;
      return this;
    }

    Builder withGrowingTopology(boolean value) {
      growsTopology = value;
      return this;
    }

    SystemParameters build() {
      return new SystemParameters(
          epochIntervalMs,
          sourceCount,
          activeSourceCount,
          hasSpare,
          hasBlobs,
          clientCount,
          maxThinkTimeMs,
          valueBytes,
          maxAnnouncementDelayMs,
          linkBytesPerSecond,
          retentionS,
          diskLimitBytes,
          backlogLimitBytes,
          hasExistingData,
          growsTopology);
    }
  }
}
