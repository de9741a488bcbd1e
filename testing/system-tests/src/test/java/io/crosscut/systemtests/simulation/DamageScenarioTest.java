package io.crosscut.systemtests.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.admin.ClusterStatus.NodeStatus;
import io.crosscut.admin.WatermarkReader;
import io.crosscut.client.HybridTimestamp;
import io.crosscut.connector.source.BlobReference;
import io.crosscut.connector.source.MutationWriter;
import io.crosscut.platform.Disk;
import io.crosscut.platform.DiskFile;
import io.crosscut.platform.Platform;
import io.crosscut.platform.codec.Hashes;
import io.crosscut.platform.storage.FileFormat;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.frame.Frames;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.message.DecisionProtocol.Promotion;
import io.crosscut.protocol.message.SessionProtocol.Hello;
import io.crosscut.protocol.message.ShippingProtocol.AgentState;
import io.crosscut.protocol.topology.Generation;
import io.crosscut.standby.Standby;
import io.crosscut.standin.StandinConfig;
import io.crosscut.standin.store.BlobFiles;
import io.crosscut.systemtests.simulation.LogImage.FrameKey;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Damage to a source's blob, and to every copy of saved data (rules 14, 17 and 19). */
final class DamageScenarioTest extends Scenario {
  private static final UUID BLOB_ID = new UUID(1, 1);
  private static final byte[] CONTENT =
      BlobUpload.createContent(BLOB_ID, 6 * Frames.TARGET_BYTES + 1);
  private static final int DAMAGED_OFFSET = 100;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void shipsNoDamagedChunkBeforeOrAfterTheCommit(boolean hasChecksums) throws IOException {
    startSystem(ClusterLayout.ONE_GROUP);
    uploadBlob(hasChecksums);
    flipBit();
    simulation.runFor(Duration.ofSeconds(1));
    commitBlob();
    requireBlockedBackup();

    flipBit();

    awaitFreshCut();
    assertThat(getHistory(getSource(0)).generations()).hasSize(1);
  }

  @Test
  void shipsARepairedBlobToTheGroupThatItsSourceHasLeft() throws IOException {
    startSystem(ClusterLayout.ONE_GROUP.addGroup());
    uploadBlob(true);
    flipBit();
    commitBlob();
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(operator.tryMoveSource(getSource(0), 2)).isTrue();
    system.runUntil(
        "the move has ended", () -> getHistory(getSource(0)).placement().getGroup() == 2, TIMEOUT);
    simulation.runFor(Duration.ofSeconds(1));
    // The new session reads deltas beyond the previous group's last one, which it may not send.
    system.getNode("agent-0").getProcess().kill();
    system.getNode("agent-0").startIfStopped();
    simulation.runFor(FAULT_DURATION);

    flipBit();

    awaitFreshCut();
  }

  @Test
  void reseedsOnceWhenAMissingObjectIsDeleted() throws IOException {
    startSystem(ClusterLayout.ONE_GROUP);
    uploadBlob(true);
    openDisk().delete(getBlobPath());
    commitBlob();
    requireBlockedBackup();

    getSource(0).allowCause(Generation.Cause.DAMAGED_DATA);
    submitWrite(writer -> writer.delete(UTF_8.encode("receipt")));

    awaitFreshCut();
    assertThat(getHistory(getSource(0)).generations())
        .extracting(Generation::cause)
        .containsExactly(Generation.Cause.ADDED, Generation.Cause.DAMAGED_DATA);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void keepsTheLastIntactCutWhileEveryLaterOneIsLost(int group) {
    startSystem(ClusterLayout.ONE_GROUP.addGroup().moveSource("source-0", group));
    Runnable release = operator.getOperator().leaseCut(system.checker.getAnnouncedEpoch());
    simulation.runFor(FAULT_DURATION);
    long epoch = system.checker.getSavedEpoch() - 5;
    system.getNode("agent-0").getProcess().kill();
    restartStandbys(group);

    destroyFrame(group, frame -> !frame.sequence().isBase() && frame.set().getEpoch() == epoch);
    system.runUntil(
        "the loss is reported", () -> !system.lostCopies.getReportedCuts().isEmpty(), TIMEOUT);

    release.run();
    simulation.runFor(TIMEOUT);

    assertThat(system.lostCopies.getReportedCuts())
        .isEqualTo(IntervalSet.ofRange(epoch, system.checker.getSavedEpoch()));
    assertThat(system.getLatestReading().provenAgesNanos()).isEmpty();
    assertThat(system.checker.expected.getRetention().floorEpoch()).isEqualTo(epoch - 1);
    assertThat(readOwnStates(group)).containsOnly(NodeStatus.UP);
    system.getNode("agent-0").startIfStopped();
    awaitIntactBackup();
  }

  @Test
  void promotionContinuesFromTheNewestIntactCut() {
    long epoch = destroyNewestCutsAndPrimary(1);

    operator.promoteNewestIntactCut();
    simulation.runFor(TIMEOUT);

    assertThat(operator.findPromotion()).as("a promotion after the newest cut is lost").isPresent();
    assertThat(operator.findPromotion().orElseThrow().finalWatermark().epoch())
        .isEqualTo(epoch - 1);
    assertThat(system.checker.getAnnouncedEpoch()).isGreaterThan(epoch);
    assertThat(system.checker.getAnnouncedWatermark().savedEpochs().contains(epoch)).isFalse();
    awaitIntactBackup();
  }

  @Test
  void promotionAlsoDropsALostCutThatWasSavedAfterItsCheck() {
    long epoch = destroyNewestCutsAndPrimary(2);

    system.checker.droppedCuts = IntervalSet.ofRange(epoch - 1, epoch);
    List<Promotion> promotions = new ArrayList<>();

    operator
        .getOperator()
        .promoteTimeline(IntervalSet.ofRange(epoch - 1, epoch - 1), promotions::add);
    system.runUntil("the promotion is committed", () -> !promotions.isEmpty(), TIMEOUT);

    assertThat(promotions.getFirst().finalWatermark().epoch()).isEqualTo(epoch - 2);
  }

  @Test
  void returningCatalogStandbyKeepsTheDroppedCuts() {
    assertReturningStandbyKeepsTheDroppedCuts(1);
  }

  @Test
  void returningStandbyOfAnotherGroupKeepsTheDroppedCuts() {
    assertReturningStandbyKeepsTheDroppedCuts(2);
  }

  private void assertReturningStandbyKeepsTheDroppedCuts(int group) {
    startSystem(
        SystemParameters.DEFAULT,
        ClusterLayout.ONE_GROUP.addGroup().moveSource("source-0", group),
        5);
    ClusterConfig config = system.getPrimary().config;
    system.getPrimary().hosts.forEach(name -> simulation.getHost(name).losePower());
    restartStandbys(group);
    long epoch = system.checker.getSavedEpoch();
    List<String> standbys = ClusterLayout.listStandbys(group);
    system.getNode(standbys.getLast()).getProcess().kill();
    assertThat(
            system.lostCopies.tryDestroyFrame(
                standbys.subList(0, 2),
                frame ->
                    frame.sequence().source().equals("source-0")
                        && !frame.sequence().isBase()
                        && frame.set().getEpoch() == epoch))
        .isTrue();
    operator.getOperator().verifyStandbys();
    system.runUntil(
        "the loss is reported", () -> !system.lostCopies.getReportedCuts().isEmpty(), TIMEOUT);
    operator.promoteNewestIntactCut();
    awaitPromotion();

    List<Standby> returned = new ArrayList<>();
    String name = standbys.getLast();
    simulation
        .getHost(name)
        .startProcess(
            name,
            platform ->
                returned.add(
                    Standby.start(platform, config, name, SimulatedSystem.RESERVE_OPTIONS)));
    simulation.runFor(FAULT_DURATION);

    assertThat(returned.getFirst().createReport(true).obstacle())
        .as("obstacle of the returned standby")
        .contains("keeps the announced cuts");
    long announcedEpoch = system.checker.getAnnouncedEpoch();
    system.runUntil(
        "the other standbys announce a cut of the new timeline",
        () -> system.checker.getAnnouncedEpoch() > announcedEpoch,
        TIMEOUT);
  }

  /** Returns the newest saved cut. */
  private long destroyNewestCutsAndPrimary(int cutCount) {
    startSystem(SystemParameters.DEFAULT, ClusterLayout.ONE_GROUP, 5);
    system.getPrimary().hosts.forEach(name -> simulation.getHost(name).losePower());
    // A restart writes a checkpoint.
    for (String standby : system.getLayout().listStandbys()) {
      system.getNode(standby).getProcess().kill();
      system.getNode(standby).startIfStopped();
      simulation.runFor(Duration.ofSeconds(1));
    }
    long epoch = system.checker.getSavedEpoch();
    destroyFrame(
        1, frame -> !frame.sequence().isBase() && frame.set().getEpoch() == epoch - cutCount + 1);
    system.runUntil(
        "the loss is reported", () -> !system.lostCopies.getReportedCuts().isEmpty(), TIMEOUT);
    return epoch;
  }

  /** The restarted agent finds no standby with all deltas from before the move. */
  @Test
  void reseedsWhenTheNewGroupLosesADeltaFromBeforeTheMove() {
    startSystem(ClusterLayout.ONE_GROUP.addGroup());
    Runnable release = operator.getOperator().leaseCut(system.checker.getAnnouncedEpoch());
    simulation.runFor(FAULT_DURATION);
    long epoch = system.checker.getSavedEpoch() - 5;
    moveSource(getSource(0), 2);
    simulation.runFor(FAULT_DURATION);
    system.getNode("agent-0").getProcess().kill();
    // A restart writes a checkpoint.
    for (String standby : system.getLayout().listStandbys()) {
      system.getNode(standby).getProcess().kill();
      system.getNode(standby).startIfStopped();
      simulation.runFor(Duration.ofSeconds(1));
    }
    assertThat(
            system.lostCopies.tryDestroyFrame(
                system.getLayout().listStandbys(),
                frame ->
                    frame.sequence().equals(getHistory(getSource(0)).getCurrentSequence())
                        && frame.set().getEpoch() == epoch))
        .isTrue();
    operator.getOperator().verifyStandbys();
    system.runUntil(
        "the loss is reported", () -> !system.lostCopies.getReportedCuts().isEmpty(), TIMEOUT);
    release.run();

    system.getNode("agent-0").startIfStopped();

    awaitIntactBackup();
    assertThat(getHistory(getSource(0)).generations()).hasSize(2);
  }

  /** The partition keeps the last deltas from the new group until compaction has replaced them. */
  @Test
  void reseedsWhenThePreviousGroupLosesABaseThatTheNewGroupNeeds() {
    startSystem(ClusterLayout.ONE_GROUP.addGroup().addGroup().moveSource("source-0", 2));
    assertThat(operator.tryMoveSource(getSource(0), 3)).isTrue();
    system.runUntil(
        "the move has ended", () -> getHistory(getSource(0)).placement().getGroup() == 3, TIMEOUT);
    simulation.getNetwork().partition(ClusterLayout.listStandbys(2), ClusterLayout.listStandbys(3));
    simulation.runFor(TIMEOUT);
    long floorEpoch = system.checker.expected.getRetention().floorEpoch();
    assertThat(getHistory(getSource(0)).placement().getGroupAt(floorEpoch + 1)).isEqualTo(3);
    destroyFrame(2, frame -> frame.sequence().baseEpoch() == floorEpoch);

    awaitReseedAfterLoss(
        () ->
            simulation
                .getNetwork()
                .heal(ClusterLayout.listStandbys(2), ClusterLayout.listStandbys(3)));
  }

  /** The partition keeps the previous group from repairing itself. */
  @Test
  void offersACutThatOnlyTheNewGroupOfItsSourceHas() {
    startSystem(ClusterLayout.ONE_GROUP.addGroup().addGroup().moveSource("source-0", 2));
    var _ = operator.getOperator().leaseCut(system.checker.getAnnouncedEpoch());
    simulation.runFor(FAULT_DURATION);
    long epoch = system.checker.getSavedEpoch() - 5;
    moveSource(getSource(0), 3);
    // The lease keeps the floor where it is.
    assertThat(system.checker.expected.getRetention().floorEpoch()).isLessThan(epoch);
    restartStandbys(2);
    simulation.getNetwork().partition(ClusterLayout.listStandbys(2), ClusterLayout.listStandbys(3));

    destroyFrame(2, frame -> !frame.sequence().isBase() && frame.set().getEpoch() == epoch);
    simulation.runFor(FAULT_DURATION);

    assertThat(system.lostCopies.getReportedCuts()).isEqualTo(IntervalSet.EMPTY);
    ClusterLayout.listStandbys(3).forEach(name -> system.getNode(name).getProcess().kill());
    system.runUntil(
        "the loss is reported", () -> system.lostCopies.getReportedCuts().contains(epoch), TIMEOUT);
  }

  /** Group 2 deletes its copy as soon as the floor passes its own last cut. */
  @Test
  void keepsTheLastIntactCutAlthoughAnAbortedMoveHasCopiedLaterOnes() throws IOException {
    startSystem(ClusterLayout.ONE_GROUP.addGroup().addGroup().moveSource("source-0", 2));
    Runnable release = operator.getOperator().leaseCut(system.checker.getAnnouncedEpoch());
    moveSource(getSource(0), 3);
    simulation.runFor(FAULT_DURATION);
    // One node of group 2 copies the source, but cannot finish the move.
    List<String> stoppedStandbys = ClusterLayout.listStandbys(2).subList(1, 3);
    stoppedStandbys.forEach(name -> system.getNode(name).getProcess().kill());
    assertThat(operator.tryMoveSource(getSource(0), 2)).isTrue();
    simulation.runFor(FAULT_DURATION);
    long epoch = system.checker.getSavedEpoch() - 5;
    system.getNode("agent-0").getProcess().kill();
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(operator.tryMoveSource(getSource(0), 3)).isTrue();
    system.runUntil(
        "the move is aborted", () -> !getHistory(getSource(0)).placement().isMoving(), TIMEOUT);
    stoppedStandbys.forEach(name -> system.getNode(name).startIfStopped());
    restartStandbys(3);

    destroyFrame(3, frame -> !frame.sequence().isBase() && frame.set().getEpoch() == epoch);
    simulation.runFor(FAULT_DURATION);
    IntervalSet lostCutsDuringLease = system.lostCopies.getReportedCuts();
    release.run();
    simulation.runFor(TIMEOUT);

    assertThat(system.checker.expected.getRetention().floorEpoch()).isEqualTo(epoch - 1);
    assertThat(system.lostCopies.getReportedCuts())
        .isEqualTo(IntervalSet.ofRange(epoch, system.checker.getSavedEpoch()))
        .isEqualTo(lostCutsDuringLease);
    RestoreCheck.checkAllStandbys(system, system.checker.getSavedEpoch());
  }

  /** The new group keeps no base for a held cut of the previous group. */
  @Test
  void repairsAHeldCutFromTheNewGroupBeforeItsCopyExpires() throws IOException {
    startSystem(ClusterLayout.ONE_GROUP.addGroup().addGroup().moveSource("source-0", 2));
    Runnable release = operator.getOperator().leaseCut(system.checker.getAnnouncedEpoch());
    simulation.runFor(FAULT_DURATION);
    long epoch = system.checker.getSavedEpoch() - 5;
    moveSource(getSource(0), 3);
    restartStandbys(2);

    destroyFrame(2, frame -> !frame.sequence().isBase() && frame.set().getEpoch() == epoch);
    var _ = operator.getOperator().holdCut(epoch);
    simulation.runFor(FAULT_DURATION);
    release.run();
    system.runUntilFreed(system.checker.getSavedEpoch(), TIMEOUT);

    assertThat(system.checker.expected.getRetention().heldEpochs()).contains(epoch);
    assertThat(system.lostCopies.getReportedCuts()).isEqualTo(IntervalSet.EMPTY);
    RestoreCheck.checkAllStandbys(system, system.checker.getSavedEpoch());
  }

  @Test
  void reseedsWhenEveryCopyOfACompactedBaseIsDamaged() {
    startSystem(ClusterLayout.ONE_GROUP);
    simulation.runFor(FAULT_DURATION);
    Runnable release = operator.getOperator().leaseCut(system.checker.getAnnouncedEpoch());
    simulation.runFor(FAULT_DURATION);
    destroyFrame(1, frame -> frame.sequence().isBase());

    awaitReseedAfterLoss(release);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void reseedsWhenABaseIsDamagedAndTheThirdStandbyLacksExpiredDeltas(boolean wiped) {
    startSystem(ClusterLayout.ONE_GROUP);
    system.getNode("standby-2").getProcess().kill();
    simulation.runFor(FAULT_DURATION);
    Runnable release = operator.getOperator().leaseCut(system.checker.getAnnouncedEpoch());
    simulation.runFor(FAULT_DURATION);
    assertThat(
            system.lostCopies.tryDestroyFrame(
                List.of("standby-0", "standby-1"),
                frame -> frame.sequence().isBase() && frame.sequence().source().equals("source-0")))
        .isTrue();
    if (wiped) {
      simulation.getHost("standby-2").wipeDisk();
      system.checker.recordDiskLoss("standby-2");
    }
    system.getNode("standby-2").startIfStopped();
    operator.getOperator().verifyStandbys();

    awaitReseedAfterLoss(release);
  }

  /** Standby 4 has the only intact copy of the last cut, and is down until the log is trimmed. */
  @Test
  void repairsACutAfterExpiryHasDeletedItsDamagedFrame() throws IOException {
    startSystem(
        ClusterLayout.ONE_GROUP.addGroup().moveSource("source-0", 2).moveSource("source-1", 2), 0);
    Runnable release = operator.getOperator().leaseCut(system.checker.getAnnouncedEpoch());
    system.getNode("standby-5").getProcess().kill();
    simulation.runFor(FAULT_DURATION);
    system.getPrimary().coordinatorHosts.forEach(name -> simulation.getHost(name).losePower());
    simulation.runFor(Duration.ofMillis(100));
    long epoch = system.checker.getSavedEpoch();
    // The bases of the held cut replace all intact deltas of the damaged source.
    operator.getOperator().holdCut(epoch - 1);
    // A restart writes a checkpoint.
    SimulatedNode victim = system.getNode("standby-3");
    victim.getProcess().kill();
    victim.startIfStopped();
    simulation.runFor(FAULT_DURATION);
    simulation.getNetwork().partition(List.of(victim.name), List.of("standby-4"));
    DurableImage image = system.checker.getImage(victim.name);
    LogImage log = image.listLogs().getFirst();
    // Without clients a delta has one frame, so no intact frame keeps its segment.
    log.damageFrame(
        victim.host.getDisk(),
        log.listCheckpointedFrames().stream()
            .filter(frame -> frame.set().getEpoch() == epoch)
            .findFirst()
            .orElseThrow());
    operator.getOperator().verifyStandbys();
    simulation.runFor(Duration.ofMillis(100));

    release.run();
    // The floor reaches only a cut that a node has just read.
    system.runUntil(
        "the floor is at the last cut",
        () -> system.checker.expected.getRetention().floorEpoch() == epoch,
        TIMEOUT);
    system.getNode("standby-4").getProcess().kill();
    simulation.getNetwork().healAll();
    system.runUntil(
        "the damaged frame is deleted", () -> !image.getStoredCuts().contains(epoch), TIMEOUT);

    assertThat(system.checker.getGroupOf(victim.name).isRepaired()).isFalse();
    system.getNode("standby-4").startIfStopped();
    system.getNode("standby-5").startIfStopped();
    system.runUntilReplicated(epoch, TIMEOUT);
  }

  private void awaitReseedAfterLoss(Runnable actionAfterLoss) {
    system.runUntil(
        "the loss is reported", () -> !system.lostCopies.getReportedCuts().isEmpty(), TIMEOUT);
    actionAfterLoss.run();

    system.runUntil(
        "the source is reseeded", () -> getHistory(getSource(0)).generations().size() > 1, TIMEOUT);
    awaitIntactBackup();
    assertThat(getHistory(getSource(0)).generations())
        .extracting(Generation::cause)
        .containsExactly(Generation.Cause.ADDED, Generation.Cause.DAMAGED_DATA);
  }

  private void startSystem(ClusterLayout layout) {
    startSystem(layout, 2);
  }

  private void startSystem(ClusterLayout layout, int clientCount) {
    startSystem(
        SystemParameters.createBuilder()
            .withClientCount(clientCount)
            .withMaxThinkTimeMs(28)
            .withRetentionS(0.5)
            .withDiskLimitBytes(50_000_000L)
            .build(),
        layout,
        5);
  }

  private void requireBlockedBackup() {
    system.runUntil(
        "the agent names the object",
        () ->
            system.getLatestReading().reports().stream()
                .flatMap(report -> report.sources().stream())
                .anyMatch(
                    source ->
                        source.agent() != null
                            && source.agent().state() == AgentState.SOURCE_DAMAGED
                            && source.agent().detail().contains("object 'receipt'")),
        TIMEOUT);
    simulation.runFor(Duration.ofSeconds(1));
    long savedEpoch = system.checker.getSavedEpoch();
    simulation.runFor(TIMEOUT);
    assertThat(system.checker.getRestorableCuts().getLast()).isEqualTo(savedEpoch);
  }

  private void destroyFrame(int group, Predicate<FrameKey> filter) {
    assertThat(
            system.lostCopies.tryDestroyFrame(
                ClusterLayout.listStandbys(group),
                filter.and(frame -> frame.sequence().source().equals("source-0"))))
        .isTrue();
    operator.getOperator().verifyStandbys();
  }

  /** Returns the states that the health endpoints of two nodes of {@code group} would show. */
  private List<String> readOwnStates(int group) {
    ClusterConfig config = system.getPrimary().config;
    Platform platform =
        simulation.getHost("reader-0").startProcess("health", _ -> {}).getPlatform();
    CompletableFuture<WatermarkReader.Reading> reading =
        new WatermarkReader(platform, Hello.createOperator(config), config.listStandbys(group))
            .readWatermark(0, Duration.ZERO);
    system.runUntil("the group has answered", reading::isDone, TIMEOUT);
    return reading.join().reports().stream()
        .map(
            report ->
                NodeStatus.formatState(
                    report, report.storage().lostCuts(), config.getEpochInterval()))
        .toList();
  }

  /** A restart writes a checkpoint. */
  private void restartStandbys(int group) {
    for (String standby : ClusterLayout.listStandbys(group)) {
      system.getNode(standby).getProcess().kill();
      system.getNode(standby).startIfStopped();
      simulation.runFor(Duration.ofSeconds(1));
    }
  }

  private void awaitIntactBackup() {
    system.runUntil(
        "no unexpired cut is lost", () -> system.lostCopies.getReportedCuts().isEmpty(), TIMEOUT);
    awaitFreshCut();
  }

  /** Without checksums, the blob has the format of release 1.0.0. */
  private void uploadBlob(boolean hasChecksums) throws IOException {
    try (BlobFiles.Writer writer =
        new BlobFiles(openDisk(), getDataDirectory()).beginUpload(BLOB_ID)) {
      writer.writeChunk(0, ByteBuffer.wrap(CONTENT));
      writer.syncBlob();
    }
    if (!hasChecksums) {
      try (DiskFile file = openDisk().openForWriting(getBlobPath())) {
        file.truncate(0);
        file.write(new FileFormat("XBLB", 1).encodeHeader(), 0);
        file.write(ByteBuffer.wrap(CONTENT), FileFormat.HEADER_BYTES);
        file.sync();
      }
    }
  }

  private void flipBit() {
    system
        .getPrimary()
        .getHost(getSource(0))
        .getDisk()
        .flipDurableBit(getBlobPath(), DAMAGED_OFFSET);
  }

  private void commitBlob() {
    submitWrite(
        writer ->
            writer.putBlob(
                UTF_8.encode("receipt"),
                new BlobReference(BLOB_ID, CONTENT.length, Hashes.createSha256().digest(CONTENT))));
  }

  private void submitWrite(Consumer<MutationWriter> encoder) {
    system
        .getPrimary()
        .getService("source-0")
        .submitWrite(
            BlobDamageFaults.createWrite(getSource(0), encoder), HybridTimestamp.ZERO, _ -> {});
  }

  private Disk openDisk() {
    return system.getPrimary().getHost(getSource(0)).getDisk().openDirectly();
  }

  private Path getDataDirectory() {
    return system.getPrimary().config.getSource("source-0", StandinConfig.class).dataDirectory();
  }

  private Path getBlobPath() {
    return getDataDirectory().resolve("blobs").resolve(BLOB_ID.toString());
  }
}
