package io.crosscut.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.archive.ArchiveVerifier.LockedCuts;
import io.crosscut.archive.key.Keyring;
import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.message.HoldTerms;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The store has the locks that the index and {@code verify} list. */
class ArchiveLockTest extends ArchiverTestBase {
  private static final Instant HOLD_END = Instant.parse("2034-01-01T00:00:00Z");

  @BeforeEach
  void archiveThreeSegmentsAndAHold() throws IOException {
    store.usesObjectLock = true;
    runRound(5);
    holds = List.of(new HoldTerms(3, "audit", HOLD_END.toEpochMilli(), 1, 1));
    runRound(10);
    runRound(15);
  }

  @Test
  void copiedArchiveIsLockedAgain() throws IOException {
    List<LockedCuts> expectedLocks = verifyArchive().locked();
    assertThat(expectedLocks).hasSize(2).contains(createLock(3, 3, HOLD_END));
    store.lockEnds.clear();

    runRound(15);

    assertThat(store.readLockEnd(findSegmentObject(3))).isEqualTo(HOLD_END);
    assertThat(store.readLockEnd(findSegmentObject(15))).isEqualTo(store.time.plus(PERIOD));
    assertThat(IndexStore.openObject(store).readLockEnd(readIndex().number())).isEqualTo(HOLD_END);
    assertThat(Keyring.readLockEnd(store)).isEqualTo(HOLD_END);
    assertThat(verifyArchive().locked()).isEqualTo(expectedLocks);
  }

  @Test
  void verifyOmitsAnAbsentLockAndRequestsIt() throws IOException {
    List<LockedCuts> expectedLocks = verifyArchive().locked();
    store.lockEnds.put(findSegmentObject(3), store.time.plus(PERIOD));
    store.lockEnds.remove(findSegmentObject(15));
    assertThat(verifyArchive().locked())
        .containsExactly(createLock(1, 10, store.time.plus(PERIOD)));

    requestRepairs();
    runRound(15);

    assertThat(verifyArchive().locked()).isEqualTo(expectedLocks);
  }

  @Test
  void absentObjectsAreRewrittenWhenTheirLocksAreExtended() throws IOException {
    store.deleteObject(findSegmentObject(5));
    store.deleteObject(findSegmentObject(10));
    store.time = store.time.plus(Duration.ofDays(1));

    runRound(20);

    assertThat(verifyArchive().intact()).isTrue();
    assertThat(verifyArchive().locked())
        .contains(createLock(3, 3, HOLD_END), createLock(16, 20, store.time.plus(PERIOD)));
  }

  @Test
  void objectThatIsPutBackIsLocked() throws IOException {
    floorEpoch = 10;
    holds = List.of();
    layerEnds = List.of(10L);
    String name = findSegmentObject(3);
    byte[] content = store.readRange(name, 0, 1 << 20);
    store.deleteObject(name);
    store.time = store.time.plus(Duration.ofDays(1));
    assertThatThrownBy(() -> runRound(20)).isInstanceOf(CorruptDataException.class);

    store.objects.put(name, content);
    runRound(20);

    assertThat(store.readLockEnd(name)).isEqualTo(HOLD_END);
  }

  @Test
  void holdWithoutAnEndIsRenewedWithoutNewCuts() throws IOException {
    holds = List.of(new HoldTerms(8, "", 0, 0, 0));
    runRound(15);
    store.time = store.time.plus(Duration.ofDays(1));

    runRound(15);

    assertThat(store.readLockEnd(findSegmentObject(8))).isEqualTo(store.time.plus(PERIOD));
    long number = readIndex().number();
    runRound(15);
    assertThat(readIndex().number()).isEqualTo(number);
  }

  @Test
  void holdForABreakIsRenewedAfterItsEnd() throws IOException {
    holds =
        List.of(
            new HoldTerms(
                8, "daily", store.time.toEpochMilli(), HoldTerms.UNLIMITED_DURATION_MS, 0));
    store.time = store.time.plus(Duration.ofDays(1));

    runRound(15);

    assertThat(store.readLockEnd(findSegmentObject(8))).isEqualTo(store.time.plus(PERIOD));
  }

  private static LockedCuts createLock(long firstEpoch, long lastEpoch, Instant endTime) {
    return new LockedCuts(IntervalSet.ofRange(firstEpoch, lastEpoch).listRanges(), endTime);
  }
}
