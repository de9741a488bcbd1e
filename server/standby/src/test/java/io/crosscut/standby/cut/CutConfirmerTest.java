package io.crosscut.standby.cut;

import static io.crosscut.protocol.frame.IntervalSet.ofRange;
import static io.crosscut.standby.StandbyFixture.CONFIG;
import static io.crosscut.standby.StandbyFixture.FIRST;
import static io.crosscut.standby.StandbyFixture.SECOND;
import static io.crosscut.standby.StandbyFixture.TOPOLOGY;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.message.EpochRecord;
import io.crosscut.protocol.message.GroupProtocol.Confirmation;
import io.crosscut.protocol.message.ShippingProtocol.Frame;
import io.crosscut.protocol.message.Watermark;
import io.crosscut.protocol.topology.Generation;
import io.crosscut.protocol.topology.Topology;
import io.crosscut.protocol.topology.TopologyChange.DefineSources;
import io.crosscut.protocol.topology.TopologyChange.StartGeneration;
import io.crosscut.standby.StandbyFixture;
import io.crosscut.standby.store.FrameStore;
import io.crosscut.standby.store.GroupView;
import io.crosscut.standby.store.StoreReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CutConfirmerTest {
  private static final GroupView VIEW = new GroupView(TOPOLOGY, 1);

  private final StandbyFixture node = new StandbyFixture();
  private final StandbyFixture peer = new StandbyFixture();

  @Test
  void confirmsOnlyTheCutsThatBothNodesStore() throws IOException {
    storeCuts(node, 5);
    storeCuts(peer, 3);

    assertThat(confirmClaims(node, ofRange(2, 5), peer, ofRange(1, 3)).cuts())
        .isEqualTo(ofRange(2, 3));
    assertThat(confirmClaims(node, ofRange(1, 5), peer, ofRange(3, 3)).cuts())
        .isEqualTo(ofRange(3, 3));
  }

  @Test
  void confirmsNoClaimWhoseLastCutIsNoCandidate() throws IOException {
    storeCuts(node, 5);
    storeCuts(peer, 5);

    assertThat(confirmClaims(node, ofRange(1, 3), peer, ofRange(1, 5)))
        .isEqualTo(Confirmation.NONE);
  }

  @ParameterizedTest
  @CsvSource({"2, 1", "1, 2"})
  void confirmsNothingIfAnySourceDiffers(int firstValue, int secondValue) throws IOException {
    storeCuts(node, 3);
    peer.storeDeltas(FIRST, 3, firstValue);
    peer.storeDeltas(SECOND, 3, secondValue);

    assertThat(confirmClaims(node, ofRange(1, 3), peer, ofRange(1, 3)))
        .isEqualTo(Confirmation.NONE);
  }

  @Test
  void neitherClaimsNorConfirmsACutWithAnUnreadableManifest() throws IOException {
    node.storeDeltas(FIRST, 3, 1);
    storeCuts(peer, 3);

    assertThat(createConfirmer(node).createClaims(VIEW, ofRange(1, 3))).isEmpty();
    assertThat(confirmClaims(node, ofRange(1, 3), peer, ofRange(1, 3)))
        .isEqualTo(Confirmation.NONE);
  }

  @Test
  void provesTheAgeWithTheGreatestMarginOfTheNewestConfirmedCut() throws IOException {
    node.storeDeltas(FIRST, 5, 30);
    node.storeDeltas(SECOND, 5, 10);

    Confirmation confirmation =
        confirmClaims(node, ofRange(1, 5), node, ofRange(1, 1).unite(ofRange(3, 4)));

    assertThat(confirmation.cuts()).hasToString("1, 3 to 4");
    assertThat(confirmation.ageEvidence()).isEqualTo(new EpochRecord(5, 5000 - 30, 0, List.of()));
  }

  @Test
  void claimsEachGenerationSeparately() throws IOException {
    Topology reseeded = startGeneration(Generation.Cause.BACKLOG_DROPPED, 4);
    storeCuts(node, 6);
    node.storeDeltas(reseeded.sources().getFirst().getCurrentSequence(), 6, 1);

    assertThat(createConfirmer(node).createClaims(new GroupView(reseeded, 1), ofRange(2, 6)))
        .map(claim -> ofRange(claim.first(), claim.last()))
        .containsExactly(ofRange(2, 3), ofRange(4, 6));
  }

  @Test
  void readsNoManifestOfTheNewestDeltas() throws IOException {
    storeCuts(peer, 100);
    CutConfirmer confirmer = createConfirmer(node);
    try (FrameStore store = new FrameStore(node.platform.disk(), Path.of("/other"), 1 << 20)) {
      for (SequenceId sequence : List.of(FIRST, SECOND)) {
        for (Frame frame : StandbyFixture.createFrames(sequence, 100, 1)) {
          store.appendFrame(frame);
        }
      }
      confirmer.addDeltas(store.commit());
    }

    assertThat(confirmer.createClaims(VIEW, ofRange(1, 100)))
        .hasSize(1)
        .isEqualTo(createConfirmer(peer).createClaims(VIEW, ofRange(1, 100)));
    assertThat(confirmer.createClaims(VIEW, ofRange(1, 10))).as("evicted manifests").isEmpty();
  }

  @Test
  void opensOnlyTheCutsAfterTheWatermarkAndAnyAbandonedOnes() {
    node.saveCuts(3);
    assertThat(findOpenEpochs()).isEqualTo(ofRange(4, Topology.MAX_EPOCH));

    node.writer.getMetadata().adoptTopology(startGeneration(Generation.Cause.STANDBYS_FULL, 9));
    assertThat(findOpenEpochs()).isEqualTo(ofRange(9, Topology.MAX_EPOCH));
  }

  @Test
  void opensNoCutAfterAFenceWithoutTheNewTopology() {
    node.writer.getMetadata().fenceTimeline(2);

    assertThat(findOpenEpochs()).isEqualTo(IntervalSet.EMPTY);
  }

  @Test
  void opensNoCutOfANewTimelineBeforeTheFinalWatermarkOfTheOldOne() {
    node.saveCuts(3);
    node.writer.getMetadata().fenceTimeline(2);
    node.writer
        .getMetadata()
        .adoptTopology(TOPOLOGY.applyChange(DefineSources.fromConfig(CONFIG), 2, 7));
    assertThat(findOpenEpochs()).isEqualTo(IntervalSet.EMPTY);

    node.writer.getMetadata().adoptWatermark(new Watermark(2, ofRange(1, 3), null));
    assertThat(findOpenEpochs()).isEqualTo(ofRange(7, Topology.MAX_EPOCH));
  }

  private IntervalSet findOpenEpochs() {
    node.finishWrites();
    return CutConfirmer.findOpenEpochs(node.writer.getDurableState());
  }

  private static Topology startGeneration(Generation.Cause cause, long firstEpoch) {
    return TOPOLOGY.applyChange(new StartGeneration(FIRST.source(), 1, cause, 1, 0), 1, firstEpoch);
  }

  private static void storeCuts(StandbyFixture standby, long lastEpoch) throws IOException {
    standby.storeDeltas(FIRST, lastEpoch, 1);
    standby.storeDeltas(SECOND, lastEpoch, 1);
  }

  private static Confirmation confirmClaims(
      StandbyFixture standby,
      IntervalSet candidates,
      StandbyFixture claimant,
      IntervalSet claimed) {
    return createConfirmer(standby)
        .confirmClaims(
            VIEW,
            candidates,
            createConfirmer(claimant).createClaims(VIEW, claimed),
            IntervalSet.EMPTY);
  }

  private static CutConfirmer createConfirmer(StandbyFixture standby) {
    return new CutConfirmer(new StoreReader(standby.platform.disk(), standby.layout));
  }
}
