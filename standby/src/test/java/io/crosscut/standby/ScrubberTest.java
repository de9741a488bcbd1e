package io.crosscut.standby;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.core.config.NodeConfig.StandbyConfig;
import io.crosscut.core.frame.DeltaEncoder;
import io.crosscut.core.frame.DeltaManifest;
import io.crosscut.core.frame.SequenceId;
import io.crosscut.core.frame.Transfer.FrameTransfer;
import io.crosscut.core.protocol.CatalogProtocol.Verification;
import io.crosscut.core.protocol.CatalogProtocol.Verify;
import io.crosscut.core.protocol.ShippingProtocol.Frame;
import io.crosscut.core.source.Marker;
import io.crosscut.core.source.MarkerEntry;
import io.crosscut.simulation.SimulatedClusters;
import io.crosscut.simulation.Simulation;
import io.crosscut.standby.store.StoreLayout;
import java.time.Duration;
import java.util.List;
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
              writer = new StoreWriter(platform, layout, self, 1, () -> {});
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

  private long storeDeltas(String source) {
    SequenceId sequence = new SequenceId(source, 1, 1, 0);
    DeltaEncoder encoder = new DeltaEncoder(sequence, 1, null);
    for (long epoch = 1; epoch <= EPOCH_COUNT; epoch++) {
      encoder.finishDelta(
          new MarkerEntry(1, new Marker(epoch, new long[1], new long[1]), null, 0),
          DeltaManifest.Context.NONE,
          null);
    }
    List<Frame> frames =
        encoder.takeTransfers().stream()
            .map(transfer -> ((FrameTransfer) transfer).frame())
            .toList();
    writer.storeFrames(sequence, frames, () -> {});
    return frames.stream().mapToLong(frame -> frame.payload().length).sum();
  }
}
