package io.crosscut.standin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.client.HybridTimestamp;
import io.crosscut.connector.source.LogPosition;
import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.MutationWriter;
import io.crosscut.connector.source.RecordSink;
import io.crosscut.connector.source.SourceCursor;
import io.crosscut.connector.source.SourceDivergedException;
import io.crosscut.platform.Disk;
import io.crosscut.platform.DiskFile;
import io.crosscut.platform.codec.ByteWriter;
import io.crosscut.platform.storage.AtomicFiles;
import io.crosscut.platform.storage.FileFormat;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.marker.MarkerEntry;
import io.crosscut.protocol.marker.MarkerJournal;
import io.crosscut.simulation.SimulatedDisk;
import io.crosscut.simulation.SimulatedHost;
import io.crosscut.simulation.Simulation;
import io.crosscut.standin.log.Checkpoint;
import io.crosscut.standin.log.CommitLog;
import io.crosscut.standin.log.LogHistory;
import io.crosscut.standin.log.LogRecord;
import io.crosscut.standin.log.RequestIdentity;
import io.crosscut.standin.store.FlushedStateReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Rules 2 to 6 on a simulated host. */
final class CutRulesTest {
  private static final String NAME = "source-0";
  private static final int MAX_RECOVERY_ACCESS_COUNT = 36;

  private record Acknowledgement(long position, HybridTimestamp replyClock) {}

  private final ClusterConfig config = SimulatedStandin.createConfig();
  private final SimulatedHost host = new Simulation(1).getHost(NAME);
  private final MemoryControlBlocks controlBlocks = new MemoryControlBlocks();
  private final List<LogRecord> visibleRecords = new ArrayList<>();
  private CommitLog log;
  private StandinSource source;
  private Marker lastMarker;

  @BeforeEach
  void startServiceAndSource() throws IOException {
    source = createSource();
    assertThat(source.isReady()).isFalse();
    startService();
    assertThat(source.isReady()).isTrue();
    source.admitStreams(2, 1);
    source.confirmHistory();
    log.serveStreams(2, true);
  }

  @Test
  void recordFollowsTokenPreviousRecordAndOpenEpoch() {
    HybridTimestamp token = new HybridTimestamp(1, Long.MAX_VALUE / 4, 7);
    commitWrite(token);
    host.getClock().stepWallClock(Duration.ofHours(-1));
    commitWrite(HybridTimestamp.ZERO);
    placeMarker();
    commitWrite(HybridTimestamp.ZERO);
    commitWrite(new HybridTimestamp(5, 0, 0));

    List<HybridTimestamp> timestamps = visibleRecords.stream().map(LogRecord::timestamp).toList();
    assertThat(timestamps)
        .isSorted()
        .doesNotHaveDuplicates()
        .allMatch(timestamp -> timestamp.compareTo(token) > 0);
    assertThat(timestamps).extracting(HybridTimestamp::epoch).containsExactly(1L, 1L, 2L, 5L);
  }

  @Test
  void markerPrecedesFirstRecordOfLaterEpochInSameGroupCommit() throws IOException {
    long earlyPosition = appendRecord(HybridTimestamp.ZERO);
    long latePosition = appendRecord(new HybridTimestamp(3, 0, 0));
    log.commitRecords(visibleRecords::add);
    SourceCursor cursor = source.openCursor(null);
    AtomicInteger recordCount = new AtomicInteger();
    RecordSink sink = (_, _, _, _) -> recordCount.incrementAndGet();

    cursor.readOpenEpoch(1, 1 << 20, sink);
    assertThat(recordCount).hasValue(1);
    assertThat(source.getHighestEpoch()).isEqualTo(3);
    assertThat(placeMarker()).isBetween(earlyPosition, latePosition - 1);
    assertThat(cursor.readToMarker(lastMarker, 1 << 20, sink)).isTrue();
    assertThat(placeMarker()).isBetween(earlyPosition, latePosition - 1);
    assertThat(placeMarker()).isGreaterThanOrEqualTo(latePosition);
    assertThat(cursor.readToMarker(lastMarker, 1 << 20, sink)).isTrue();
    assertThat(recordCount).hasValue(2);
    assertThat(visibleRecords)
        .extracting(LogRecord::position)
        .containsExactly(earlyPosition, latePosition);
  }

  @Test
  void damagedEpochOfABlockPlacesNoMarkerBeforeIt() throws IOException {
    commitWrite(HybridTimestamp.ZERO);
    commitWrite(new HybridTimestamp(2, 0, 0));
    Path logDirectory =
        CommitLog.getLogDirectory(config.getSource(NAME, StandinConfig.class).dataDirectory());
    Path segment =
        logDirectory.resolve(host.getDisk().openDirectly().listNames(logDirectory).getFirst());
    // After the file's header, the previous fingerprint and the entry's length.
    host.getDisk().flipDurableBit(segment, 8 + 8 + 4 + 6);

    assertThatThrownBy(() -> source.placeMarker(1, null))
        .isInstanceOf(SourceDivergedException.class);
  }

  @Test
  void writeOutsideCutIsAcknowledgedWithLaterEpochWhereverMarkerInterruptsIt() {
    for (int accessCount = 0, lateCount = 0; lateCount == 0; accessCount++) {
      controlBlocks.scheduleAction(accessCount, this::placeMarker);
      Acknowledgement write = commitWrite(HybridTimestamp.ZERO);
      lateCount += controlBlocks.runRemainingAction() ? 1 : 0;
      assertClosed(write);
    }
  }

  @Test
  void writeOutsideCutIsAcknowledgedWithLaterEpochWhereverItInterruptsMarker() {
    for (int accessCount = 0, lateCount = 0; lateCount == 0; accessCount++) {
      AtomicReference<Acknowledgement> write = new AtomicReference<>();
      controlBlocks.scheduleAction(accessCount, () -> write.set(commitWrite(HybridTimestamp.ZERO)));
      placeMarker();
      lateCount += controlBlocks.runRemainingAction() ? 1 : 0;
      assertClosed(write.get());
    }
  }

  @Test
  void recordIsPublishedBeforeItIsRevealed() throws IOException {
    long position = appendRecord(HybridTimestamp.ZERO);
    AtomicLong markerPosition = new AtomicLong();
    log.commitRecords(
        record -> {
          assertThat(log.readClock()).isGreaterThanOrEqualTo(record.timestamp());
          markerPosition.set(placeMarker());
        });
    assertThat(markerPosition.get()).isGreaterThanOrEqualTo(position);
  }

  @Test
  void rebootInvalidatesControlBlockUntilLogIsRecovered() throws IOException {
    commitWrite(HybridTimestamp.ZERO);
    journalMarkers();
    long unpublishedPosition = appendRecord(HybridTimestamp.ZERO);
    log.syncRecords();
    host.losePower();

    source = createSource();
    assertThat(source.isReady()).isFalse();
    startService();
    assertThat(source.isReady()).isTrue();
    assertThat(placeMarker()).isGreaterThanOrEqualTo(unpublishedPosition);
  }

  @Test
  void openEpochStartsAboveDurableMarkersAfterReboot() throws IOException {
    try (MarkerJournal journal =
        new MarkerJournal(
            host.getDisk().openDirectly(), config.agents().getFirst().dataDirectory())) {
      placeMarker();
      journal.append(List.of(new MarkerEntry(1, lastMarker, null, 0)));
    }
    host.losePower();
    startService();
    assertClosed(commitWrite(HybridTimestamp.ZERO));
  }

  @Test
  void restartedServiceKeepsOpenEpochOfMarkerThatIsNotDurableYet() throws IOException {
    placeMarker();
    startService();
    assertClosed(commitWrite(HybridTimestamp.ZERO));
  }

  @Test
  void newControlBlockStartsAboveMarkersThatAreNotJournaledYet() throws IOException {
    placeMarker();
    placeMarker();
    source.close();
    controlBlocks.deleteBlocks();
    startService();
    Acknowledgement write = commitWrite(HybridTimestamp.ZERO);
    assertThat(write.position())
        .isGreaterThan(LogPosition.decode(lastMarker.positions().get(1)).offset());
    assertClosed(write);
  }

  @Test
  void markerIsRefusedOrClosedWhereverControlBlockIsReplaced() throws IOException {
    int refusedCount = 0;
    for (int accessCount = 0, lateCount = 0; lateCount == 0; accessCount++) {
      assertThat(source.isReady()).isTrue();
      placeMarker();
      AtomicReference<Acknowledgement> write = new AtomicReference<>();
      controlBlocks.scheduleAction(accessCount, () -> write.set(replaceControlBlockAndWrite()));
      try {
        placeMarker();
      } catch (UncheckedIOException e) {
        assertThat(e).hasMessageContaining("deleted or replaced");
        refusedCount++;
      }
      lateCount += controlBlocks.runRemainingAction() ? 1 : 0;
      assertClosed(write.get());
    }
    assertThat(refusedCount).isPositive();
  }

  @Test
  void markerIsRefusedOrClosedWhereverServiceMovesToAnotherControlDirectory() throws IOException {
    int refusedCount = 0;
    for (int accessCount = 0, lateCount = 0; lateCount == 0; accessCount++) {
      assertThat(source.isReady()).isTrue();
      placeMarker();
      AtomicReference<Acknowledgement> write = new AtomicReference<>();
      controlBlocks.scheduleAction(accessCount, () -> write.set(moveServiceAndWrite()));
      try {
        placeMarker();
      } catch (UncheckedIOException e) {
        assertThat(e).hasMessageContaining("control_directory");
        refusedCount++;
      }
      lateCount += controlBlocks.runRemainingAction() ? 1 : 0;
      assertClosed(write.get());
      assertThatThrownBy(this::placeMarker).hasMessageContaining("control_directory");
      assertThat(source.isReady()).isFalse();

      // The block in the first directory is still there, with an outdated position.
      startService();
      assertThatThrownBy(this::placeMarker).hasMessageContaining("control_directory");
      assertThat(source.isReady()).isTrue();
      assertClosed(commitWrite(HybridTimestamp.ZERO));
    }
    assertThat(refusedCount).isPositive();
  }

  @Test
  void serviceThatReturnsToEarlierControlDirectoryStartsAboveLaterMarkers() throws IOException {
    MemoryControlBlocks otherBlocks = new MemoryControlBlocks();
    startService(otherBlocks);
    source = createSource(otherBlocks);
    assertThat(source.isReady()).isTrue();
    placeMarker();
    placeMarker();
    startService();
    assertClosed(commitWrite(HybridTimestamp.ZERO));
  }

  @Test
  void sourceIsNotReadyWithCopyOfDataDirectoryThatServiceNoLongerUses() throws IOException {
    Disk disk = host.getDisk().openDirectly();
    Path directory = config.getSource(NAME, StandinConfig.class).dataDirectory();
    LogHistory copy = LogHistory.read(disk, directory).orElseThrow();
    startService();
    AtomicFiles.writeValue(disk, directory.resolve("history"), new FileFormat("XHIS", 2), copy);

    assertThatThrownBy(this::placeMarker).hasMessageContaining("data_directory");
    assertThat(source.isReady()).isFalse();
  }

  @Test
  void serviceThatIsKilledAtAnyStepOfRestartBlocksNoMarker() throws IOException {
    for (int firstCount = 0; firstCount < MAX_RECOVERY_ACCESS_COUNT; firstCount++) {
      for (int secondCount = 0; secondCount < MAX_RECOVERY_ACCESS_COUNT; secondCount++) {
        runUntilKilled(firstCount, this::startService);
        placeMarker();
        runUntilKilled(secondCount, this::startService);
        placeMarker();
      }
    }
  }

  @Test
  void restartAtAnyStepOfMarkerDoesNotRefuseIt() {
    for (int accessCount = 0, lateCount = 0; lateCount == 0; accessCount++) {
      controlBlocks.scheduleAction(accessCount, this::startService);
      placeMarker();
      lateCount += controlBlocks.runRemainingAction() ? 1 : 0;
    }
  }

  @Test
  void openEpochStartsAboveMarkersWhileAgentDirectoryIsAbsent() throws IOException {
    journalMarkers();
    host.losePower();
    host.getDisk().openDirectly().deleteRecursively(getAgentDirectory());
    startService();
    assertClosed(commitWrite(HybridTimestamp.ZERO));
  }

  @Test
  void serviceStartsAboveMarkersWithAnyByteOfJournalDamaged() throws IOException {
    journalMarkers();
    Path directory = getAgentDirectory().resolve("markers");
    assertClosedWithEachByteDamaged(
        directory.resolve(host.getDisk().openDirectly().listNames(directory).getFirst()));
  }

  @Test
  void serviceStartsAboveMarkersWithAnyByteOfPlacedEpochDamaged() throws IOException {
    placeMarker();
    placeMarker();
    assertClosedWithEachByteDamaged(getPlacedEpochFile());
  }

  @Test
  void journalOfAgentThatWritesNoPlacedEpochStillRaisesOpenEpoch() throws IOException {
    journalMarkers();
    host.losePower();
    host.getDisk().openDirectly().delete(getPlacedEpochFile());
    startService();
    assertClosed(commitWrite(HybridTimestamp.ZERO));
  }

  @Test
  void killAtAnyStepOfCommitOrRecoveryIsNotDivergence() throws IOException {
    for (int commitAccessCount = 0; commitAccessCount < 10; commitAccessCount++) {
      for (int recoveryAccessCount = 0;
          recoveryAccessCount < MAX_RECOVERY_ACCESS_COUNT;
          recoveryAccessCount++) {
        long position = appendRecord(HybridTimestamp.ZERO);
        runUntilKilled(commitAccessCount, () -> log.commitRecords(_ -> {}));
        runUntilKilled(recoveryAccessCount, this::startService);
        startService();
        assertThat(placeMarker()).isGreaterThanOrEqualTo(position);
      }
    }
  }

  @Test
  void shorterLogInSameBootDivergesWhileServiceKeepsServing() throws IOException {
    commitWrite(HybridTimestamp.ZERO);
    Disk disk = host.getDisk().openDirectly();
    Path logDirectory =
        CommitLog.getLogDirectory(config.getSource(NAME, StandinConfig.class).dataDirectory());
    disk.deleteRecursively(logDirectory);
    startService();
    commitWrite(HybridTimestamp.ZERO);
    commitWrite(HybridTimestamp.ZERO);

    assertThat(visibleRecords).hasSize(3);
    assertThatThrownBy(() -> source.placeMarker(1, null))
        .isInstanceOf(SourceDivergedException.class);
  }

  @Test
  void differentLogAfterRebootFailsMarkerVerification() throws IOException {
    SimulatedDisk.Snapshot oldDisk = host.getDisk().takeSnapshot();
    commitWrite(HybridTimestamp.ZERO);
    placeMarker();
    host.rollBackDisk(oldDisk);
    startService();
    source = createSource();
    assertThat(source.isReady()).isTrue();

    assertThatThrownBy(() -> source.verifyMarker(lastMarker))
        .isInstanceOf(SourceDivergedException.class);
    assertThat(commitWrite(new HybridTimestamp(9, 0, 0)).position())
        .isEqualTo(visibleRecords.getFirst().position());
    assertThatThrownBy(() -> source.placeMarker(2, lastMarker))
        .isInstanceOf(SourceDivergedException.class);
  }

  /**
   * A write that depends on {@code write} must fall outside the last cut whenever {@code write}
   * does.
   */
  private void assertClosed(Acknowledgement write) {
    if (write.position() > LogPosition.decode(lastMarker.positions().get(1)).offset()) {
      assertThat(write.replyClock().epoch()).isGreaterThan(lastMarker.epoch());
    }
  }

  private void runUntilKilled(int accessCount, IoAction action) {
    controlBlocks.scheduleAction(
        accessCount,
        () -> {
          throw new IllegalStateException("killed");
        });
    assertThatThrownBy(
            () -> {
              action.run();
              controlBlocks.runRemainingAction();
            })
        .hasMessage("killed");
  }

  private Acknowledgement replaceControlBlockAndWrite() {
    controlBlocks.deleteBlocks();
    try {
      startService();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return commitWrite(HybridTimestamp.ZERO);
  }

  private Acknowledgement moveServiceAndWrite() throws IOException {
    startService(new MemoryControlBlocks());
    return commitWrite(HybridTimestamp.ZERO);
  }

  private void assertClosedWithEachByteDamaged(Path path) throws IOException {
    host.losePower();
    SimulatedDisk.Snapshot intactDisk = host.getDisk().takeSnapshot();
    long fileBytes;
    try (DiskFile file = host.getDisk().openDirectly().openForReading(path)) {
      fileBytes = file.getSize();
    }
    for (long offset = 0; offset < fileBytes; offset++) {
      host.rollBackDisk(intactDisk);
      host.getDisk().flipDurableBit(path, offset);
      startService();
      assertThat(log.readClock().epoch()).isEqualTo(lastMarker.epoch() + 1);
    }
  }

  private void journalMarkers() throws IOException {
    try (MarkerJournal journal =
        new MarkerJournal(host.getDisk().openDirectly(), getAgentDirectory())) {
      for (int epoch = 1; epoch <= 3; epoch++) {
        placeMarker();
        journal.append(List.of(new MarkerEntry(1, lastMarker, null, 0)));
      }
    }
  }

  private Path getAgentDirectory() {
    return config.agents().getFirst().dataDirectory();
  }

  private Path getPlacedEpochFile() {
    return config.getSource(NAME, StandinConfig.class).dataDirectory().resolve("placed-epoch");
  }

  private StandinSource createSource() {
    return createSource(controlBlocks);
  }

  private StandinSource createSource(MemoryControlBlocks blocks) {
    return new StandinSource(
        () -> config,
        NAME,
        host.getClock(),
        host.getDisk().openDirectly(),
        FlushedStateReader::open,
        _ -> blocks);
  }

  private void startService() throws IOException {
    startService(controlBlocks);
  }

  private void startService(MemoryControlBlocks blocks) throws IOException {
    log =
        new CommitLog(
            config,
            NAME,
            host.getClock(),
            host.getDisk().openDirectly(),
            blocks,
            Checkpoint.START,
            _ -> {});
  }

  private long appendRecord(HybridTimestamp token) throws IOException {
    ByteWriter record = new ByteWriter();
    new MutationWriter(record).delete(UTF_8.encode("key"));
    return log.appendRecord(1, token, RequestIdentity.NONE, 0, record.asByteBuffer());
  }

  private Acknowledgement commitWrite(HybridTimestamp token) {
    try {
      long position = appendRecord(token);
      log.commitRecords(visibleRecords::add);
      return new Acknowledgement(position, log.readClock());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Places the next marker and returns its position. */
  private long placeMarker() {
    try {
      lastMarker = source.placeMarker(lastMarker == null ? 1 : lastMarker.epoch() + 1, lastMarker);
      return LogPosition.decode(lastMarker.positions().get(1)).offset();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
