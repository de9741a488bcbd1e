package io.crosscut.systemtests.simulation;

import static io.crosscut.systemtests.simulation.Checks.requireTrue;

import io.crosscut.protocol.message.DecisionProtocol.Promotion;
import io.crosscut.protocol.message.EpochProtocol.OpenRelay;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.simulation.SimulatedDisk;
import io.crosscut.simulation.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** The steps that fixed schedules share. The checker runs after every event of each. */
abstract class Scenario {
  static final Duration FAULT_DURATION = Duration.ofSeconds(3);
  static final Duration TIMEOUT = Duration.ofSeconds(15);

  Simulation simulation = new Simulation(1);
  SimulatedSystem system;
  OperatorActions operator;

  void startSystem(SystemParameters parameters, ClusterLayout layout, long savedEpoch) {
    simulation.getNetwork().setSerializationEnabled(false);
    system = new SimulatedSystem(simulation, parameters, layout);
    operator = new OperatorActions(system);
    system.runUntilReplicated(savedEpoch, TIMEOUT);
  }

  /** Makes the standbys ignore requests to relay a subscription. */
  void disableRelays() {
    simulation
        .getNetwork()
        .setMessageFilter(
            (_, message) -> message instanceof OpenRelay ? List.of() : List.of(message));
  }

  ExpectedSource getSource(int index) {
    return system.getPrimary().sources.get(index);
  }

  SourceHistory getHistory(ExpectedSource source) {
    return system
        .checker
        .expected
        .getTopology()
        .findSource(source.timeline, source.name)
        .orElseThrow();
  }

  /** Runs until {@code group} has saved a cut of {@code source}. */
  void moveSource(ExpectedSource source, int group) {
    requireTrue(operator.tryMoveSource(source, group), "the move of %s did not start", source.name);
    system.runUntil(
        source.name + " is in group " + group,
        () ->
            getHistory(source).placement().getGroupAt(system.checker.getAnnouncedEpoch()) == group,
        TIMEOUT);
  }

  SimulatedDisk.Snapshot copyDisk(ExpectedSource source) {
    return system.getPrimary().getHost(source).getDisk().takeSnapshot();
  }

  /** Reboots the host of {@code source} with {@code oldDisk}, and starts no process. */
  void rollBackSource(PrimaryRegion region, ExpectedSource source, SimulatedDisk.Snapshot oldDisk)
      throws IOException {
    region.recordBreak(source);
    region.getHost(source).rollBackDisk(oldDisk);
  }

  void reseedWhenDiverged(ExpectedSource source) {
    system.runUntil(
        source.name + " is diverged", () -> system.listDivergedSources().contains(source), TIMEOUT);
    operator.reseedSource(source);
  }

  Promotion awaitPromotion() {
    system.runUntil(
        "the promotion has finished", () -> operator.findPromotion().isPresent(), TIMEOUT);
    return operator.findPromotion().orElseThrow();
  }

  void awaitFreshCut() {
    system.runUntil("the loss window is under 1 s", () -> getLossWindow().toSeconds() < 1, TIMEOUT);
    system.runUntilReplicated(system.checker.getSavedEpoch(), TIMEOUT);
  }

  Duration getLossWindow() {
    return Duration.ofNanos(
        system.checker.savedCuts.computeLossWindowNanos(system.checker.getAnnouncedEpoch()));
  }

  Duration getMaxLossWindow() {
    return Duration.ofNanos(system.checker.getMaxLossWindowNanos());
  }
}
