package io.crosscut.standby.scrub;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.connector.source.BlobReference;
import io.crosscut.connector.source.LogPosition;
import io.crosscut.connector.source.MutationWriter;
import io.crosscut.platform.codec.ByteWriter;
import io.crosscut.platform.codec.Hashes;
import io.crosscut.protocol.config.NodeConfig.StandbyConfig;
import io.crosscut.protocol.frame.DeltaEncoder;
import io.crosscut.protocol.frame.DeltaManifest;
import io.crosscut.protocol.frame.FrameSetId;
import io.crosscut.protocol.frame.Frames;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.frame.Transfer.FrameTransfer;
import io.crosscut.protocol.marker.MarkerEntry;
import io.crosscut.protocol.message.CatalogProtocol.Verification;
import io.crosscut.protocol.message.CatalogProtocol.Verify;
import io.crosscut.protocol.message.ShippingProtocol.Frame;
import io.crosscut.simulation.SimulatedClusters;
import io.crosscut.simulation.Simulation;
import io.crosscut.standby.ingest.StoreWriter;
import io.crosscut.standby.store.StoreLayout;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ScrubberTest {
  private static final int EPOCH_COUNT = 2500;

  private final Simulation simulation = new Simulation(1);
  private StoreWriter writer;
  private Scrubber scrubber;

  @BeforeEach
  void startScrubber() {
    StandbyConfig self = SimulatedClusters.createConfig(1, 1, 100).standbys().getFirst();
    StoreLayout layout = new StoreLayout(self.dataDirectory());
    simulation
        .getHost(self.name())
        .startProcess(
            self.name(),
            platform -> {
              writer = new StoreWriter(platform, layout, new UUID(1, 1), self, 1, () -> {});
              scrubber = new Scrubber(platform, layout, writer);
            });
    simulation.runFor(Duration.ofSeconds(1));
  }

  @Test
  void verifiesEachDeltaExactlyOnceOnSeveralThreads() {
    long expectedBytes = storeDeltas("first") + storeDeltas("second");
    simulation.runFor(Duration.ofSeconds(5));
    Verify query = new Verify(1);

    assertThat(scrubber.verifyStore(query, 0).finished()).isFalse();
    simulation.runFor(Duration.ofSeconds(60));

    Verification result = scrubber.verifyStore(query, 0);
    assertThat(result.finished()).isTrue();
    assertThat(result.checkedBytes()).isEqualTo(expectedBytes);
  }

  /** {@code verify} reports a missing cut only after its verification has stayed finished. */
  @Test
  void finishedVerificationStaysFinishedAfterAnother() {
    var _ = storeDeltas("first");
    simulation.runFor(Duration.ofSeconds(5));
    for (Verify query : List.of(new Verify(1), new Verify(2))) {
      simulation.runUntil(
          query + " has ended",
          () -> scrubber.verifyStore(query, 0).finished(),
          Duration.ofMinutes(1));
    }

    assertThat(scrubber.verifyStore(new Verify(1), 0).finished())
        .as("the first verification is still finished")
        .isTrue();
  }

  @Test
  void findsABlobThatWasShippedWithWrongContent() throws IOException {
    SequenceId sequence = new SequenceId("objects", 1, 1, 0);
    DeltaEncoder encoder = new DeltaEncoder(sequence, 1, null);
    List<Frame> frames = new ArrayList<>();
    for (int epoch = 1; epoch <= 3; epoch++) {
      byte[] content = new byte[100];
      BlobReference blob =
          new BlobReference(
              new UUID(0, epoch), content.length, Hashes.createSha256().digest(content));
      ByteWriter record = new ByteWriter();
      new MutationWriter(record).putBlob(UTF_8.encode("key-" + epoch), blob);
      encoder.acceptRecord(0, record.getArray(), 0, record.getSize());
      finishDelta(encoder, epoch);
      content[7] = (byte) (epoch == 2 ? 1 : 0);
      frames.add(
          Frames.encode(sequence, FrameSetId.forBlob(blob.id()), 0, content, content.length));
    }
    frames.addAll(takeFrames(encoder));
    writer.storeFrames(sequence, frames, () -> {});
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(writer.getDurableState().getSequence(sequence).findChainEnd(0)).isEqualTo(3);

    for (long id = 1; id <= 2; id++) {
      var _ = scrubber.verifyStore(new Verify(id), 0);
      simulation.runFor(Duration.ofSeconds(1));
      assertThat(scrubber.verifyStore(new Verify(id), 0).corruptObjects())
          .containsExactly("object 'key-2' in stream 0 of objects");
    }
    simulation.getHost("standby-0").losePower();
    startScrubber();

    assertThat(writer.getDurableState().getSequence(sequence).findChainEnd(0)).isEqualTo(1);
  }

  private static void finishDelta(DeltaEncoder encoder, long epoch) {
    encoder.finishDelta(
        new MarkerEntry(1, LogPosition.START.toMarker(epoch, 1), null, 0),
        DeltaManifest.Context.NONE,
        null);
  }

  private static List<Frame> takeFrames(DeltaEncoder encoder) {
    return encoder.takeTransfers().stream()
        .filter(FrameTransfer.class::isInstance)
        .map(transfer -> ((FrameTransfer) transfer).frame())
        .toList();
  }

  private long storeDeltas(String source) {
    SequenceId sequence = new SequenceId(source, 1, 1, 0);
    DeltaEncoder encoder = new DeltaEncoder(sequence, 1, null);
    for (long epoch = 1; epoch <= EPOCH_COUNT; epoch++) {
      finishDelta(encoder, epoch);
    }
    List<Frame> frames = takeFrames(encoder);
    writer.storeFrames(sequence, frames, () -> {});
    return frames.stream().mapToLong(frame -> frame.payload().length).sum();
  }
}
