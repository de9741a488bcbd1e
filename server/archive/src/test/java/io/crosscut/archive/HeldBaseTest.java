package io.crosscut.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.admin.HistoryReader;
import io.crosscut.archive.key.ArchiveKey;
import io.crosscut.archive.key.Keyring;
import io.crosscut.archive.pack.Pack;
import io.crosscut.archive.store.ObjectStore;
import io.crosscut.connector.source.LogPosition;
import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.SourceTopology;
import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.protocol.config.ArchiveConfig;
import io.crosscut.protocol.frame.DeltaManifest;
import io.crosscut.protocol.frame.Frames;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.frame.StreamChains;
import io.crosscut.protocol.marker.MarkerEntry;
import io.crosscut.protocol.message.ArchiveContent;
import io.crosscut.protocol.message.ArchiveState;
import io.crosscut.protocol.message.CatalogProtocol.Delta;
import io.crosscut.protocol.message.CatalogProtocol.ReadFrames;
import io.crosscut.protocol.message.CatalogProtocol.StoredLayer;
import io.crosscut.protocol.message.CatalogProtocol.StoredStart;
import io.crosscut.protocol.message.Retention;
import io.crosscut.protocol.message.ShippingProtocol.Frame;
import io.crosscut.protocol.message.Watermark;
import io.crosscut.protocol.topology.Topology;
import io.crosscut.protocol.topology.TopologyChange.DefineSources;
import io.crosscut.protocol.topology.TopologyChange.SourceDefinition;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The standbys delete the base of a held cut once the archiver reports it (rule 33). */
class HeldBaseTest {
  private static final long HELD_EPOCH = 10;
  static final Topology TOPOLOGY =
      Topology.NONE.applyChange(
          new DefineSources(
              List.of(
                  new SourceDefinition(
                      new SourceTopology("ledger", "database", List.of("db/0")), "agent", 1))),
          1,
          0);

  @TempDir Path directory;
  private final RandomGenerator random = new SplittableRandom(1);
  private final List<ArchiveContent> reports =
      new ArrayList<>(List.of(new ArchiveContent(1, 0, 0, IntervalSet.EMPTY, List.of())));
  private ObjectStore store;
  private ArchiveKey key;
  private Pack firstSegment;

  @BeforeEach
  void archiveThreeSegments() throws IOException {
    ArchiveConfig config =
        ArchiveConfig.forDirectory(directory.resolve("archive"), directory.resolve("key"));
    store = ObjectStore.openStore(config);
    key = ArchiveKey.createFile(config.keyFile());
    for (long savedEpoch : List.of(5L, HELD_EPOCH, 20L)) {
      runRound(savedEpoch, 0, List.of());
    }
    firstSegment = readIndex().segments().getFirst().pack();
  }

  @Test
  void reportsAnIntactBaseInTheRoundThatCopiesIt() throws IOException {
    runRound(20, HELD_EPOCH, List.of(HELD_EPOCH));

    assertThat(reports.getLast().baseEpochs()).containsExactly(HELD_EPOCH);
  }

  @Test
  void repairsAReferenceToADamagedSegmentBeforeReportingTheBase() throws IOException {
    assertBaseIsRepairedBeforeItsReport();
  }

  @Test
  void verifiesABaseThatWasCopiedBeforeItsCutWasHeld() throws IOException {
    runRound(20, HELD_EPOCH, List.of());
    assertThat(readIndex().hasStartsAt(HELD_EPOCH)).isTrue();

    assertBaseIsRepairedBeforeItsReport();
  }

  private void assertBaseIsRepairedBeforeItsReport() throws IOException {
    store.deleteObject(firstSegment.formatObjectName(0));

    // The cuts below the held one remain damaged, so each round ends with that error.
    assertThatThrownBy(() -> runRound(20, HELD_EPOCH, List.of(HELD_EPOCH)))
        .isInstanceOf(CorruptDataException.class);
    assertThat(reports).allMatch(report -> report.baseEpochs().isEmpty());

    assertThatThrownBy(() -> runRound(20, HELD_EPOCH, List.of(HELD_EPOCH)))
        .isInstanceOf(CorruptDataException.class);
    assertThat(reports.getLast().baseEpochs()).containsExactly(HELD_EPOCH);
    assertThat(readIndex().listCutsThatUse(Set.of(firstSegment)).contains(HELD_EPOCH)).isFalse();
  }

  private void runRound(long savedEpoch, long floorEpoch, List<Long> heldEpochs)
      throws IOException {
    Retention retention =
        new Retention(
            reports.size(),
            floorEpoch,
            heldEpochs,
            List.of(),
            Retention.Policy.NONE.withArchive(
                new ArchiveState(1, 0, reports.getLast(), "", List.of(), List.of())));
    Watermark watermark =
        new Watermark(1, IntervalSet.ofRange(1, savedEpoch), null, TOPOLOGY.getVersion(), 0);
    new Archiver(
            new Archiver.Context(
                store, key, new FakeStandbys(floorEpoch), Runnable::run, random, reports::add),
            new BackupMetadata(1, "", watermark, TOPOLOGY, retention, List.of()))
        .runRound(IntervalSet.EMPTY, Duration.ofMillis(100));
  }

  private ArchiveIndex readIndex() throws IOException {
    return new IndexStore(store, Keyring.readKeyring(store, key)).readNewestIndex().orElseThrow();
  }

  /** Has one unsorted layer of the deltas up to {@code floorEpoch}. */
  record FakeStandbys(long floorEpoch) implements HistoryReader {
    @Override
    public StoredStart readStart(SequenceId sequence, long epoch) {
      return new StoredStart(
          true,
          floorEpoch,
          floorEpoch == 0
              ? List.of()
              : List.of(new StoredLayer(sequence.getLayer(1, floorEpoch, false), 1)));
    }

    @Override
    public List<Delta> readDeltas(SequenceId sequence, long first, long last) {
      return LongStream.rangeClosed(first, last).mapToObj(FakeStandbys::createDelta).toList();
    }

    private static Delta createDelta(long epoch) {
      Marker marker = new Marker(epoch, List.of(new LogPosition(epoch, epoch).encode()));
      return new Delta(
          new DeltaManifest(
              new MarkerEntry(1, marker, null, epoch),
              1,
              1,
              1,
              List.of(),
              StreamChains.combineChains(new long[] {epoch - 1}),
              new long[] {epoch},
              DeltaManifest.Context.NONE,
              null),
          1);
    }

    @Override
    public List<Frame> readFrames(ReadFrames query) {
      return List.of(
          Frames.encode(query.sequence(), query.set(), query.firstIndex(), new byte[1], 1));
    }
  }
}
