package io.crosscut.systemtests.simulation;

import static io.crosscut.simulation.SimulatedClusters.STANDBYS;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.client.HybridTimestamp;
import io.crosscut.knownbugs.KnownBug;
import io.crosscut.protocol.frame.FrameSetId;
import io.crosscut.protocol.message.LostCuts;
import io.crosscut.protocol.message.ReplicationProtocol.RepairReply;
import io.crosscut.simulation.SimulatedDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Standbys whose file systems refuse writes. The exit of any node fails a scenario. */
final class DiskCapacityScenarioTest extends Scenario {
  private static final long CAPACITY_BYTES = 6_000_000;
  private static final int VALUE_BYTES = 30_000;
  private static final double RETENTION_S = 25;
  private static final Duration WRITE_INTERVAL = Duration.ofMillis(50);
  private static final Duration EXPIRY_TIMEOUT = Duration.ofSeconds(70);

  private int writeCount;

  /** The live data is a third of the capacity, and belongs to one source. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resumesAfterOverwritesHaveFilledTheDisks(boolean hasBase) throws IOException {
    startSystem(RETENTION_S);
    listDisks().forEach(disk -> disk.setCapacityBytes(CAPACITY_BYTES));
    writeValues(66, 66);
    if (hasBase) {
      simulation.runFor(EXPIRY_TIMEOUT);
    }

    writeValues(130, 66);
    awaitFullStandbys();

    assertResumes();
  }

  /** The free space is less than the live data, and the older deltas are mostly overwritten. */
  @Test
  void compactsThroughIntermediateBases() throws IOException {
    startSystem(RETENTION_S);
    limitFreeBytes(2 * CAPACITY_BYTES);
    writeValues(140, 4);
    writeValues(40, 40);
    awaitFreshCut();

    limitFreeBytes(700_000);
    awaitFullStandbys();
    writeValues(1, 1);

    assertResumes();
    assertThat(getHistory(getSource(0)).generations()).hasSize(1);
  }

  @Test
  void keepsItsCutsWhileNoBaseFitsAndResumesWithMoreSpace() throws IOException {
    startSystem(RETENTION_S);
    writeValues(60, 60);
    simulation.runFor(EXPIRY_TIMEOUT);
    writeValues(60, 60);
    awaitFreshCut();
    limitFreeBytes(1_000_000);
    awaitFullStandbys();
    writeValues(1, 1);

    simulation.runFor(EXPIRY_TIMEOUT);
    restartStandbys();

    assertThat(system.getLatestReading().confirmed()).isTrue();
    RestoreCheck.checkAllStandbys(system, system.checker.getSavedEpoch());
    limitFreeBytes(2_500_000);
    awaitResumption();
  }

  /** The live data is under a third of the remaining capacity, but exceeds the free space. */
  @Test
  @KnownBug(ids = "KB105", failure = "cuts resume")
  void resumesAfterAnotherProgramHasTakenTheReserve() {
    startSystem(RETENTION_S);
    limitFreeBytes(2 * CAPACITY_BYTES);
    writeValues(180, 60);
    awaitFreshCut();

    limitFreeBytes(1_000_000);
    awaitFullStandbys();
    writeValues(1, 1);

    awaitResumption();
  }

  /** The base takes 46% of the capacity. The next cut exceeds the space beside its reserve. */
  @Test
  void resumesAfterALargeCutBesideALargeBase() throws IOException {
    startSystem(RETENTION_S);
    writeValues(90, 90);
    simulation.runFor(EXPIRY_TIMEOUT);
    STANDBYS.forEach(name -> system.setDiskLimit(name, 2 * CAPACITY_BYTES));
    simulation.runFor(EXPIRY_TIMEOUT);
    listDisks().forEach(disk -> disk.setCapacityBytes(CAPACITY_BYTES));
    simulation.runFor(FAULT_DURATION);
    awaitFreshCut();

    writeValue(0, 600_000);
    clearValues(90);

    assertResumes();
  }

  /** The live data grows to 65% of the capacity, where no new base fits, and then shrinks. */
  @Test
  void resumesAfterLiveDataThatNoBaseHoldsHasShrunk() throws IOException {
    startSystem(RETENTION_S);
    listDisks().forEach(disk -> disk.setCapacityBytes(CAPACITY_BYTES));

    writeValues(130, 130);
    awaitFullStandbys();
    clearValues(130);

    simulation.runFor(EXPIRY_TIMEOUT);
    assertResumes();
  }

  @Test
  void startsAndRepairsSavedDataWithoutFreeSpace() throws IOException {
    startSystemWithCheckpoints();
    limitFreeBytes(0);
    awaitFullStandbys();
    restartStandbys();
    damageOneDeltaOnEachStandby();

    operator.getOperator().verifyStandbys();
    simulation.runFor(FAULT_DURATION);

    assertThat(system.getLatestReading().confirmed()).isTrue();
    assertThat(system.getLatestReading().getLostCuts()).isEqualTo(LostCuts.NONE);
    assertThat(system.checker.getGroupOf(STANDBYS.getFirst()).isRepaired()).isTrue();
  }

  @Test
  @KnownBug(ids = "KB107", failure = "stored bytes after the repair")
  void repairOfDamageStaysWithinTheDiskLimit() throws IOException {
    startSystemWithCheckpoints();
    long limitBytes = getMaxStoredBytes() + VALUE_BYTES / 2;
    STANDBYS.forEach(name -> system.setDiskLimit(name, limitBytes));
    awaitFullStandbys();
    simulation.runFor(FAULT_DURATION);
    assertThat(getMaxStoredBytes()).isLessThanOrEqualTo(limitBytes);
    damageOneDeltaOnEachStandby();

    operator.getOperator().verifyStandbys();
    simulation.runFor(FAULT_DURATION);

    assertThat(system.checker.getGroupOf(STANDBYS.getFirst()).isRepaired()).isTrue();
    assertThat(getMaxStoredBytes())
        .as("stored bytes after the repair")
        .isLessThanOrEqualTo(limitBytes);
  }

  @Test
  void cutIsNotLostWhileEachDeltaHasAnIntactCopy() throws IOException {
    startSystemWithCheckpoints();
    simulation
        .getNetwork()
        .setMessageFilter(
            (_, message) -> message instanceof RepairReply ? List.of() : List.of(message));
    damageOneDeltaOnEachStandby();

    operator.getOperator().verifyStandbys();
    simulation.runFor(Duration.ofSeconds(2));

    assertThat(system.getLatestReading().getLostCuts())
        .as("lost cuts before the repair")
        .isEqualTo(LostCuts.NONE);
  }

  /** Its expired deltas take all of its space, and the peers have deleted the following ones. */
  @Test
  void replacesExpiredDataWithThePeersBase() {
    startSystem(RETENTION_S);
    writeValues(100, 10);
    awaitFreshCut();
    system.setDiskLimit(STANDBYS.getLast(), 2_500_000);

    simulation.runFor(EXPIRY_TIMEOUT);

    awaitFreshCut();
  }

  private void startSystem(double retentionS) {
    startSystem(
        SystemParameters.createBuilder().withClientCount(0).withRetentionS(retentionS).build(),
        ClusterLayout.ONE_GROUP,
        2);
  }

  private void startSystemWithCheckpoints() {
    startSystem(3600);
    writeValues(40, 40);
    awaitFreshCut();
    // Only frames before a checkpoint can be damaged without a restart noticing it.
    restartStandbys();
  }

  private void writeValues(int count, int keyCount) {
    for (int index = 0; index < count; index++) {
      writeValue(index % keyCount, VALUE_BYTES);
    }
  }

  private void clearValues(int keyCount) {
    for (int index = 0; index < keyCount; index++) {
      writeValue(index, 1);
    }
  }

  private void writeValue(int keyIndex, int byteCount) {
    ExpectedSource source = getSource(0);
    ByteBuffer key = ByteBuffer.allocate(Integer.BYTES).putInt(0, keyIndex);
    byte[] value = new byte[byteCount];
    new Random(writeCount++).nextBytes(value);
    Write write =
        BlobDamageFaults.createWrite(source, writer -> writer.put(key, ByteBuffer.wrap(value)));
    system.getPrimary().getService(source.name).submitWrite(write, HybridTimestamp.ZERO, _ -> {});
    simulation.runFor(WRITE_INTERVAL);
  }

  private void damageOneDeltaOnEachStandby() throws IOException {
    for (int index = 0; index < STANDBYS.size(); index++) {
      LogImage log = system.checker.getImage(STANDBYS.get(index)).listLogs().getFirst();
      log.damageFrame(
          listDisks().get(index),
          log.listCheckpointedFrames().stream()
              .filter(frame -> frame.set().kind() == FrameSetId.Kind.RECORDS)
              .toList()
              .get(5 * index));
    }
  }

  private long getMaxStoredBytes() {
    return system.getLatestReading().reports().stream()
        .mapToLong(report -> report.storage().usedBytes())
        .max()
        .orElseThrow();
  }

  private void limitFreeBytes(long freeBytes) {
    listDisks().forEach(disk -> disk.setCapacityBytes(disk.getUsedBytes() + freeBytes));
  }

  private List<SimulatedDisk> listDisks() {
    return STANDBYS.stream().map(name -> simulation.getHost(name).getDisk()).toList();
  }

  private void restartStandbys() {
    for (String name : STANDBYS) {
      system.getNode(name).getProcess().kill();
      system.getNode(name).startIfStopped();
    }
    simulation.runFor(FAULT_DURATION);
  }

  private void awaitFullStandbys() {
    system.runUntil(
        "the standbys are full",
        () ->
            system.getLatestReading().reports().stream()
                .allMatch(report -> report.storage().full()),
        TIMEOUT);
  }

  private void awaitResumption() {
    simulation.runFor(FAULT_DURATION);
    system.runUntil("cuts resume", () -> getLossWindow().toSeconds() < 1, EXPIRY_TIMEOUT);
    awaitFreshCut();
  }

  private void assertResumes() throws IOException {
    awaitResumption();
    long epoch = system.checker.getSavedEpoch();
    system.runUntilReplicated(epoch, TIMEOUT);
    RestoreCheck.checkAllStandbys(system, epoch);
  }
}
