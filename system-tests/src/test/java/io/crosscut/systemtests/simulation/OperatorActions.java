package io.crosscut.systemtests.simulation;

import static io.crosscut.systemtests.simulation.Checks.requireTrue;

import io.crosscut.core.protocol.DecisionProtocol.Promotion;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.random.RandomGenerator;

/**
 * The life-cycle requests that a run mixes with its faults. Each returns null if it does not apply.
 */
final class OperatorActions {
  private final SimulatedSystem system;
  private final RandomGenerator random;
  private final List<SimulatedOperator> operators;
  private final Set<Long> requestedHolds = new HashSet<>();
  private boolean topologyGrown;

  OperatorActions(SimulatedSystem system) {
    this.system = system;
    random = system.simulation.getRandom();
    operators =
        SimulatedSystem.READERS.stream().map(host -> new SimulatedOperator(system, host)).toList();
  }

  SimulatedOperator getOperator() {
    return operators.getFirst();
  }

  /** Half of the holds stay until the end of the run. */
  Fault holdCut() {
    long epoch = Math.max(1, system.checker.getAnnouncedEpoch() - random.nextInt(8));
    if (!requestedHolds.add(epoch)) {
      return null;
    }
    Runnable release = getOperator().holdCut(epoch);
    return new Fault("cut " + epoch, random.nextBoolean() ? release : () -> {});
  }

  Fault reseedSource(ExpectedSource source) {
    if (!system.isInTopology(source)) {
      return null;
    }
    getOperator().reseedSource(source.name);
    return new Fault(source.name, () -> {});
  }

  Fault growTopology() {
    if (topologyGrown) {
      return null;
    }
    topologyGrown = true;
    getOperator().growTopology();
    return new Fault("topology", () -> {});
  }

  /**
   * Starts two competing promotions while the primary keeps running. A break that its agent has not
   * reported before the fence cannot be flagged, so a run has a break or a promotion, not both.
   */
  Fault promoteTimeline() {
    if (system.promoting || system.findBrokenSource().isPresent()) {
      return null;
    }
    system.promoting = true;
    operators.getFirst().promoteTimeline(new UUID(0, 1));
    return new Fault("timeline 2", () -> operators.getLast().promoteTimeline(new UUID(0, 2)));
  }

  /** Returns the final cut, on which both promotions must agree. */
  long awaitPromotions(Duration timeout) {
    system.runUntil(
        "both promotions have finished",
        () -> operators.stream().allMatch(operator -> operator.getPromotion() != null),
        timeout);
    Promotion promotion = getOperator().getPromotion();
    requireTrue(
        promotion.equals(operators.getLast().getPromotion()),
        "rule 16: the promotions %s and %s differ",
        promotion,
        operators.getLast().getPromotion());
    long finalEpoch = promotion.finalWatermark().epoch();
    requireTrue(
        finalEpoch == system.checker.getSavedEpoch(),
        "rule 16: the final cut is %d, but the standbys show %d",
        finalEpoch,
        system.checker.getSavedEpoch());
    return finalEpoch;
  }
}
