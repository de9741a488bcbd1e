package io.crosscut.coordinator;

import static io.crosscut.platform.Invariants.checkInvariant;

import io.crosscut.coordinator.IncarnationStart.Baseline;
import io.crosscut.protocol.topology.Topology;

/**
 * What the leader checks before it proposes an epoch. No check follows the commit: a committed
 * entry that failed one would stop every coordinator at every start.
 */
final class ProposalInvariants {
  private ProposalInvariants() {}

  /** Checks {@code epoch} and its {@code topology} against what they follow (rule 1, P3). */
  static void checkProposal(
      CoordinatorState committed, Baseline baseline, long epoch, Topology topology) {
    long lastEpoch = Math.max(committed.getLastEpoch(), baseline.lastEpoch());
    checkInvariant(epoch > lastEpoch, "epoch %s would follow epoch %s", epoch, lastEpoch);
    checkInvariant(
        baseline.incarnation() > committed.incarnation()
            || (baseline.incarnation() == committed.incarnation()
                && !baseline.discardsRecords()
                && baseline.topology().equals(committed.topology())),
        "incarnation %s would replace the history of incarnation %s",
        baseline.incarnation(),
        committed.incarnation());
    Topology previous = baseline.topology();
    if (!topology.equals(previous)) {
      checkInvariant(
          topology.epoch() == epoch,
          "topology %s would be committed with epoch %s",
          topology.getVersion(),
          epoch);
      // The first topology starts at epoch 1, even if its record has a later epoch.
      checkInvariant(
          previous.sources().isEmpty()
              || topology
                  .listSequencesThrough(epoch - 1)
                  .equals(previous.listSequencesThrough(epoch - 1)),
          "topology %s would change the generations of earlier cuts",
          topology.getVersion());
    }
  }
}
