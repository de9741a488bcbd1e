package io.crosscut.systemtests.simulation;

import static io.crosscut.simulation.SimulatedClusters.STANDBYS;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.client.HybridTimestamp;
import io.crosscut.protocol.frame.FrameSetId;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.message.ReplicationProtocol.RepairReply;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One source adds rows that stay, so that its base is a chain of several layers. */
final class LayerScenarioTest extends Scenario {
  private static final int VALUE_BYTES = 10_000;
  private static final int ROWS_PER_LAYER = 10;

  private final Random random = new Random(1);
  private int rowCount;

  @BeforeEach
  void buildThreeLayers() throws IOException {
    startSystem(
        SystemParameters.createBuilder().withClientCount(0).withRetentionS(0.5).build(),
        ClusterLayout.ONE_GROUP,
        2);
    simulation.runFor(Duration.ofSeconds(1));
    for (int count = 0; count < 3; count++) {
      addLayer();
    }
    LayerCheck.runUntilLayersAreEqual(system, TIMEOUT);
    assertThat(listLargeLayers(0)).hasSize(3);
  }

  @Test
  void aStandbyThatMissesTwoFloorsFetchesThePeersLayers() throws IOException {
    List<SequenceId> oldLayers = listLargeLayers(0);
    system.getNode(STANDBYS.getLast()).getProcess().kill();
    addLayer();
    addLayer();
    system.getNode(STANDBYS.getLast()).startIfStopped();

    assertConverges();
    assertThat(listLayers(2)).containsAll(oldLayers);
  }

  /** The overwritten rows pay for a merge only on a node that has been over half full. */
  @Test
  void thePeersAdoptTheMergeOfAStandbyThatIsShortOfSpace() throws IOException {
    SequenceId oldest = listLargeLayers(0).getFirst();
    system.setDiskLimit(
        STANDBYS.getLast(),
        3 * simulation.getHost(STANDBYS.getLast()).getDisk().getUsedBytes() / 2);
    simulation.runFor(Duration.ofSeconds(1));
    system.setDiskLimit(STANDBYS.getLast(), Long.MAX_VALUE);
    simulation.runFor(FAULT_DURATION);
    for (int row = 0; row < ROWS_PER_LAYER; row++) {
      writeRow(0, row);
    }
    addLayer();

    assertConverges();
    assertThat(listLayers(0)).doesNotContain(oldest);
  }

  /** No node has the base until it has repaired its layer, and the other layers must stay. */
  @Test
  void eachStandbyRepairsAnotherLayerOfTheChain() throws IOException {
    List<SequenceId> layers = listLargeLayers(0);
    for (int index = 0; index < 2; index++) {
      damageLayer(STANDBYS.get(index), layers.get(index));
    }
    simulation
        .getNetwork()
        .setMessageFilter(
            (_, message) -> message instanceof RepairReply ? List.of() : List.of(message));
    operator.getOperator().verifyStandbys();
    simulation.runFor(FAULT_DURATION);
    assertThat(listLayers(0)).containsAll(layers);
    simulation.getNetwork().setMessageFilter((_, message) -> List.of(message));
    // A request is repeated only on a new connection.
    simulation.getNetwork().resetConnections(STANDBYS, STANDBYS);
    simulation.runFor(FAULT_DURATION);

    assertConverges();
  }

  /** The checker reads the disks after every event, so it sees any cut that a deletion loses. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void heldCutsSurvivePowerLossesDuringMergesAndDeletions(int seed) throws IOException {
    random.setSeed(seed);
    for (int round = 0; round < 12; round++) {
      if (round % 3 == 0) {
        operator.getOperator().holdCut(system.checker.getAnnouncedEpoch());
      }
      for (int count = 0; count < ROWS_PER_LAYER; count++) {
        writeRow(0, random.nextInt(rowCount));
      }
      String standby = STANDBYS.get(random.nextInt(STANDBYS.size()));
      List<SequenceId> before = system.checker.getImage(standby).listLayers();
      system.runUntil(
          standby + " starts or deletes a layer",
          () -> {
            writeRow(1, 0);
            return !system.checker.getImage(standby).listLayers().equals(before);
          },
          TIMEOUT);
      simulation.runFor(Duration.ofMillis(random.nextInt(20)));
      simulation.getHost(standby).losePower();
      system.getNode(standby).startIfStopped();
      awaitFreshCut();
    }

    assertConverges();
    assertThat(system.checker.heldEpochs).hasSize(4);
  }

  private void assertConverges() throws IOException {
    awaitFreshCut();
    long epoch = system.checker.getSavedEpoch();
    system.runUntilReplicated(epoch, TIMEOUT);
    LayerCheck.runUntilLayersAreEqual(system, TIMEOUT);
    RestoreCheck.checkAllStandbys(system, epoch);
  }

  /** The other source overwrites one row until the deltas pay for a new floor. */
  private void addLayer() {
    for (int count = 0; count < ROWS_PER_LAYER; count++) {
      writeRow(0, rowCount++);
    }
    simulation.runFor(Duration.ofMillis(300));
    long epoch = system.checker.getAnnouncedEpoch();
    system.runUntil(
        "a layer has cut " + epoch,
        () -> {
          writeRow(1, 0);
          return listLayers(0).stream().anyMatch(layer -> layer.baseEpoch() >= epoch);
        },
        TIMEOUT);
    simulation.runFor(Duration.ofMillis(300));
  }

  private void writeRow(int sourceIndex, int row) {
    ExpectedSource source = getSource(sourceIndex);
    ByteBuffer key = ByteBuffer.allocate(Integer.BYTES).putInt(0, row);
    byte[] value = new byte[sourceIndex == 0 ? VALUE_BYTES : VALUE_BYTES / 5];
    random.nextBytes(value);
    Write write =
        BlobDamageFaults.createWrite(source, writer -> writer.put(key, ByteBuffer.wrap(value)));
    system.getPrimary().getService(source.name).submitWrite(write, HybridTimestamp.ZERO, _ -> {});
  }

  private void damageLayer(String standby, SequenceId layer) throws IOException {
    for (LogImage log : system.checker.getImage(standby).listLogs()) {
      for (LogImage.FrameKey frame : log.listCheckpointedFrames()) {
        if (frame.sequence().equals(layer) && frame.set().kind() == FrameSetId.Kind.RECORDS) {
          log.damageFrame(simulation.getHost(standby).getDisk(), frame);
          return;
        }
      }
    }
    throw new AssertionError(standby + " has no record of " + layer);
  }

  /** Omits the layers without a row, which the next floor may merge. */
  private List<SequenceId> listLargeLayers(int standbyIndex) throws IOException {
    List<SequenceId> layers = new ArrayList<>();
    for (LogImage log : system.checker.getImage(STANDBYS.get(standbyIndex)).listLogs()) {
      log.listCheckpointedFrames().stream()
          .filter(frame -> frame.set().kind() == FrameSetId.Kind.RECORDS)
          .forEach(frame -> layers.add(frame.sequence()));
    }
    return listLayers(standbyIndex).stream().filter(layers::contains).toList();
  }

  /** Returns the first source's layers on a standby, oldest first. */
  private List<SequenceId> listLayers(int standbyIndex) {
    return system.checker.getImage(STANDBYS.get(standbyIndex)).listLayers().stream()
        .filter(layer -> layer.source().equals(getSource(0).name))
        .sorted(Comparator.comparingLong(SequenceId::baseEpoch))
        .toList();
  }
}
