package io.crosscut.standby.retention;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.message.LostCuts;
import io.crosscut.protocol.message.ReplicationProtocol.MissingCuts;
import io.crosscut.standby.compaction.Compactor;
import io.crosscut.standby.ingest.StoreWriter;
import io.crosscut.standby.replication.Repairer;
import io.crosscut.standby.scrub.LossDetector;
import io.crosscut.standby.store.DurableState;
import io.crosscut.standby.store.GroupView;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the bases of held cuts and of the floor that no node of the group can ever build. Their
 * input would retain all later data in the shared log, so a node that is short of space deletes it.
 */
public final class LostHolds {
  public static final long INTERVAL_NANOS = SECONDS.toNanos(1);

  private static final Logger LOGGER = LoggerFactory.getLogger(LostHolds.class);

  /** Far longer than reports and repair replies take. */
  private static final int MIN_INTERVAL_COUNT = 10;

  private final StoreWriter writer;
  private final LossDetector losses;
  private final Repairer repairer;
  private final Compactor compactor;
  private Map<SequenceId, Integer> intervalCounts = Map.of();
  private Set<SequenceId> lostBases = Set.of();

  public LostHolds(
      StoreWriter writer, LossDetector losses, Repairer repairer, Compactor compactor) {
    this.writer = writer;
    this.losses = losses;
    this.repairer = repairer;
    this.compactor = compactor;
  }

  public void updateLostBases() {
    Map<SequenceId, Integer> counts = new HashMap<>();
    Set<SequenceId> bases = new HashSet<>();
    for (SequenceId base : listBasesMissingEverywhere()) {
      // Nodes that each lack a different frame also report the cut as missing, until their repair.
      int count = repairer.hasExhaustedPeers(base) ? intervalCounts.getOrDefault(base, 0) + 1 : 0;
      counts.put(base, count);
      boolean isAtFloor = base.baseEpoch() == writer.getDurableState().getRetention().floorEpoch();
      if (lostBases.contains(base)) {
        bases.add(base);
      } else if (count >= MIN_INTERVAL_COUNT
          && (isAtFloor ? compactor.isFull() : compactor.isShortOfSpace())) {
        bases.add(base);
        LOGGER.error(
            "deleting the remaining data of source {} for cut {}, because no standby has an"
                + " intact copy{}",
            base.source(),
            base.baseEpoch(),
            isAtFloor ? "" : "; release the hold");
      }
    }
    intervalCounts = counts;
    lostBases = bases;
    repairer.setLostBases(bases);
    compactor.setLostBases(bases);
  }

  /** Returns the bases up to the floor whose cut all three nodes report as missing. */
  private List<SequenceId> listBasesMissingEverywhere() {
    DurableState durableState = writer.getDurableState();
    List<MissingCuts> reports =
        losses.listReportsByGroup().getOrDefault(durableState.view().getGroup(), List.of());
    List<SequenceId> bases = new ArrayList<>();
    if (reports.size() < ClusterConfig.GROUP_SIZE) {
      return bases;
    }
    LostCuts missing =
        reports.stream().map(MissingCuts::cuts).reduce(LostCuts::intersect).orElseThrow();
    long floorEpoch = durableState.getRetention().floorEpoch();
    for (long epoch : durableState.getRetention().listBaseEpochs()) {
      if (missing.getEpochs().contains(epoch)) {
        for (SequenceId generation : durableState.view().listSequencesAt(epoch)) {
          if (missing
                  .epochsBySource()
                  .getOrDefault(generation.source(), IntervalSet.EMPTY)
                  .contains(epoch)
              && (epoch < floorEpoch || !mayHaveForeignCopy(durableState, generation))) {
            bases.add(generation.getBaseAt(epoch));
          }
        }
      }
    }
    return bases;
  }

  /** Returns whether another group is responsible for a cut from the floor on. */
  private static boolean mayHaveForeignCopy(DurableState durableState, SequenceId generation) {
    GroupView.Share share = durableState.view().getShare(generation);
    return share.epochs().subtract(share.assignedEpochs()).getLast()
        >= durableState.getRetention().floorEpoch();
  }
}
