package io.crosscut.systemtests.simulation;

import static io.crosscut.simulation.SimulatedClusters.STANDBYS;
import static io.crosscut.systemtests.simulation.Checks.requireTrue;

import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.message.CatalogProtocol.NodeReport;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * A seeded return of a standby whose promotion {@code crosscut recover} has dropped, while the old
 * primary takes writes. Unlike a {@link RecoveryRun}, it checks the cuts and the services.
 */
final class ReturningStandbyRun extends DroppedPromotionScenario {
  /** The fault that accompanies the return. */
  enum Event {
    NONE,
    /** The survivors restart in turn. */
    RESTART,
    /** The returned standby reaches only the agents at first. */
    ISOLATION,
    /** The agents reach only the returned standby at first. */
    LINK_OUTAGE
  }

  private static final List<String> RETURNING = STANDBYS.subList(0, 1);
  private static final int MAX_DELAY_MS = 3000;

  private final RandomGenerator random;

  ReturningStandbyRun(long seed) {
    random = new SplittableRandom(seed);
  }

  void runReturn(List<Event> events) {
    Event event = events.get(random.nextInt(events.size()));
    startBackup();
    if (random.nextBoolean()) {
      dropPromotion(this::switchOverUnnoticed);
    } else {
      simulation.getNetwork().partition(region.hosts, STANDBYS);
      dropPromotion(this::promoteTimeline);
    }
    simulation.runFor(Duration.ofMillis(random.nextInt(MAX_DELAY_MS)));
    IntervalSet confirmedCuts = createReport(SURVIVORS.getFirst()).watermark().savedEpochs();
    switch (event) {
      case NONE -> {}
      case RESTART ->
          SURVIVORS.forEach(
              name -> {
                killProcesses(List.of(name));
                startStandbys(config, List.of(name));
              });
      case ISOLATION -> simulation.getNetwork().partition(RETURNING, SURVIVORS);
      case LINK_OUTAGE -> simulation.getNetwork().partition(region.hosts, SURVIVORS);
    }
    startStandbys(config, RETURNING);
    simulation.getNetwork().healAll();
    simulation.runFor(SETTLING_DURATION);

    for (String name : SURVIVORS) {
      NodeReport report = createReport(name);
      IntervalSet droppedCuts = confirmedCuts.subtract(report.watermark().savedEpochs());
      requireTrue(
          droppedCuts.isEmpty() && report.timeline() == 1,
          "rule 11: after %s, %s is on timeline %d, and has dropped the cuts %s",
          event,
          name,
          report.timeline(),
          droppedCuts);
    }
    requireTrue(countSealedSources() == 0, "rule 16: after %s, production is sealed", event);
    requireTrue(countNewCuts() > 0, "after %s, no cut is saved", event);
  }
}
