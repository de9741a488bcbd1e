package io.crosscut.systemtests.simulation;

import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Compaction of many small deltas, whose cost is the overhead of locating each of them. */
final class CompactionBacklogScenarioTest extends Scenario {
  /** The pacer's minimum rate alone needs over 10 s for 4,300 deltas of each of three sources. */
  private static final Duration COMPACTION_TIMEOUT = Duration.ofSeconds(8);

  @Test
  void compactionRateIncludesTheOverheadOfArrivingDeltas() {
    startSystem(
        SystemParameters.createBuilder()
            .withEpochIntervalMs(5)
            .withSourceCount(3)
            .withActiveSourceCount(3)
            .withMaxThinkTimeMs(500)
            .withRetentionS(0.2)
            .build(),
        ClusterLayout.ONE_GROUP,
        1);
    Runnable release = operator.getOperator().leaseCut(system.checker.getAnnouncedEpoch());
    system.runUntilReplicated(4300, Duration.ofSeconds(60));
    long backlogEpoch = system.checker.getSavedEpoch();
    simulation.runFor(Duration.ofSeconds(1));

    release.run();
    system.runUntil(
        "the floor has passed cut " + backlogEpoch,
        () -> system.checker.expected.getRetention().floorEpoch() >= backlogEpoch,
        TIMEOUT);

    // In a single replica group, the floor moves again only when the previous compaction has ended.
    long floorEpoch = system.checker.expected.getRetention().floorEpoch();
    system.runUntil(
        "the compaction up to cut " + floorEpoch + " has ended",
        () -> system.checker.expected.getRetention().floorEpoch() > floorEpoch,
        COMPACTION_TIMEOUT);
  }
}
