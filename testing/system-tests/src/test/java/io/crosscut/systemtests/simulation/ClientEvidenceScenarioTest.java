package io.crosscut.systemtests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.client.HybridTimestamp;
import io.crosscut.client.WriteProof;
import io.crosscut.connector.source.MutationWriter;
import io.crosscut.platform.codec.ByteWriter;
import io.crosscut.protocol.topology.HistoryBreak;
import io.crosscut.protocol.topology.LossAlert;
import io.crosscut.simulation.SimulatedDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A clone without an agent takes writes, so only its clients know of them. */
final class ClientEvidenceScenarioTest extends Scenario {
  private PrimaryRegion region;
  private ExpectedSource source;
  private SimulatedDisk.Snapshot oldDisk;
  private SourceCopy clone;

  @BeforeEach
  void bootClone() {
    startSystem(SystemParameters.DEFAULT, ClusterLayout.ONE_GROUP, 70);
    region = system.getPrimary();
    source = getSource(0);
    source.receivesEvidence = true;
    oldDisk = copyDisk(source);
    clone = SourceCopy.bootClone(system, source, oldDisk, "clone");
    simulation.runFor(Duration.ofMillis(500));
  }

  @Test
  void proofsOfClientsFlagEveryCutThatDependsOnTheClone() {
    clone.setReceivesRequests(true);
    simulation.runFor(Duration.ofSeconds(1));
    clone.stop();
    simulation.runFor(FAULT_DURATION);

    system.checker.flags.checkLateFlags();
    assertThat(getHistory(source).breaks())
        .isNotEmpty()
        .allMatch(loss -> loss.isFromCopy() && loss.lastClosedEpoch() > 20);
    assertThat(getMaxLossWindow()).isLessThan(Duration.ofMillis(400));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void proofWithoutADependentWriteRaisesAnAlertAndFlagsNoCut(boolean reseedsFirst)
      throws IOException {
    WriteProof cloneProof = sendWrite(clone.getService());
    WriteProof savedProof = sendWrite(region.getService(source.name));
    clone.stop();
    simulation.runFor(FAULT_DURATION);
    rollBackSource(region, source, oldDisk);
    region.nodes.forEach(SimulatedNode::startIfStopped);
    system.runUntil("the break is reported", () -> !getHistory(source).breaks().isEmpty(), TIMEOUT);
    HistoryBreak rollback = getHistory(source).breaks().getFirst();
    assertThat(rollback.lastClosedEpoch()).isGreaterThan(savedProof.epoch());
    if (reseedsFirst) {
      reseedWhenDiverged(source);
      awaitFreshCut();
    }

    presentProof(savedProof);
    assertThat(getHistory(source).alerts())
        .noneMatch(alert -> alert.lastIntactEpoch() <= savedProof.epoch());

    presentProof(cloneProof);
    assertThat(getHistory(source).breaks())
        .map(HistoryBreak::lastClosedEpoch)
        .containsExactly(rollback.lastClosedEpoch());
    assertThat(getHistory(source).alerts())
        .map(LossAlert::lastIntactEpoch)
        .contains(cloneProof.savedEpoch());
    assertThat(system.checker.expected.createFlags().listBreaks(rollback.lastClosedEpoch()))
        .isEmpty();
  }

  private void presentProof(WriteProof proof) {
    region
        .getService(source.name)
        .checkProofs(List.of(proof), (contained, _) -> assertThat(contained).isEmpty());
    simulation.runFor(FAULT_DURATION);
  }

  /** Returns the proof of a write that no model client has made. */
  private WriteProof sendWrite(ModelService service) {
    ByteWriter record = new ByteWriter();
    new MutationWriter(record).put(ByteBuffer.allocate(1), ByteBuffer.allocate(1));
    Write write =
        new Write(source.name, 0, Arrays.copyOf(record.getArray(), record.getSize()), List.of());
    service.submitWrite(write, HybridTimestamp.ZERO, _ -> {});
    system.runUntil("the write is acknowledged", () -> write.replyProof != null, TIMEOUT);
    return write.replyProof;
  }
}
