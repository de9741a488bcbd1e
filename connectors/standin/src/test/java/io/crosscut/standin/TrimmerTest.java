package io.crosscut.standin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.connector.source.LogPosition;
import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.SourceCursor;
import io.crosscut.connector.source.SourceDivergedException;
import io.crosscut.connector.source.SourceSnapshot;
import io.crosscut.connector.source.SourceTrimmedException;
import io.crosscut.platform.Disk;
import io.crosscut.simulation.SimulatedDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rule 13 on a simulated host. */
final class TrimmerTest {
  private SimulatedStandin standin;

  @BeforeEach
  void startStandin() throws IOException {
    standin = new SimulatedStandin(1);
    writeAndRelease(standin);
  }

  @Test
  void faultAtAnyStepLosesNothingRetainedAndLeaksNothing() throws IOException {
    SimulatedStandin.interruptAtEachStep(
        TrimmerTest::writeAndRelease,
        interrupted -> {
          try (SourceSnapshot _ = interrupted.source.openSnapshot()) {
            writeAndRelease(interrupted);
          }
          writeAndRelease(interrupted);
        },
        recovered -> {
          assertThat(recovered.listLiveBlobIds()).contains(recovered.acknowledgedBlobId);
          recovered.flushAndTrim(true);
          assertDeltaReadable(recovered);
          writeAndRelease(recovered);
          assertNothingRetained(recovered);
        });
  }

  @Test
  void faultAtAnyStepOfDroppingTheBacklogIsNeverDivergence() throws IOException {
    Set<Boolean> outcomes = new HashSet<>();
    SimulatedStandin.interruptAtEachStep(
        prepared -> {
          writeAndRelease(prepared);
          prepared.writeAndTrim(18);
        },
        interrupted -> interrupted.writeAndTrim(5),
        recovered -> {
          try {
            assertDeltaReadable(recovered);
            outcomes.add(true);
          } catch (SourceTrimmedException expected) {
            outcomes.add(false);
          }
          writeAndRelease(recovered);
          assertNothingRetained(recovered);
        });
    assertThat(outcomes).containsOnly(true, false);
  }

  @Test
  void markerAtRetainFromSurvivesTrimmingAtEachOffsetOfASegment() throws IOException {
    for (int index = 0; index < 20; index++) {
      standin.writeAndTrim(1);
      Marker marker = standin.placeMarker();
      standin.source.retainFrom(marker);
      // The next record may start a segment, and is two epochs after the marker.
      standin.source.admitStreams(1, marker.epoch() + 2);
      standin.writeBlob();
      standin.flushAndTrim(true);

      assertThat(standin.log.getTrimPosition()).isEqualTo(LogPosition.fromMarker(marker).offset());
      assertThat(standin.source.placeMarker(marker.epoch() + 1, marker).positions())
          .isEqualTo(marker.positions());
    }
  }

  @Test
  void releasedLogIsKeptUntilTheStateIsDurable() throws IOException {
    for (int index = 0; index < 20; index++) {
      standin.source.retainFrom(standin.placeMarker());
      standin.writeAndTrim(1);
      standin.rebootHost();
      assertThat(SnapshotTest.copyState(standin.source).values)
          .hasSize(3)
          .containsValue(standin.acknowledgedBlobId);
    }
  }

  @Test
  void powerLossRestoresNoBlobThatTheStateHasStoppedListing() throws IOException {
    for (int round = 0; round < 5; round++) {
      writeAndRelease(standin);
      standin.state.flushState();
      standin.rebootHost();
      assertNothingRetained(standin);
    }
  }

  @Test
  void backlogPastTheLimitIsTrimmedWhileMarkersContinue() throws IOException {
    SourceCursor cursor = standin.source.openCursor(standin.retainedMarker);
    standin.writeAndTrim(1);
    UUID blobId = standin.acknowledgedBlobId;
    long epoch = standin.source.getHighestEpoch();
    standin.source.admitStreams(2, epoch + 1);
    assertThat(standin.source.readBlob(new UUID(1, 1), 0, ByteBuffer.allocate(1))).isFalse();
    standin.writeAndTrim(25);

    Marker marker = standin.placeMarker();
    assertTrimmed(() -> cursor.readToMarker(marker, 1, new StateCopy()));
    assertTrimmed(() -> cursor.readOpenEpoch(marker.epoch() + 1, 1, new StateCopy()));
    assertTrimmed(() -> standin.source.readBlob(blobId, 0, ByteBuffer.allocate(1)));
    assertTrimmed(() -> standin.source.placeMarker(epoch, standin.retainedMarker));
    standin.rebootHost();
    standin.source.verifyMarker(standin.retainedMarker);
    assertTrimmed(() -> standin.source.openCursor(standin.retainedMarker));
    assertTrimmed(() -> standin.source.openCursor(null));
    assertThat(standin.source.needsSnapshot()).isTrue();
  }

  @Test
  void unsavedLogIsKeptUpToTheLimitAndThenDroppedWithoutTheBacklog() throws IOException {
    Marker savedMarker = standin.retainedMarker;
    standin.source.retainUnsavedFrom(savedMarker);
    for (int index = 0; index < 50; index++) {
      Marker shippedMarker = standin.placeMarker();
      standin.source.retainFrom(shippedMarker);
      standin.writeAndTrim(1);
      standin.flushAndTrim(true);
      Marker neededMarker = index < 10 ? savedMarker : shippedMarker;
      assertThat(standin.log.getTrimPosition())
          .isLessThanOrEqualTo(LogPosition.fromMarker(neededMarker).offset());
    }

    assertTrimmed(() -> standin.source.openCursor(savedMarker));
  }

  @Test
  void backlogIsDroppedBeforeTheDiskFills() throws IOException {
    SimulatedDisk disk = standin.host.getDisk();
    disk.setCapacityBytes(disk.getUsedBytes() + SimulatedStandin.BACKLOG_LIMIT_BYTES * 3 / 4);
    standin.writeAndTrim(100);
    assertTrimmed(() -> standin.source.openCursor(standin.retainedMarker));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deletingAShippedBlobAboveTheLimitFreesItAndKeepsTheBacklog(boolean exceedsFreeSpace)
      throws IOException {
    UUID blobId = writeLargeBlob(exceedsFreeSpace);
    standin.releaseHistory();
    standin.source.retainUnsavedFrom(standin.retainedMarker);
    standin.writeAndTrim(3);
    standin.simulation.runFor(Duration.ofMinutes(1));
    standin.writeAndTrim(1);

    assertDeltaReadable(standin);
    assertThat(standin.listStoredBlobIds()).doesNotContain(blobId);
  }

  @Test
  void deletedBlobAboveTheFreeSpaceIsDroppedAtOnce() throws IOException {
    UUID blobId = writeLargeBlob(true);
    standin.writeAndTrim(4);
    assertThat(standin.listStoredBlobIds()).doesNotContain(blobId);
    assertTrimmed(() -> standin.source.openCursor(standin.retainedMarker));
  }

  @Test
  void backlogIsDroppedWithoutAnyFreeSpace() throws IOException {
    standin.writeAndTrim(15);
    standin.flushAndTrim(true);
    SimulatedDisk disk = standin.host.getDisk();
    // Another program takes whatever becomes free.
    disk.setCapacityBytes(0);
    standin.trimmer.trimBacklog(true, SimulatedStandin.BACKLOG_LIMIT_BYTES);
    assertNothingRetained(standin);
    assertThat(standin.listNames("log")).noneMatch(name -> name.endsWith(".spare"));

    disk.setCapacityBytes(Long.MAX_VALUE);
    standin.rebootHost();
    assertTrimmed(() -> standin.source.openCursor(standin.retainedMarker));
    assertThat(standin.listLiveBlobIds()).contains(standin.acknowledgedBlobId);
  }

  @Test
  void deletedBlobAboveTheLimitWaitsBrieflyToBeShipped() throws IOException {
    UUID blobId = writeLargeBlob(false);
    standin.writeAndTrim(4);
    assertDeltaReadable(standin);

    standin.simulation.runFor(Duration.ofMinutes(1));
    standin.flushAndTrim(true);
    assertTrimmed(() -> standin.source.openCursor(standin.retainedMarker));
    assertThat(standin.listStoredBlobIds()).doesNotContain(blobId);
  }

  @Test
  void snapshotKeepsAShippedBlobThatIsDeletedAboveTheLimit() throws IOException {
    writeLargeBlob(false);
    standin.releaseHistory();
    try (SourceSnapshot snapshot = standin.source.openSnapshot()) {
      standin.writeAndTrim(4);
      StateCopy.readSnapshot(snapshot).assertBlobsReadable(standin.source);
      assertDeltaReadable(standin);
    }
  }

  @Test
  void nothingIsRetainedWithoutAnAgent() throws IOException {
    standin.writeAndTrim(15);
    standin.flushAndTrim(false);
    assertNothingRetained(standin);
  }

  @Test
  void oldDiskIsDivergenceEvenAfterTheMarkerWasTrimmed() throws IOException {
    SimulatedDisk.Snapshot oldDisk = standin.host.getDisk().takeSnapshot();
    writeAndRelease(standin);
    standin.host.rollBackDisk(oldDisk);
    standin.rebootHost();
    standin.writeAndTrim(50);

    assertThat(standin.log.getTrimPosition())
        .isGreaterThan(LogPosition.fromMarker(standin.retainedMarker).offset());
    assertDiverged(() -> standin.source.openCursor(standin.retainedMarker));
    assertDiverged(standin::placeMarker);
  }

  @Test
  void lostSegmentOrBlobThatWasRetainedIsNotTrimming() throws IOException {
    standin.writeAndTrim(15);
    SourceCursor cursor = standin.source.openCursor(standin.retainedMarker);
    Marker marker = standin.placeMarker();
    Disk disk = standin.host.getDisk().openDirectly();
    disk.delete(standin.directory.resolve("log").resolve(standin.listNames("log").get(1)));
    disk.delete(standin.directory.resolve("blobs/" + standin.acknowledgedBlobId));

    assertDiverged(() -> cursor.readToMarker(marker, 1 << 20, new StateCopy()));
    assertThat(standin.source.readBlob(standin.acknowledgedBlobId, 0, ByteBuffer.allocate(1)))
        .isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void missingBlobIsNotTrimmingAfterRetainFromAnOlderMarker(boolean restartsAgent)
      throws IOException {
    Marker olderMarker = standin.retainedMarker;
    var _ = standin.source.openCursor(olderMarker);
    writeAndRelease(standin);
    assertThat(standin.log.getTrimPosition())
        .isGreaterThan(LogPosition.fromMarker(olderMarker).offset());
    if (restartsAgent) {
      standin.restartAgent();
      var _ = standin.source.openCursor(standin.retainedMarker);
    }
    standin.source.retainFrom(olderMarker);
    standin.writeAndTrim(1);
    Disk disk = standin.host.getDisk().openDirectly();
    disk.delete(standin.directory.resolve("blobs/" + standin.acknowledgedBlobId));

    assertThat(standin.source.readBlob(standin.acknowledgedBlobId, 0, ByteBuffer.allocate(1)))
        .isFalse();
  }

  /** The standbys have repaired each other beyond the dropped backlog, so no reseed is needed. */
  @Test
  void missingBlobIsNotTrimmingForACursorThatIsOpenedAfterTheTrim() throws IOException {
    var _ = standin.source.openCursor(standin.retainedMarker);
    standin.writeAndTrim(26);
    assertTrimmed(() -> standin.source.openCursor(standin.retainedMarker));

    var _ = standin.source.openCursor(standin.placeMarker());

    assertThat(standin.source.readBlob(new UUID(1, 1), 0, ByteBuffer.allocate(1))).isFalse();
  }

  @Test
  void snapshotPinsOnlyItsOwnBlobsUntilItsAgentEnds() throws IOException {
    List<UUID> expectedBlobIds = new ArrayList<>(standin.listLiveBlobIds());
    SourceSnapshot snapshot = standin.source.openSnapshot();
    standin.writeAndTrim(50);
    standin.restartService();
    standin.releaseHistory();

    assertThat(StateCopy.readSnapshot(snapshot).referencedBlobIds).isEqualTo(expectedBlobIds);
    expectedBlobIds.addAll(standin.listLiveBlobIds());
    assertThat(standin.listStoredBlobIds()).containsExactlyInAnyOrderElementsOf(expectedBlobIds);
    standin.agentProcess.kill();
    standin.flushAndTrim(true);
    assertNothingRetained(standin);
  }

  @Test
  void snapshotIsCompleteWhereverTrimmingInterruptsItsOpening() throws IOException {
    for (int accessCount = 0, lateCount = 0; lateCount == 0; accessCount++) {
      standin.writeBlob();
      standin.source.retainFrom(standin.placeMarker());
      standin.controlBlocks.scheduleAction(accessCount, () -> standin.flushAndTrim(true));
      try (SourceSnapshot snapshot = standin.source.openSnapshot()) {
        lateCount += standin.controlBlocks.runRemainingAction() ? 1 : 0;
        standin.flushAndTrim(true);
        StateCopy copy =
            StateCopy.readSnapshot(snapshot)
                .applyDelta(standin.source, snapshot.getMarker(1), standin.placeMarker());
        copy.assertBlobsReadable(standin.source);
        assertThat(copy.values.values()).containsExactlyElementsOf(standin.listLiveBlobIds());
      }
    }
  }

  @Test
  void serviceRefusesTrimmedLogWithoutItsState() throws IOException {
    standin.host.getDisk().openDirectly().delete(standin.directory.resolve("state"));
    assertThatThrownBy(standin::restartService).hasMessageContaining("the log was trimmed");
  }

  /** Writes a blob that exceeds either the free space or {@code backlog_limit_bytes}. */
  private UUID writeLargeBlob(boolean exceedsFreeSpace) throws IOException {
    int limitBytes = (int) SimulatedStandin.BACKLOG_LIMIT_BYTES;
    standin.writeBlob(exceedsFreeSpace ? limitBytes * 3 / 4 : 2 * limitBytes);
    SimulatedDisk disk = standin.host.getDisk();
    disk.setCapacityBytes(
        exceedsFreeSpace ? disk.getUsedBytes() + limitBytes * 5 / 8 : Long.MAX_VALUE);
    return standin.acknowledgedBlobId;
  }

  private static void writeAndRelease(SimulatedStandin standin) throws IOException {
    standin.writeAndTrim(8);
    standin.releaseHistory();
  }

  private static void assertDeltaReadable(SimulatedStandin standin) throws IOException {
    new StateCopy()
        .applyDelta(standin.source, standin.retainedMarker, standin.placeMarker())
        .assertBlobsReadable(standin.source);
  }

  private static void assertNothingRetained(SimulatedStandin standin) throws IOException {
    assertThat(standin.listStoredBlobIds())
        .containsExactlyInAnyOrderElementsOf(standin.listLiveBlobIds());
    assertThat(standin.listNames("log"))
        .filteredOn(name -> !name.endsWith(".spare") && !name.equals("synced"))
        .hasSize(1);
    assertThat(standin.listNames("log"))
        .filteredOn(name -> name.endsWith(".spare"))
        .hasSizeLessThanOrEqualTo(3);
    assertThat(standin.listNames("uploads")).isEmpty();
    assertThat(standin.listNames("snapshots")).isEmpty();
  }

  private static void assertTrimmed(IoAction action) {
    assertThatThrownBy(action::run).isInstanceOf(SourceTrimmedException.class);
  }

  private static void assertDiverged(IoAction action) {
    assertThatThrownBy(action::run).isInstanceOf(SourceDivergedException.class);
  }
}
