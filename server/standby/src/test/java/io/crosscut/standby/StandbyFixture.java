package io.crosscut.standby;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.crosscut.connector.source.LogPosition;
import io.crosscut.connector.source.MutationWriter;
import io.crosscut.platform.Platform;
import io.crosscut.platform.codec.ByteWriter;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.NodeConfig.StandbyConfig;
import io.crosscut.protocol.frame.DeltaEncoder;
import io.crosscut.protocol.frame.DeltaManifest;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.frame.Transfer.FrameTransfer;
import io.crosscut.protocol.marker.MarkerEntry;
import io.crosscut.protocol.message.EpochRecord;
import io.crosscut.protocol.message.ShippingProtocol.Frame;
import io.crosscut.protocol.message.Watermark;
import io.crosscut.protocol.topology.Topology;
import io.crosscut.simulation.SimulatedClusters;
import io.crosscut.simulation.Simulation;
import io.crosscut.standby.ingest.StoreWriter;
import io.crosscut.standby.store.StoreLayout;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.UUID;

/** A simulated standby's store, and deltas to put into it. */
public final class StandbyFixture {
  public static final ClusterConfig CONFIG = SimulatedClusters.createConfig(2, 1, 100);
  public static final Topology TOPOLOGY = Topology.fromConfig(CONFIG);
  public static final StandbyConfig SELF = CONFIG.standbys().getFirst();
  public static final SequenceId FIRST = TOPOLOGY.sources().getFirst().getCurrentSequence();
  public static final SequenceId SECOND = TOPOLOGY.sources().getLast().getCurrentSequence();

  public final Simulation simulation = new Simulation(1);
  public final StoreLayout layout = new StoreLayout(SELF.dataDirectory());
  public Platform platform;
  public StoreWriter writer;

  public StandbyFixture() {
    simulation
        .getHost(SELF.name())
        .startProcess(
            SELF.name(),
            started -> {
              platform = started;
              writer = new StoreWriter(platform, layout, new UUID(1, 1), SELF, 1, () -> {});
              writer.getMetadata().adoptTopology(TOPOLOGY);
            });
    finishWrites();
  }

  /**
   * Returns the frames of the deltas of {@code sequence} through {@code lastEpoch}. Each has one
   * record with {@code value}, and a marker whose age margin is {@code value} microseconds.
   */
  public static List<Frame> createFrames(SequenceId sequence, long lastEpoch, int value)
      throws IOException {
    DeltaEncoder encoder = new DeltaEncoder(sequence, 1, null);
    for (long epoch = sequence.generation(); epoch <= lastEpoch; epoch++) {
      ByteWriter record = new ByteWriter();
      new MutationWriter(record).put(UTF_8.encode("key"), UTF_8.encode(Integer.toString(value)));
      encoder.acceptRecord(0, record.getArray(), 0, record.getSize());
      encoder.finishDelta(
          new MarkerEntry(
              sequence.generation(),
              LogPosition.START.toMarker(epoch, 1),
              new EpochRecord(epoch + 1, 1000 * (epoch + 1), 0, List.of()),
              0,
              MICROSECONDS.toNanos(value)),
          DeltaManifest.Context.NONE,
          null);
    }
    return encoder.takeTransfers().stream()
        .map(transfer -> ((FrameTransfer) transfer).frame())
        .toList();
  }

  public void storeDeltas(SequenceId sequence, long lastEpoch, int value) throws IOException {
    writer.storeFrames(sequence, createFrames(sequence, lastEpoch, value), () -> {});
    finishWrites();
  }

  /** Makes cuts 1 to {@code lastEpoch} saved with the next batch. */
  public void saveCuts(long lastEpoch) {
    writer.getMetadata().adoptWatermark(new Watermark(1, IntervalSet.ofRange(1, lastEpoch), null));
  }

  public void finishWrites() {
    simulation.runFor(Duration.ofMillis(100));
  }
}
