package io.crosscut.systemtests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.admin.ProofReader;
import io.crosscut.admin.RestorableCuts;
import io.crosscut.admin.SavedHistory;
import io.crosscut.admin.WatermarkReader;
import io.crosscut.admin.wait.TokenEvaluator;
import io.crosscut.client.CausalToken;
import io.crosscut.client.HybridTimestamp;
import io.crosscut.client.WriteProof;
import io.crosscut.client.wait.WaitResult;
import io.crosscut.connector.source.MutationWriter;
import io.crosscut.platform.codec.ByteWriter;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.message.CutFlags;
import io.crosscut.protocol.message.SessionProtocol.Hello;
import io.crosscut.simulation.SimulatedDisk;
import io.crosscut.simulation.SimulatedHost;
import io.crosscut.simulation.SimulatedProcess;
import io.crosscut.standin.StandinConfig;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Schedules without model clients, in which the test sends every write and presents every proof. A
 * payment is a row in {@link #database}, and a message in {@link #queue} that depends on it.
 */
abstract class PaymentScenario extends Scenario {
  /** The description of the deciding assertion in {@link #assertCutsAreClosedOrFlagged}. */
  static final String UNCLOSED_CUTS = "unflagged cuts that have the message without its row";

  static final String CLONE = "clone";
  static final Duration SECOND = Duration.ofSeconds(1);

  PrimaryRegion region;
  ExpectedSource database;
  ExpectedSource queue;
  SimulatedHost databaseHost;
  SimulatedNode databaseAgent;
  Write row;
  Write message;

  /** False models a client of an earlier release, so that only other evidence shows a loss. */
  boolean sendsDependencies;

  void startWithoutClients() {
    startWithoutClients(SystemParameters.createBuilder());
  }

  void startWithoutClients(SystemParameters.Builder parameters) {
    startWithoutClients(parameters, ClusterLayout.ONE_GROUP);
  }

  void startWithoutClients(SystemParameters.Builder parameters, ClusterLayout layout) {
    startSystem(parameters.withClientCount(0).build(), layout, 5);
    region = system.getPrimary();
    database = getSource(0);
    queue = getSource(1);
    databaseHost = region.getHost(database);
    databaseAgent = system.getNode(region.config.findAgentOf(database.name).orElseThrow().name());
    database.receivesEvidence = true;
    writeRow();
    simulation.runFor(FAULT_DURATION);
  }

  Write writeRow() {
    return writeRecord(database, region.getService(database.name), HybridTimestamp.ZERO, 1);
  }

  /**
   * Writes {@link #row} to {@code rowService}, and then {@link #message}. The checker is not told
   * of the dependency, because it would also reject a cut that is flagged later.
   */
  void writePayment(ModelService rowService) {
    row = writeRecord(database, rowService, HybridTimestamp.ZERO, 1);
    message = submitRecord(queue, region.getService(queue.name), row.replyClock, 1);
    message.proofs = sendsDependencies ? List.of(row.replyProof) : List.of();
    message.omitsProofs = !sendsDependencies;
    awaitAcknowledgement(message);
  }

  /** Reboots the database with a disk from before {@link #row}. */
  void writePaymentAndLoseRow() {
    SimulatedDisk.Snapshot oldDisk = copyDisk(database);
    writePayment(region.getService(database.name));
    simulation.runFor(FAULT_DURATION);
    // The checker has no model of an undetected rollback, so it must treat the row as torn.
    row.revealed = false;
    database.allowBreakReport();
    databaseHost.rollBackDisk(oldDisk);
    region.nodes.forEach(SimulatedNode::startIfStopped);
    simulation.runFor(FAULT_DURATION);
  }

  /** Reboots the database with {@code oldDisk}, and runs until a cut follows its reseed. */
  void rollBackAndReseed(SimulatedDisk.Snapshot oldDisk) throws IOException {
    rollBackSource(region, database, oldDisk);
    region.nodes.forEach(SimulatedNode::startIfStopped);
    reseedWhenDiverged(database);
    assertThat(tryAwaitNewCut()).as("a cut follows the reseed").isTrue();
  }

  Write writeRecord(
      ExpectedSource source, ModelService service, HybridTimestamp token, int valueBytes) {
    Write write = submitRecord(source, service, token, valueBytes);
    awaitAcknowledgement(write);
    return write;
  }

  void awaitAcknowledgement(Write write) {
    system.runUntil("the write is acknowledged", () -> write.replyProof != null, TIMEOUT);
  }

  /** Returns whether the database acknowledges a new client's write within a second. */
  boolean tryWriteRow() {
    Write write = submitRecord(database, region.getService(database.name), HybridTimestamp.ZERO, 1);
    return simulation.tryRunUntil(() -> write.replyProof != null, SECOND);
  }

  Write submitRecord(
      ExpectedSource source, ModelService service, HybridTimestamp token, int valueBytes) {
    ByteWriter record = new ByteWriter();
    new MutationWriter(record).put(createRandomBytes(Long.BYTES), createRandomBytes(valueBytes));
    Write write =
        new Write(source.name, 0, Arrays.copyOf(record.getArray(), record.getSize()), List.of());
    service.submitWrite(write, token, _ -> {});
    return write;
  }

  private ByteBuffer createRandomBytes(int length) {
    byte[] bytes = new byte[length];
    simulation.getRandom().nextBytes(bytes);
    return ByteBuffer.wrap(bytes);
  }

  /** Boots a clone of the database from {@code disk}, and starts only its service. */
  SourceCopy bootClone(SimulatedDisk.Snapshot disk) {
    SourceCopy clone = SourceCopy.bootClone(system, database, disk, CLONE);
    simulation.runFor(SECOND);
    return clone;
  }

  Path getDatabaseDirectory() {
    return region.config.getSource(database.name, StandinConfig.class).dataDirectory();
  }

  void disconnectHosts(List<String> hosts, List<String> otherHosts) {
    simulation.getNetwork().partition(hosts, otherHosts);
    simulation.getNetwork().resetConnections(hosts, otherHosts);
  }

  /** Restarts the processes of the nodes {@code names} one at a time, on intact disks. */
  void restartInTurn(List<String> names) {
    for (String name : names) {
      system.getNode(name).getProcess().kill();
      system.getNode(name).startIfStopped();
      simulation.runFor(FAULT_DURATION);
    }
  }

  /** Returns whether a cut above the open epoch is announced within {@link #TIMEOUT}. */
  boolean tryAwaitNewCut() {
    long openEpoch = region.findOpenEpoch();
    return simulation.tryRunUntil(() -> system.checker.getAnnouncedEpoch() > openEpoch, TIMEOUT);
  }

  /** Allows {@link #TIMEOUT} for the evidence to arrive, and checks every restorable cut. */
  void assertCutsAreClosedOrFlagged() {
    assertThat(findUnclosedUnflaggedCuts().listRanges()).as(UNCLOSED_CUTS).isEmpty();
  }

  /**
   * Nothing has reported the loss, so no node can flag the cuts with {@link #message}. A reader
   * must learn that the first of them, and no earlier cut, adds a write that was not checked (rule
   * 22).
   */
  void assertUnclosedCutsAreUntracked() {
    IntervalSet unclosedEpochs = findUnclosedUnflaggedCuts();
    assertThat(unclosedEpochs.isEmpty()).as("every cut is closed or flagged").isFalse();
    long firstEpoch = unclosedEpochs.findFirstPresent(1);
    RestorableCuts cuts =
        RestorableCuts.create(system.getLatestReading(), system.checker.expected.getTopology());

    assertThat(cuts.getCaveats(firstEpoch - 1).formatWarnings(firstEpoch - 1)).isEmpty();
    for (long epoch : List.of(firstEpoch, unclosedEpochs.getLast())) {
      assertThat(cuts.getCaveats(epoch).formatWarnings(epoch))
          .contains("untracked writes", "from cut " + firstEpoch + ".");
    }
  }

  private IntervalSet findUnclosedUnflaggedCuts() {
    simulation.runFor(TIMEOUT);
    CutFlags flags = getFlags();
    IntervalSet unclosedEpochs = IntervalSet.EMPTY;
    for (IntervalSet.Range range : system.checker.getRestorableCuts().listRanges()) {
      for (long epoch = range.first(); epoch <= range.last(); epoch++) {
        if (isInCut(epoch, queue, message)
            && !isInCut(epoch, database, row)
            && flags.listBreaks(epoch).isEmpty()) {
          unclosedEpochs = unclosedEpochs.add(epoch);
        }
      }
    }
    return unclosedEpochs;
  }

  void requireRefusedWait(List<WriteProof> proofs) {
    requireWaitState(proofs, WaitResult.State.HISTORY_BREAK);
  }

  /** Evaluates a token with {@code proofs} once, as {@code crosscut wait} does. */
  void requireWaitState(List<WriteProof> proofs, WaitResult.State expectedState) {
    SimulatedProcess process = simulation.getHost("application").startProcess("wait", _ -> {});
    int group = getHistory(database).placement().getGroup();
    WatermarkReader reader =
        new WatermarkReader(
            process.getPlatform(),
            Hello.createOperator(region.config),
            system.checker.standbysByGroup.get(group));
    simulation.runFor(SECOND);
    WatermarkReader.Reading reading = system.getLatestReading();
    CompletableFuture<WaitResult> result =
        TokenEvaluator.evaluateTokens(
                List.of(
                    new CausalToken(
                        region.config.clusterId(),
                        1,
                        row.replyClock,
                        /* isComplete= */ true,
                        proofs)),
                new SavedHistory(
                    reading.watermark(),
                    system.checker.expected.getTopology(),
                    reading.getRetention(),
                    reading.getLostCuts(),
                    reading.createFlags(system.checker.expected.getTopology())),
                new ProofReader(_ -> reader.getNodes()))
            .getFirst();
    system.runUntil("the wait has ended", result::isDone, TIMEOUT);
    assertThat(result.join().state()).as("result of the wait").isEqualTo(expectedState);
    process.kill();
  }

  /** Presents the proof of {@code write} to the database, which must not confirm it. */
  void presentProof(Write write) {
    region
        .getService(database.name)
        .checkProofs(List.of(write.replyProof), (contained, _) -> assertThat(contained).isEmpty());
    simulation.runFor(SECOND);
  }

  CutFlags getFlags() {
    return system.getLatestReading().createFlags(system.checker.expected.getTopology());
  }

  private boolean isInCut(long epoch, ExpectedSource source, Write write) {
    Lineage.Prefix content = system.checker.savedCuts.getContent(epoch).get(source);
    return content != null && content.contains(write);
  }
}
