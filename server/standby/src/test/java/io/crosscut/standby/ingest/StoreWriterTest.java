package io.crosscut.standby.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.connector.source.MutationWriter;
import io.crosscut.platform.codec.ByteWriter;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.NodeConfig.StandbyConfig;
import io.crosscut.protocol.frame.BaseEncoder;
import io.crosscut.protocol.frame.DeltaManifest;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.frame.Transfer;
import io.crosscut.protocol.message.ShippingProtocol.Frame;
import io.crosscut.protocol.message.Watermark;
import io.crosscut.protocol.topology.Generation;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.protocol.topology.Topology;
import io.crosscut.protocol.topology.TopologyChange.StartGeneration;
import io.crosscut.simulation.SimulatedClusters;
import io.crosscut.simulation.Simulation;
import io.crosscut.standby.store.StoreLayout;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class StoreWriterTest {
  private static final ClusterConfig CONFIG = SimulatedClusters.createConfig(1, 1, 100);
  private static final Topology TOPOLOGY = Topology.fromConfig(CONFIG);
  private static final SourceHistory SOURCE = TOPOLOGY.sources().getFirst();

  private final Simulation simulation = new Simulation(1);
  private StoreWriter writer;

  @BeforeEach
  void startWriter() {
    StandbyConfig self = CONFIG.standbys().getFirst();
    simulation
        .getHost(self.name())
        .startProcess(
            self.name(),
            platform -> {
              writer =
                  new StoreWriter(
                      platform,
                      new StoreLayout(self.dataDirectory()),
                      new UUID(1, 1),
                      self,
                      1,
                      () -> {});
              writer.getMetadata().adoptTopology(TOPOLOGY);
            });
    finishWrites();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deletesAnIncompleteBaseUnlessQueuedFramesCompleteIt(boolean completed) throws IOException {
    SequenceId base = new SequenceId(SOURCE.getName(), 1, 5, 4);
    BaseEncoder encoder = new BaseEncoder(base, 1);
    ByteWriter record = new ByteWriter();
    new MutationWriter(record).put(ByteBuffer.allocate(1), ByteBuffer.allocate(1));
    encoder.acceptRecord(0, record.getArray(), 0, record.getSize());
    encoder.finishBase(new DeltaManifest.BaseEnd(null));
    List<Frame> frames = listFrames(encoder.takeTransfers());
    writer.offerFrame(frames.getFirst());
    finishWrites();
    assertThat(writer.getDurableState().bases()).containsKey(base);

    writer.storeFrames(base, completed ? frames : List.of(), () -> {});
    writer.deleteData(List.of(base), Map.of(), () -> {});
    finishWrites();

    assertThat(writer.getDurableState().bases().containsKey(base)).isEqualTo(completed);
  }

  @ParameterizedTest
  @CsvSource({"3, false, false", "4, false, true", "3, true, true"})
  void refusesATopologyThatRedefinesASavedCut(
      long generationEpoch, boolean namedByWatermark, boolean accepted) {
    Topology changed =
        TOPOLOGY.applyChange(
            new StartGeneration(SOURCE.getName(), 1, Generation.Cause.BACKLOG_DROPPED, 1, 0),
            1,
            generationEpoch);

    writer
        .getMetadata()
        .adoptWatermark(
            new Watermark(
                1,
                IntervalSet.ofRange(1, 3),
                null,
                (namedByWatermark ? changed : TOPOLOGY).getVersion(),
                0));
    finishWrites();

    writer.getMetadata().adoptTopology(changed);
    finishWrites();

    assertThat(writer.getDurableState().getTopology()).isEqualTo(accepted ? changed : TOPOLOGY);
  }

  private void finishWrites() {
    simulation.runFor(Duration.ofSeconds(1));
  }

  private static List<Frame> listFrames(List<Transfer> transfers) {
    return transfers.stream().map(transfer -> ((Transfer.FrameTransfer) transfer).frame()).toList();
  }
}
