package io.crosscut.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.frame.SequenceId;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A segment below the floor is lost, so the later cuts need a base from the standbys. */
class DamagedSegmentTest extends ArchiverTestBase {
  @BeforeEach
  void archiveSegmentsOfFiveCuts() throws IOException {
    for (long epoch = 5; epoch <= 30; epoch += 5) {
      runRound(epoch);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {5, 10, 15, 20})
  void oneRoundRepairsTheCutsFromTheFloorOn(long damagedEpoch) throws IOException {
    floorEpoch = 20;
    layerEnds = List.of(10L, 20L);

    runRoundWithoutSegment(damagedEpoch);

    assertThat(verifyArchive().damagedCuts())
        .isEqualTo(IntervalSet.ofRange(damagedEpoch - 4, 19).listRanges());
  }

  @Test
  void copiesABaseThatPrecedesTheFloor() throws IOException {
    floorEpoch = 25;
    layerEnds = List.of(10L, 20L);

    runRoundWithoutSegment(15);

    assertThat(verifyArchive().damagedCuts()).isEqualTo(IntervalSet.ofRange(11, 19).listRanges());
  }

  @ParameterizedTest
  @ValueSource(longs = {10, 15})
  void evictionCopiesTheDeltasThatHaveNoLayerYet(long damagedEpoch) throws IOException {
    floorEpoch = 20;
    layerEnds = List.of(10L);
    requestsEviction = true;

    runRoundWithoutSegment(damagedEpoch);

    assertThat(readIndex().listStubs()).extracting(SequenceId::baseEpoch).containsExactly(20L);
    assertThat(verifyArchive().damagedCuts())
        .isEqualTo(IntervalSet.ofRange(damagedEpoch - 4, 19).listRanges());
  }

  /** The round ends with the alert for the cuts below the new base. */
  private void runRoundWithoutSegment(long epoch) throws IOException {
    store.deleteObject(findSegmentObject(epoch));
    requestRepairs();
    assertThatThrownBy(() -> runRound(35)).isInstanceOf(CorruptDataException.class);
  }
}
