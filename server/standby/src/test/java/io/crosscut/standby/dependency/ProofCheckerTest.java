package io.crosscut.standby.dependency;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.connector.source.LogPosition;
import io.crosscut.connector.source.Proof;
import io.crosscut.protocol.config.NodeConfig.StandbyConfig;
import io.crosscut.protocol.frame.DeltaEncoder;
import io.crosscut.protocol.frame.DeltaManifest;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.frame.Transfer.FrameTransfer;
import io.crosscut.protocol.marker.MarkerEntry;
import io.crosscut.protocol.message.CatalogProtocol.Verdict;
import io.crosscut.simulation.SimulatedClusters;
import io.crosscut.simulation.Simulation;
import io.crosscut.standby.ingest.StoreWriter;
import io.crosscut.standby.store.SequenceSnapshot;
import io.crosscut.standby.store.StoreLayout;
import io.crosscut.standby.store.StoreReader;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Delta {@code e} has commits at {@code 100 * e - 50} and {@code 100 * e}, each with the negated
 * position as its fingerprint.
 */
final class ProofCheckerTest {
  private static final SequenceId SEQUENCE = new SequenceId("db", 1, 1, 0);
  private static final long CUT_EPOCH = 40;

  private final Simulation simulation = new Simulation(1);
  private final StandbyConfig self =
      SimulatedClusters.createConfig(1, 1, 100).standbys().getFirst();
  private final StoreLayout layout = new StoreLayout(self.dataDirectory());
  private StoreWriter writer;
  private long expiredThrough;

  @BeforeEach
  void storeDeltas() {
    simulation
        .getHost(self.name())
        .startProcess(
            self.name(),
            platform ->
                writer = new StoreWriter(platform, layout, new UUID(1, 1), self, 1, () -> {}));
    simulation.runFor(Duration.ofSeconds(1));
    DeltaEncoder encoder = new DeltaEncoder(SEQUENCE, 1, null);
    encoder.acceptCommit(0, 0);
    for (long epoch = 1; epoch <= CUT_EPOCH + 1; epoch++) {
      long position = 100 * epoch;
      encoder.acceptCommit(position - 50, 50 - position);
      encoder.acceptCommit(position, -position);
      encoder.finishDelta(
          new MarkerEntry(1, new LogPosition(position, -position).toMarker(epoch, 1), null, 0),
          DeltaManifest.Context.NONE,
          null);
    }
    writer.storeFrames(
        SEQUENCE,
        encoder.takeTransfers().stream().map(item -> ((FrameTransfer) item).frame()).toList(),
        () -> {});
    simulation.runFor(Duration.ofSeconds(1));
  }

  @Test
  void findsEveryCommitOfTheCutAndNoOtherState() throws IOException {
    for (long position = 50; position <= 100 * CUT_EPOCH; position += 50) {
      assertThat(
              checkProofs(
                  new Proof(position, -position),
                  new Proof(position, 7),
                  new Proof(position - 1, 1 - position)))
          .as("position %d", position)
          .containsExactly(Verdict.MATCHES, Verdict.ABSENT, Verdict.ABSENT);
    }
  }

  @Test
  void refusesAStoredCommitAfterTheCut() throws IOException {
    assertThat(checkProofs(new Proof(4_050, -4_050))).containsExactly(Verdict.ABSENT);
  }

  @Test
  void knowsNothingOfACompactedCommit() throws IOException {
    expiredThrough = 20;

    assertThat(checkProofs(new Proof(2_000, -2_000), new Proof(1_950, -1_950), new Proof(1_050, 7)))
        .containsExactly(Verdict.MATCHES, Verdict.UNKNOWN, Verdict.UNKNOWN);
  }

  @Test
  void knowsOnlyTheMarkerOfACompactedCut() throws IOException {
    expiredThrough = CUT_EPOCH;

    assertThat(checkProofs(new Proof(4_000, -4_000), new Proof(3_950, -3_950)))
        .containsExactly(Verdict.MATCHES, Verdict.UNKNOWN);
  }

  private List<Verdict> checkProofs(Proof... proofs) throws IOException {
    SequenceSnapshot stored = writer.getDurableState().getSequence(SEQUENCE);
    SequenceSnapshot content =
        new SequenceSnapshot(
            stored.inventory(),
            stored.newestMarker(),
            stored.foldedMarker(),
            expiredThrough,
            stored.brokenEpochs(),
            stored.brokenEpochs(),
            0);
    try (StoreReader reader =
        new StoreReader(simulation.getHost(self.name()).getDisk().openDirectly(), layout)) {
      return new ProofChecker(
              reader,
              SEQUENCE,
              content,
              reader.readDelta(SEQUENCE, CUT_EPOCH).manifest(),
              SEQUENCE,
              0)
          .checkProofs(List.of(proofs));
    }
  }
}
