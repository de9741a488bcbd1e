package io.crosscut.systemtests.simulation;

import static io.crosscut.systemtests.simulation.Checks.requireTrue;

import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.message.DecisionProtocol.Promotion;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.random.RandomGenerator;

/**
 * The life-cycle requests that a run mixes with its faults. Each returns null if it does not apply.
 */
final class OperatorActions {
  private static final Duration LOCAL_LATENCY = Duration.ofNanos(100_000);

  private static final int MAX_GROUP_COUNT = 3;

  private final SimulatedSystem system;
  private final RandomGenerator random;
  private final List<SimulatedOperator> operators;
  private final Set<Long> selectedEpochs = new HashSet<>();
  private boolean topologyGrown;
  private boolean promoting;
  private int pendingPromotionCount;
  private Promotion promotion;

  OperatorActions(SimulatedSystem system) {
    this.system = system;
    random = system.simulation.getRandom();
    operators =
        SimulatedSystem.READERS.stream().map(host -> new SimulatedOperator(system, host)).toList();
  }

  SimulatedOperator getOperator() {
    return operators.getFirst();
  }

  boolean isIdle() {
    return pendingPromotionCount == 0 && operators.stream().allMatch(SimulatedOperator::isIdle);
  }

  boolean isPromoting() {
    return pendingPromotionCount > 0;
  }

  Optional<Promotion> findPromotion() {
    return Optional.ofNullable(promotion);
  }

  /** Half of the holds stay until the end of the run. */
  Fault holdCut() {
    return keepRecentCut(
        epoch -> {
          Runnable release = getOperator().holdCut(epoch);
          return random.nextBoolean() ? release : () -> {};
        });
  }

  Fault leaseCut() {
    return keepRecentCut(getOperator()::leaseCut);
  }

  /** Lowers the retention in the files. Half of the edits are slips, which nobody confirms. */
  Fault editRetention() {
    Duration retention = Duration.ofMillis(random.nextInt(100, 200));
    boolean confirmed = random.nextBoolean();
    system.editRetention(retention);
    if (confirmed) {
      getOperator().lowerRetention(retention);
    }
    return new Fault(
        retention + (confirmed ? ", confirmed" : ""), () -> system.editRetention(null));
  }

  /**
   * Omits the command's checks, so the request also meets breaks that are unreported or not
   * reseeded.
   */
  Fault acknowledgeBreaks() {
    long epoch = system.checker.getAnnouncedEpoch();
    getOperator().acknowledgeBreaks(epoch);
    return new Fault("cut " + epoch, () -> {});
  }

  Fault reseedSource(ExpectedSource source) {
    if (!system.isInTopology(source) || !system.getPrimary().sources.contains(source)) {
      return null;
    }
    getOperator().reseedSource(source);
    return new Fault(source.name, () -> {});
  }

  Fault growTopology() {
    if (topologyGrown || getOperator().isDefiningSources()) {
      return null;
    }
    topologyGrown = true;
    getOperator().growTopology();
    return new Fault("topology", () -> {});
  }

  /** Half of the added groups receive {@code source} at once. */
  Fault addGroup(ExpectedSource source) {
    if (system.getLayout().groupCount() == MAX_GROUP_COUNT) {
      return null;
    }
    system.editLayout(system.getLayout().addGroup());
    int group = system.getLayout().groupCount();
    boolean moving = random.nextBoolean() && tryMoveSource(source, group);
    return new Fault("group " + group + (moving ? " with " + source.name : ""), () -> {});
  }

  /** Half of the moves are followed by another, which aborts, redirects or reverses them. */
  Fault moveSource(ExpectedSource source) {
    int groupCount = system.getLayout().groupCount();
    if (groupCount == 1) {
      return null;
    }
    int group =
        1
            + (system.getLayout().getGroup(source.name) + random.nextInt(groupCount - 1))
                % groupCount;
    int nextGroup =
        random.nextBoolean() ? group : 1 + (group + random.nextInt(groupCount - 1)) % groupCount;
    return tryMoveSource(source, group)
        ? new Fault(
            source.name + " to group " + group + ", then " + nextGroup,
            () -> tryMoveSource(source, nextGroup))
        : null;
  }

  boolean tryMoveSource(ExpectedSource source, int group) {
    if (!system.getPrimary().sources.contains(source) || getOperator().isDefiningSources()) {
      return false;
    }
    system.editLayout(system.getLayout().moveSource(source.name, group));
    getOperator().applyGroups();
    return true;
  }

  /** Starts two competing promotions while the primary keeps running. */
  Fault promoteTimeline() {
    if (!mayPromote()) {
      return null;
    }
    promoting = true;
    pendingPromotionCount = 2;
    // A distant operator leaves time for cuts and faults between the fence and the commit.
    setOperatorLatency(
        random.nextBoolean() ? LOCAL_LATENCY : Duration.ofMillis(random.nextInt(20, 80)));
    getOperator().promoteTimeline(this::acceptPromotion);
    return new Fault(
        "timeline 2",
        () -> {
          setOperatorLatency(LOCAL_LATENCY);
          operators.getLast().promoteTimeline(this::acceptPromotion);
        });
  }

  /**
   * Starts {@code promote --cut}, and concurrently a promotion of the final cut if {@code
   * hasRival}.
   */
  void rewindTimeline(long epoch, boolean hasRival) {
    promoting = true;
    pendingPromotionCount = hasRival ? 2 : 1;
    getOperator().rewindTimeline(() -> epoch, this::acceptPromotion);
    if (hasRival) {
      operators.getLast().promoteTimeline(this::acceptPromotion);
    }
  }

  /** Starts a promotion with {@code --accept-loss-after}. */
  void promoteNewestIntactCut() {
    long intactEpoch =
        system.checker.getRestorableCuts().subtract(system.lostCopies.getReportedCuts()).getLast();
    IntervalSet droppedCuts = IntervalSet.ofRange(intactEpoch + 1, system.checker.getSavedEpoch());
    promoting = true;
    pendingPromotionCount = 1;
    system.checker.droppedCuts = droppedCuts;
    getOperator().promoteTimeline(droppedCuts, this::acceptPromotion);
  }

  /** Starts a planned switchover. */
  Fault switchTimeline() {
    if (!mayPromote()) {
      return null;
    }
    promoting = true;
    pendingPromotionCount = 1;
    getOperator().switchTimeline(this::acceptPromotion);
    return new Fault("timeline 2", () -> {});
  }

  /** The {@code promote} command refuses a lost newest cut, which the simulation does not model. */
  private boolean mayPromote() {
    return !promoting && !system.lostCopies.mayLoseNewestCut();
  }

  private void setOperatorLatency(Duration latency) {
    system
        .simulation
        .getNetwork()
        .setLatency(
            List.of(SimulatedSystem.READERS.getFirst()),
            system.getLayout().listStandbys(),
            latency,
            LOCAL_LATENCY);
  }

  private Fault keepRecentCut(LongFunction<Runnable> request) {
    long epoch = system.checker.getAnnouncedEpoch() - random.nextInt(8);
    return system.checker.getAnnouncedWatermark().savedEpochs().contains(epoch)
            && selectedEpochs.add(epoch)
        ? new Fault("cut " + epoch, request.apply(epoch))
        : null;
  }

  /** Starts the promoted services after the first promotion, with which any other must agree. */
  private void acceptPromotion(Promotion result) {
    pendingPromotionCount--;
    if (promotion != null) {
      requireTrue(
          promotion.equals(result), "rule 16: the promotions %s and %s differ", promotion, result);
      return;
    }
    promotion = result;
    long finalEpoch = promotion.finalWatermark().epoch();
    requireTrue(
        finalEpoch == system.checker.getSavedEpoch(),
        "rule 16: the final cut is %d, but the standbys show %d",
        finalEpoch,
        system.checker.getSavedEpoch());
    try {
      system.startPromotedPrimary(promotion.getEpoch());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
