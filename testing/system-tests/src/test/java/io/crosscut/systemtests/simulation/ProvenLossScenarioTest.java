package io.crosscut.systemtests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.platform.Disk;
import io.crosscut.platform.DiskFile;
import io.crosscut.protocol.message.CutFlags;
import io.crosscut.simulation.SimulatedClusters;
import io.crosscut.simulation.SimulatedDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The standbys prove a loss, or find none, without a report of the source's writer. */
final class ProvenLossScenarioTest extends PaymentScenario {
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void refusedWaitFlagsTheCutsAlthoughAllHostsLosePowerAtOnce(int group) {
    startWithoutClients(SystemParameters.createBuilder(), ClusterLayout.create(group, group, 1));
    loseRowWhileTheAgentIsDown();
    databaseAgent.getProcess().kill();
    List<String> standbys = system.getLayout().listStandbys();
    standbys.forEach(
        name -> simulation.getHost(name).getDisk().setSyncLatency(Duration.ofMillis(50)));
    requireRefusedWait(List.of(row.replyProof));
    region.hosts.forEach(name -> simulation.getHost(name).losePower());
    standbys.forEach(name -> simulation.getHost(name).losePower());
    standbys.forEach(name -> system.getNode(name).startIfStopped());

    assertCutsAreClosedOrFlagged();
  }

  @Test
  void flagSurvivesTheLossOfEachStandbysDisk() {
    startWithoutClients();
    loseRowWhileTheAgentIsDown();
    databaseAgent.getProcess().kill();
    requireRefusedWait(List.of(row.replyProof));
    for (String name : SimulatedClusters.STANDBYS) {
      system.checker.recordDiskLoss(name);
      simulation.getHost(name).wipeDisk();
      system.getNode(name).startIfStopped();
      simulation.runFor(FAULT_DURATION);
    }

    assertCutsAreClosedOrFlagged();
  }

  @Test
  void lateFlagKeepsItsLastClosedCutUntilItIsAcknowledged() {
    startWithoutClients(SystemParameters.createBuilder().withRetentionS(20.0));
    loseRowWhileTheAgentIsDown();
    promoteTimeline();
    requireRefusedWait(List.of(row.replyProof));
    long closedEpoch = message.replyClock.epoch() - 1;
    system.runUntil(
        "the floor has passed the last closed cut",
        () -> system.checker.expected.getRetention().floorEpoch() > closedEpoch,
        Duration.ofMinutes(3));
    assertThat(system.checker.getRestorableCuts().contains(closedEpoch)).isTrue();
    assertThat(getFlags().listBreaks(closedEpoch)).isEmpty();
    assertThat(getFlags().listUnacknowledged()).isNotEmpty();

    operator.acknowledgeBreaks();

    assertCutsAreClosedOrFlagged();
    assertThat(getFlags().listUnacknowledged()).isEmpty();
    assertThat(system.checker.expected.getRetention().getPolicy().provisionalEpoch()).isZero();
  }

  @Test
  void repeatedWaitDoesNotUndoAnAcknowledgement() {
    startWithoutClients();
    loseRowWhileTheAgentIsDown();
    promoteTimeline();
    requireRefusedWait(List.of(row.replyProof));
    simulation.runFor(FAULT_DURATION);
    operator.acknowledgeBreaks();
    simulation.runFor(FAULT_DURATION);
    requireRefusedWait(List.of(row.replyProof));

    assertCutsAreClosedOrFlagged();
    assertThat(getFlags().listUnacknowledged()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void strandedWritesFlagNothing(boolean losesAgentDirectory) throws IOException {
    startWithoutClients();
    disconnectHosts(region.hosts, SimulatedClusters.STANDBYS);
    writePayment(region.getService(database.name));
    simulation.runFor(SECOND);
    promoteTimeline();
    if (losesAgentDirectory) {
      databaseAgent.getProcess().kill();
      databaseHost
          .getDisk()
          .openDirectly()
          .deleteRecursively(region.config.getAgent(databaseAgent.name).dataDirectory());
      databaseAgent.startIfStopped();
    }
    simulation.getNetwork().healAll();
    simulation.runFor(TIMEOUT);

    assertThat(getFlags().flags()).isEmpty();
  }

  @Test
  void idleCloneFlagsNothingAfterAPromotion() {
    startWithoutClients();
    SourceCopy clone = bootClone(copyDisk(database));
    writePayment(region.getService(database.name));
    simulation.runFor(SECOND);
    promoteTimeline();
    clone.startAgent(CLONE);
    simulation.runFor(TIMEOUT);

    assertThat(getFlags().flags()).isEmpty();
  }

  @Test
  void reportedCloneFlagsNoEarlierCutAfterAPromotion() {
    startWithoutClients();
    SourceCopy clone = bootClone(copyDisk(database));
    clone.startAgent(CLONE);
    simulation.runFor(FAULT_DURATION);
    database.receivesEvidence = false;
    writePayment(clone.getService());
    simulation.runFor(FAULT_DURATION);
    long closedEpoch = getFlags().flags().getFirst().historyBreak().lastClosedEpoch();
    promoteTimeline();

    assertCutsAreClosedOrFlagged();
    assertThat(getFlags().listBreaks(closedEpoch)).isEmpty();
  }

  @Test
  void waitDecidesAProofWhoseFingerprintTheServiceHasLost() throws IOException {
    startWithoutClients(SystemParameters.createBuilder().withBacklogLimitBytes(1L << 20));
    Write savedRow = writeRow();
    simulation.runFor(SECOND);
    loseRowWithinOneRun();
    for (int index = 0; index < 100; index++) {
      writeRecord(database, region.getService(database.name), row.replyClock, 16 << 10);
      simulation.runFor(Duration.ofMillis(100));
    }
    simulation.runFor(TIMEOUT);
    Disk disk = databaseHost.getDisk().openDirectly();
    disk.deleteRecursively(getDatabaseDirectory().resolve("fingerprints"));

    presentProof(savedRow);
    simulation.runFor(FAULT_DURATION);
    assertThat(getFlags()).isEqualTo(CutFlags.NONE);

    presentProof(row);
    requireRefusedWait(List.of(row.replyProof));
    assertCutsAreClosedOrFlagged();
    assertThat(disk.exists(getDatabaseDirectory().resolve("lost-writes"))).isFalse();
  }

  /**
   * As after a snapshot with memory, another row has the position and the run id of the lost one.
   */
  private void loseRowWithinOneRun() throws IOException {
    databaseAgent.getProcess().kill();
    SimulatedDisk.Snapshot oldDisk = copyDisk(database);
    writePayment(region.getService(database.name));
    Path historyPath = getDatabaseDirectory().resolve("history");
    ByteBuffer history;
    try (DiskFile file = databaseHost.getDisk().openDirectly().openForReading(historyPath)) {
      history = ByteBuffer.allocate((int) file.getSize());
      file.read(history, 0);
    }
    row.revealed = false;
    database.allowBreakReport();
    databaseHost.rollBackDisk(oldDisk);
    system.getNode(database.name).startIfStopped();
    simulation.runFor(SECOND);
    // Its proof has the run id that the old history lacks.
    writeRow().replyProof = null;
    databaseHost.losePower();
    Disk disk = databaseHost.getDisk().openDirectly();
    disk.delete(historyPath);
    try (DiskFile file = disk.openForWriting(historyPath)) {
      file.write(history.clear(), 0);
    }
    region.nodes.forEach(SimulatedNode::startIfStopped);
    simulation.runFor(FAULT_DURATION);
  }

  private void loseRowWhileTheAgentIsDown() {
    databaseAgent.getProcess().kill();
    writePaymentAndLoseRow();
  }

  private void promoteTimeline() {
    operator.promoteTimeline();
    awaitPromotion();
    simulation.runFor(FAULT_DURATION);
  }
}
