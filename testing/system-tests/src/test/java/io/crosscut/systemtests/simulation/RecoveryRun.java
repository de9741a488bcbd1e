package io.crosscut.systemtests.simulation;

import static io.crosscut.simulation.SimulatedClusters.STANDBYS;
import static io.crosscut.systemtests.simulation.Checks.requireTrue;

import io.crosscut.admin.WatermarkReader;
import io.crosscut.admin.decision.DecisionSession;
import io.crosscut.platform.Platform;
import io.crosscut.protocol.message.CatalogProtocol.AcceptAbsence;
import io.crosscut.protocol.message.CatalogProtocol.NodeReport;
import io.crosscut.protocol.message.DecisionProtocol.Promotion;
import io.crosscut.protocol.message.Retention;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * A seeded series of recoveries, each without a random standby and followed by a decision. The
 * standby that the last one has omitted then returns, and must undo nothing on its peers.
 */
final class RecoveryRun extends StandbyGroupScenario {
  /** The fault of the two survivors when the omitted standby returns. */
  enum Event {
    NONE,
    RESTART,
    REBOOT,
    DISK_LOSS
  }

  private static final int MAX_RECOVERY_COUNT = 4;

  private final RandomGenerator random;

  /** The cuts have no data, so a run that promotes has none, and holds none. */
  private final boolean promotes;

  private Platform platform;
  private WatermarkReader reader;
  private DecisionSession decisions;
  private String absentName;

  RecoveryRun(long seed) {
    random = new SplittableRandom(seed);
    promotes = seed % 3 != 0;
    absentName = selectElement(STANDBYS);
  }

  /** Returns whether the returning standby was excluded. */
  boolean runRecoveries(List<Event> events) throws IOException {
    simulation
        .getHost("operator")
        .startProcess(
            "operator",
            started -> {
              platform = started;
              reader = new WatermarkReader(platform, createConfig(1));
              decisions = new DecisionSession(platform, createConfig(1));
            });
    startStandbys(1, STANDBYS);
    storeAnnouncedCuts(STANDBYS, promotes ? 0 : MAX_RECOVERY_COUNT, Retention.NONE);
    startStandbys(1, STANDBYS);
    int recoveryCount = 1 + random.nextInt(MAX_RECOVERY_COUNT);
    for (int number = 1; number <= recoveryCount; number++) {
      recoverWithout(selectElement(STANDBYS));
      commitDecision(number);
    }
    return checkReturn(selectElement(events));
  }

  private void recoverWithout(String name) {
    String returningName = absentName;
    absentName = name;
    STANDBYS.forEach(standby -> simulation.getHost(standby).losePower());
    if (!returningName.equals(absentName)) {
      listSurvivors().stream()
          .filter(survivor -> !survivor.equals(returningName))
          .forEach(survivor -> simulation.getHost(survivor).wipeDisk());
    }
    startStandbys(1, listSurvivors());
    for (String survivor : listSurvivors()) {
      awaitResult(
          () ->
              reader
                  .getNodes()
                  .get(STANDBYS.indexOf(survivor))
                  .sendQuery(new AcceptAbsence(absentName), NodeReport.class, SETTLING_DURATION));
    }
    simulation.runFor(SETTLING_DURATION);
  }

  private void commitDecision(int number) {
    if (!promotes) {
      awaitResult(() -> decisions.holdCut(number));
    } else if (random.nextBoolean()) {
      int timeline = createReport(listSurvivors().getFirst()).timeline() + 1;
      awaitResult(
          () ->
              decisions.promoteTimeline(
                  new DecisionSession.PromotionRequest(
                      timeline, new UUID(1, number), "simulation", null, SETTLING_DURATION)));
    }
    simulation.runFor(SETTLING_DURATION);
  }

  private boolean checkReturn(Event event) {
    List<String> survivors = listSurvivors();
    NodeReport expected = createReport(survivors.getFirst());
    List<String> intactNames = survivors;
    switch (event) {
      case NONE -> startStandbys(1, List.of(absentName));
      case RESTART -> {
        survivors.forEach(name -> restartProcesses(List.of(name)));
        startStandbys(1, List.of(absentName));
      }
      case REBOOT -> {
        survivors.forEach(name -> simulation.getHost(name).losePower());
        startStandbys(1, STANDBYS);
      }
      case DISK_LOSS -> {
        intactNames = List.of(survivors.getFirst());
        // The empty disk then copies the state of the returning standby first.
        simulation
            .getNetwork()
            .setLatency(intactNames, STANDBYS, Duration.ofMillis(200), Duration.ZERO);
        simulation.getHost(survivors.getLast()).wipeDisk();
        startStandbys(1, List.of(absentName, survivors.getLast()));
      }
    }
    simulation.runFor(SETTLING_DURATION);
    for (String name : intactNames) {
      checkSurvivor(name, expected, event);
    }
    NodeReport returned = createReport(absentName);
    requireTrue(
        returned.recovering()
            || Objects.equals(findPromotionOwner(returned), findPromotionOwner(expected)),
        "after %s, %s serves the promotion %s instead of %s",
        event,
        absentName,
        findPromotionOwner(returned),
        findPromotionOwner(expected));
    return returned.recovering();
  }

  private void checkSurvivor(String name, NodeReport expected, Event event) {
    NodeReport report = createReport(name);
    requireTrue(
        report.timeline() == expected.timeline()
            && Objects.equals(findPromotionOwner(report), findPromotionOwner(expected)),
        "after %s, %s has timeline %d and the promotion %s instead of %s",
        event,
        name,
        report.timeline(),
        findPromotionOwner(report),
        findPromotionOwner(expected));
    List<Long> holds = report.storage().retention().heldEpochs();
    List<Long> expectedHolds = expected.storage().retention().heldEpochs();
    requireTrue(
        holds.containsAll(expectedHolds),
        "after %s, %s has the holds %s instead of %s",
        event,
        name,
        holds,
        expectedHolds);
    String obstacle = Objects.requireNonNullElse(report.obstacle(), "");
    requireTrue(
        switch (event) {
          case NONE, RESTART -> !report.recovering();
          case REBOOT -> !obstacle.contains("promotion");
          // One node cannot order its recovery and that of the returning standby.
          case DISK_LOSS -> true;
        },
        "after %s, %s is excluded: %s",
        event,
        name,
        obstacle);
  }

  private static Optional<UUID> findPromotionOwner(NodeReport report) {
    return Optional.ofNullable(report.storage().retention().getPolicy().promotion())
        .map(Promotion::ownerId);
  }

  private List<String> listSurvivors() {
    return STANDBYS.stream().filter(name -> !name.equals(absentName)).toList();
  }

  private <T> T selectElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  private <T> void awaitResult(Supplier<CompletableFuture<T>> request) {
    CompletableFuture<T> result =
        CompletableFuture.completedFuture(request).thenComposeAsync(Supplier::get, platform.loop());
    simulation.runUntil("the request has ended", result::isDone, Scenario.TIMEOUT);
    result.join();
  }
}
