package io.crosscut.standby.scrub;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.connector.source.BlobReference;
import io.crosscut.connector.source.LogPosition;
import io.crosscut.connector.source.MutationWriter;
import io.crosscut.platform.codec.ByteWriter;
import io.crosscut.protocol.frame.DeltaEncoder;
import io.crosscut.protocol.frame.DeltaManifest;
import io.crosscut.protocol.frame.FrameSetId;
import io.crosscut.protocol.frame.Frames;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.frame.Transfer;
import io.crosscut.protocol.frame.Transfer.FrameTransfer;
import io.crosscut.protocol.marker.MarkerEntry;
import io.crosscut.protocol.message.ShippingProtocol.Frame;
import io.crosscut.simulation.SimulatedProcess;
import io.crosscut.simulation.Simulation;
import io.crosscut.standby.StandbyFixture;
import io.crosscut.standby.ingest.StoreWriter;
import io.crosscut.standby.store.StoreLayout;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

final class ScrubProgressTest {
  private static final SequenceId SEQUENCE = StandbyFixture.FIRST;
  private static final int EPOCH_COUNT = 4_000;

  private final Simulation simulation = new Simulation(1);
  private StoreWriter writer;
  private long maxPassSeconds = Duration.ofDays(1).toSeconds();

  @Test
  void passContinuesAfterARestart() throws IOException {
    SimulatedProcess process = startStandby();
    writer.storeFrames(SEQUENCE, createFramesWithACorruptLastBlob(), () -> {});
    simulation.runUntil(
        "the deltas are stored",
        () -> writer.getDurableState().getSequence(SEQUENCE).isStored(EPOCH_COUNT),
        Duration.ofSeconds(5));

    // The scrub reads for about 10 s in each run, and a pass takes about 20 s.
    for (int restartCount = 0; restartCount < 10; restartCount++) {
      process.kill();
      process = startStandby();
      simulation.runFor(Duration.ofSeconds(29));
    }
    boolean wasFoundDespiteRestarts = hasFoundDamage();
    simulation.runUntil(
        "an uninterrupted pass finds the damage", this::hasFoundDamage, Duration.ofSeconds(60));

    assertThat(wasFoundDespiteRestarts).as("damage found despite restarts").isTrue();
  }

  /** At the minimum rate, the overhead of these small deltas alone takes 16 s. */
  @Test
  void passOverManySmallDeltasEndsInTime() throws IOException {
    maxPassSeconds = 2;
    var _ = startStandby();
    writer.storeFrames(SEQUENCE, createFramesWithACorruptLastBlob(), () -> {});

    // The first pass with data starts after two pauses of 10 s.
    simulation.runFor(Duration.ofSeconds(20 + maxPassSeconds));

    assertThat(hasFoundDamage()).as("damage found within maxPassSeconds").isTrue();
  }

  private boolean hasFoundDamage() {
    return writer.getDurableState().getSequence(SEQUENCE).corruptEpochs().contains(EPOCH_COUNT);
  }

  private SimulatedProcess startStandby() {
    StoreLayout layout = new StoreLayout(StandbyFixture.SELF.dataDirectory());
    SimulatedProcess process =
        simulation
            .getHost("standby")
            .startProcess(
                "standby",
                platform -> {
                  writer =
                      new StoreWriter(
                          platform, layout, new UUID(1, 1), StandbyFixture.SELF, 1, () -> {});
                  var _ = new Scrubber(platform, layout, writer, maxPassSeconds);
                });
    simulation.runFor(Duration.ofSeconds(1));
    return process;
  }

  private static List<Frame> createFramesWithACorruptLastBlob() throws IOException {
    BlobReference blob = new BlobReference(new UUID(0, 1), 1, new byte[BlobReference.SHA256_BYTES]);
    ByteWriter record = new ByteWriter();
    new MutationWriter(record).putBlob(UTF_8.encode("key"), blob);
    DeltaEncoder encoder = new DeltaEncoder(SEQUENCE, 1, null);
    for (int epoch = 1; epoch <= EPOCH_COUNT; epoch++) {
      if (epoch == EPOCH_COUNT) {
        encoder.acceptRecord(0, record.getArray(), 0, record.getSize());
      }
      encoder.finishDelta(
          new MarkerEntry(1, LogPosition.START.toMarker(epoch, 1), null, 0),
          DeltaManifest.Context.NONE,
          null);
    }
    List<Frame> frames = new ArrayList<>();
    for (Transfer transfer : encoder.takeTransfers()) {
      frames.add(
          transfer instanceof FrameTransfer encoded
              ? encoded.frame()
              : Frames.encode(SEQUENCE, FrameSetId.forBlob(blob.id()), 0, new byte[1], 1));
    }
    return frames;
  }
}
