package io.crosscut.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.archive.pack.Pack;
import io.crosscut.protocol.frame.IntervalSet;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A store without space for new cuts still deletes the expired ones. */
class FullArchiveTest extends ArchiverTestBase {
  @Override
  Duration getEpochInterval() {
    return Duration.ofMinutes(1);
  }

  @Override
  boolean mergesLayers() {
    return true;
  }

  @BeforeEach
  void archiveCutsAndABase() throws IOException {
    runRound(500);
    runRound(1000);
    floorEpoch = 1000;
    layerEnds = List.of(1000L);
    runRound(1100);
    assertThat(readIndex().hasStartsAt(1000)).isTrue();
  }

  @Test
  void expiryNeedsNoFreeByte() throws IOException {
    store.capacityBytes = store.countBytes();
    assertRoundFails();
    assertThat(verifyArchive().cuts()).isEqualTo(IntervalSet.ofRange(1, 1100).listRanges());

    archiveFloorEpoch = 1000;
    assertRoundFails();
    runRound(1200);

    assertThat(verifyArchive().intact()).isTrue();
    assertThat(verifyArchive().cuts()).isEqualTo(IntervalSet.ofRange(1000, 1200).listRanges());
  }

  @Test
  void failedRoundDeletesTheUploadsOfEarlierAttempts() throws IOException {
    String name = Pack.formatDirectory(readIndex().number() + 1) + "/0000000000000001-0";
    store.objects.put(name, new byte[100_000]);
    store.capacityBytes = store.countBytes() + 2000;

    assertRoundFails();
    runRound(1200);

    assertThat(store.objects).doesNotContainKey(name);
    assertThat(verifyArchive().intact()).isTrue();
    assertThat(verifyArchive().cuts()).isEqualTo(IntervalSet.ofRange(1, 1200).listRanges());
  }

  private void assertRoundFails() {
    assertThatThrownBy(() -> runRound(1200)).hasMessageContaining("No space left");
  }
}
