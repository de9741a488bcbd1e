package io.crosscut.coordinator;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.coordinator.IncarnationStart.Baseline;
import io.crosscut.protocol.message.EpochRecord;
import io.crosscut.protocol.topology.Generation;
import io.crosscut.protocol.topology.Topology;
import io.crosscut.protocol.topology.TopologyChange.StartGeneration;
import io.crosscut.simulation.SimulatedClusters;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ProposalInvariantsTest {
  private static final Topology TOPOLOGY =
      Topology.fromConfig(SimulatedClusters.createConfig(1, 1, 100));
  private static final Baseline BASELINE = new Baseline(7, 5, TOPOLOGY, Set.of(), false, false);

  @Test
  void anEpochFollowsTheLogAndTheBaseline() throws IOException {
    checkProposal(BASELINE, 6, TOPOLOGY);
    assertViolation(new Baseline(7, 4, TOPOLOGY, Set.of(), false, false), 5, TOPOLOGY);
    assertViolation(new Baseline(8, 9, TOPOLOGY, Set.of(), false, false), 6, TOPOLOGY);
  }

  @Test
  void onlyAHigherIncarnationReplacesHistory() throws IOException {
    checkProposal(new Baseline(8, 5, TOPOLOGY, Set.of(), true, false), 6, TOPOLOGY);
    assertViolation(new Baseline(7, 5, TOPOLOGY, Set.of(), true, false), 6, TOPOLOGY);
    assertViolation(new Baseline(7, 5, reseedAt(3), Set.of(), false, false), 6, reseedAt(3));
    assertViolation(new Baseline(6, 5, TOPOLOGY, Set.of(), false, false), 6, TOPOLOGY);
  }

  @Test
  void aTopologyChangesNoEarlierCut() throws IOException {
    checkProposal(BASELINE, 6, reseedAt(6));
    assertViolation(BASELINE, 6, reseedAt(7));
    assertViolation(BASELINE, 6, new Topology(1, 6, reseedAt(5).sources()));
  }

  private static Topology reseedAt(long epoch) {
    return TOPOLOGY.applyChange(
        new StartGeneration("source-0", 1, Generation.Cause.OPERATOR_REQUEST, 1, 0), 1, epoch);
  }

  private static void checkProposal(Baseline baseline, long epoch, Topology topology)
      throws IOException {
    EpochHistory history = EpochHistory.EMPTY.appendRecord(new EpochRecord(5, 0, 0, List.of()));
    ProposalInvariants.checkProposal(
        new CoordinatorState(7, TOPOLOGY, history, null, null), baseline, epoch, topology);
  }

  private static void assertViolation(Baseline baseline, long epoch, Topology topology) {
    assertThatThrownBy(() -> checkProposal(baseline, epoch, topology))
        .hasMessageContaining("invariant violated");
  }
}
