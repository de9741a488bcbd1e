package io.crosscut.standby.ingest;

import static io.crosscut.protocol.frame.IntervalSet.ofRange;
import static io.crosscut.standby.StandbyFixture.FIRST;
import static io.crosscut.standby.StandbyFixture.TOPOLOGY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.message.GroupProtocol.Confirmation;
import io.crosscut.protocol.message.Retention;
import io.crosscut.protocol.message.Watermark;
import io.crosscut.protocol.topology.Topology;
import io.crosscut.protocol.topology.TopologyChange.RequestReseed;
import io.crosscut.standby.StandbyFixture;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class StoreInvariantsTest {
  private static final Watermark SAVED = new Watermark(1, ofRange(1, 3), null);

  private final StandbyFixture node = new StandbyFixture();

  @BeforeEach
  void saveCuts() throws IOException {
    node.storeDeltas(FIRST, 5, 1);
    node.writer
        .getMetadata()
        .adoptTopology(TOPOLOGY.applyChange(new RequestReseed(FIRST.source(), 1, false), 1, 4));
    node.writer.getMetadata().adoptRetention(new Retention(2, 0, List.of(), List.of()));
    node.saveCuts(3);
    node.finishWrites();
  }

  @Test
  void noMetadataGoesBack() {
    Topology topology = node.writer.getDurableState().getTopology();
    Retention retention = node.writer.getRetention();

    checkMetadata(1, SAVED, topology, retention);
    checkMetadata(2, new Watermark(2, ofRange(1, 2), null), topology, retention);
    assertViolation(() -> checkMetadata(0, SAVED, topology, retention));
    assertViolation(() -> checkMetadata(1, SAVED.moveToTimeline(2), topology, retention));
    assertViolation(
        () -> checkMetadata(1, new Watermark(1, ofRange(2, 4), null), topology, retention));
    assertViolation(() -> checkMetadata(1, SAVED, TOPOLOGY, retention));
    assertViolation(() -> checkMetadata(1, SAVED, topology, Retention.NONE));
  }

  @Test
  void aNewSavedCutIsConfirmedNewerAndUnfenced() {
    Watermark next = new Watermark(1, ofRange(1, 5), null);

    checkSavedCuts(1, ofRange(4, 5), SAVED, next);
    assertViolation(() -> checkSavedCuts(1, ofRange(4, 4), SAVED, next));
    assertViolation(() -> checkSavedCuts(2, ofRange(4, 5), SAVED, next));
    assertViolation(
        () -> checkSavedCuts(1, ofRange(1, 5), new Watermark(1, ofRange(2, 3), null), next));
  }

  @Test
  void theWriterDeletesNoDeltaThatARestorableCutNeeds() {
    assertViolation(() -> node.writer.deleteData(List.of(), Map.of(FIRST, 1L), () -> {}));
    node.finishWrites();

    assertThat(node.writer.getDurableState().getSequence(FIRST).isStored(1)).isTrue();
  }

  private void checkMetadata(
      int timeline, Watermark watermark, Topology topology, Retention retention) {
    StoreInvariants.checkMetadata(
        node.writer.getDurableState(), timeline, watermark, topology, retention);
  }

  private void checkSavedCuts(
      int timeline, IntervalSet confirmed, Watermark current, Watermark next) {
    StoreInvariants.checkSavedCuts(
        node.writer.getView(),
        timeline,
        Map.of(1, new Confirmation(confirmed, null, IntervalSet.EMPTY)),
        current,
        next);
  }

  private static void assertViolation(ThrowingCallable check) {
    assertThatThrownBy(check).hasMessageContaining("invariant violated");
  }
}
