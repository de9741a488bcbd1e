package io.crosscut.systemtests.simulation;

import static io.crosscut.systemtests.simulation.Checks.requireTrue;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.topology.Generation;
import io.crosscut.protocol.topology.Topology;
import io.crosscut.systemtests.simulation.LogImage.FrameKey;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.function.Predicate;

/**
 * Damages every copy of one frame, which exceeds the failure model: saved cuts may then be lost.
 */
final class LostCopyFaults {
  private static final Duration MAX_REPORT_DELAY = Duration.ofSeconds(1);
  private static final Duration REPORT_CHECK_INTERVAL = Duration.ofMillis(20);

  private final SimulatedSystem system;
  private final List<FrameKey> destroyedFrames = new ArrayList<>();
  private boolean isRepairing;
  private long lastRepairEpoch;

  LostCopyFaults(SimulatedSystem system) {
    this.system = system;
  }

  boolean hasDestroyedFrame() {
    return !destroyedFrames.isEmpty();
  }

  /** Returns the cuts that may need a destroyed frame. */
  IntervalSet listDependentCuts() {
    return destroyedFrames.stream()
        .map(this::findDependentCuts)
        .reduce(IntervalSet.EMPTY, IntervalSet::unite);
  }

  /** Returns whether the newest saved cut, or a later one, needs a destroyed frame. */
  boolean mayLoseNewestCut() {
    return destroyedFrames.stream()
        .anyMatch(
            frame -> findDependentCuts(frame).getLast() >= system.checker.getAnnouncedEpoch());
  }

  /**
   * Checks from now on that no reader reports a cut as lost, unless it was saved before the end of
   * some repair.
   */
  void checkReportsRepeatedly() {
    boolean wasRepairing = isRepairing;
    isRepairing =
        !system.checker.standbysByGroup.values().stream()
            .allMatch(group -> system.checker.getGroupOf(group.getFirst().name()).isRepaired());
    if (wasRepairing || isRepairing) {
      lastRepairEpoch = system.checker.getSavedEpoch();
    }
    requireTrue(
        !system.getLatestReading().confirmed()
            || findUnexplainedCuts().getLast() <= lastRepairEpoch,
        "P3: cuts %s are reported as lost, but no copy of a cut after %d was lost or damaged",
        findUnexplainedCuts(),
        lastRepairEpoch);
    recordDestroyedHolds();
    system.simulation.schedule(REPORT_CHECK_INTERVAL.toNanos(), this::checkReportsRepeatedly);
  }

  /** Starts the repair, and from then on follows the advice to release holds on lost cuts. */
  void verifyStandbys(OperatorActions operator) {
    operator.getOperator().verifyStandbys();
    releaseLostHolds(operator);
  }

  /**
   * Lets the standbys delete the rest of each cut up to the floor that readers report as lost
   * because of a destroyed frame, and so of the consecutive lost cuts after the floor. The disks'
   * images still count such a frame as a copy.
   */
  void recordDestroyedHolds() {
    long floorEpoch = system.checker.expected.getRetention().floorEpoch();
    IntervalSet lostCuts =
        destroyedFrames.stream()
            .map(this::findIrreparableCuts)
            .reduce(
                system.getLatestReading().getLostCuts().getEpochs().subtract(findUnexplainedCuts()),
                IntervalSet::unite);
    system.checker.destroyedCuts =
        system.checker.destroyedCuts.unite(
            lostCuts.intersect(IntervalSet.ofRange(1, lostCuts.findFirstAbsent(floorEpoch) - 1)));
  }

  /**
   * Returns the saved cuts that need {@code frame}, which is of a delta, because no standby has a
   * later base. The standbys can delete their remains before a reader has reported them.
   */
  private IntervalSet findIrreparableCuts(FrameKey frame) {
    boolean mayBeReplaced =
        frame.sequence().isBase()
            || system.getLayout().listStandbys().stream()
                .map(system.checker::getImage)
                .anyMatch(image -> image.hasBaseFrom(frame.sequence(), frame.set().getEpoch()));
    return mayBeReplaced
        ? IntervalSet.EMPTY
        : findDependentCuts(frame).intersect(system.checker.getRestorableCuts());
  }

  private void releaseLostHolds(OperatorActions operator) {
    recordDestroyedHolds();
    // A pending request for a hold could be granted after its release.
    if (operator.isIdle()) {
      IntervalSet lostCuts = system.getLatestReading().getLostCuts().getEpochs();
      system.checker.expected.getRetention().heldEpochs().stream()
          .filter(lostCuts::contains)
          .forEach(operator.getOperator()::releaseHold);
    }
    system.simulation.schedule(SECONDS.toNanos(1), () -> releaseLostHolds(operator));
  }

  /** Returns false without a change unless all of {@code group} have checkpointed such a frame. */
  boolean tryDestroyFrame(List<String> group, Predicate<FrameKey> filter) {
    if (!system.checker.getGroupOf(group.getFirst()).isRepaired()) {
      return false;
    }
    try {
      List<FrameKey> common = listFrames(group.getFirst());
      for (String standby : group) {
        common.retainAll(new HashSet<>(listFrames(standby)));
      }
      common.removeIf(filter.negate());
      if (common.isEmpty()) {
        return false;
      }
      FrameKey frame = common.get(system.simulation.getRandom().nextInt(common.size()));
      for (String standby : group) {
        for (LogImage log : system.checker.getImage(standby).listLogs()) {
          log.damageFrame(system.simulation.getHost(standby).getDisk(), frame);
        }
      }
      destroyedFrames.add(frame);
      ExpectedSource source =
          system.checker.expected.getSource(frame.sequence().timeline(), frame.sequence().source());
      source.allowCause(Generation.Cause.BACKLOG_DROPPED);
      source.allowCause(Generation.Cause.DAMAGED_DATA);
      return true;
    } catch (CorruptDataException checkpointIsDamaged) {
      return false;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A cut whose only holder was down counts as lost until the reports after its return arrive. */
  void awaitCurrentReports() {
    system.runUntil(
        "only cuts that need a destroyed frame are reported as lost",
        () -> findUnexplainedCuts().isEmpty(),
        MAX_REPORT_DELAY);
  }

  /**
   * Returns the cuts that readers report as lost, after checking that each needs a destroyed frame.
   */
  IntervalSet getReportedCuts() {
    IntervalSet unexplained = findUnexplainedCuts();
    requireTrue(
        unexplained.isEmpty(),
        "P3: cuts %s are reported as lost, but need none of the destroyed frames %s",
        unexplained,
        destroyedFrames);
    return system.getLatestReading().getLostCuts().getEpochs();
  }

  private IntervalSet findUnexplainedCuts() {
    return destroyedFrames.stream()
        .map(this::findDependentCuts)
        .reduce(system.getLatestReading().getLostCuts().getEpochs(), IntervalSet::subtract);
  }

  private IntervalSet findDependentCuts(FrameKey frame) {
    SequenceId sequence = frame.sequence();
    return system
        .checker
        .expected
        .getTopology()
        .findSource(sequence.timeline(), sequence.source())
        .stream()
        .flatMap(
            source ->
                source.generations().stream()
                    .filter(generation -> generation.firstEpoch() == sequence.generation())
                    .map(source::getEpochsOf))
        .reduce(IntervalSet.EMPTY, IntervalSet::unite)
        .intersect(
            IntervalSet.ofRange(
                sequence.isBase() ? sequence.baseEpoch() : frame.set().getEpoch(),
                Topology.MAX_EPOCH));
  }

  private List<FrameKey> listFrames(String standby) throws IOException {
    List<FrameKey> frames = new ArrayList<>();
    for (LogImage log : system.checker.getImage(standby).listLogs()) {
      frames.addAll(log.listCheckpointedFrames());
    }
    return frames;
  }
}
