package io.crosscut.archive;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.archive.ArchiveIndex.Segment;
import io.crosscut.archive.ArchivedSequence.ArchivedStart;
import io.crosscut.archive.CutLocks.CutLock;
import io.crosscut.archive.key.ArchiveKey;
import io.crosscut.archive.key.Keyring;
import io.crosscut.archive.pack.Pack;
import io.crosscut.archive.store.ObjectStore;
import io.crosscut.connector.source.SourceTopology;
import io.crosscut.protocol.config.ArchiveConfig;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.message.ArchiveContent;
import io.crosscut.protocol.message.ArchiveState;
import io.crosscut.protocol.message.Retention;
import io.crosscut.protocol.message.Watermark;
import io.crosscut.protocol.topology.HistoryBreak;
import io.crosscut.protocol.topology.Topology;
import io.crosscut.protocol.topology.TopologyChange.DefineSources;
import io.crosscut.protocol.topology.TopologyChange.SourceDefinition;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The index of 35 days of cuts, without their packs. */
class ArchiveCatalogTest {
  private static final long CUT_COUNT = 30_240_000;
  private static final long CUTS_PER_SEGMENT = 600;
  private static final long SEGMENT_MICROS = 60_000_000;
  private static final HistoryBreak BREAK =
      HistoryBreak.createFromCopy("ledger", 2000, 1000, "a copy took writes");
  private static final IntervalSet UNTRACKED_CUTS = IntervalSet.ofRange(70, 80);

  @TempDir Path directory;
  private ArchiveConfig config;
  private ArchiveIndex index;

  @BeforeEach
  void writeIndex() throws IOException {
    config = ArchiveConfig.forDirectory(directory.resolve("archive"), directory.resolve("key"));
    Topology topology =
        Topology.NONE.applyChange(
            new DefineSources(
                List.of(
                    new SourceDefinition(
                        new SourceTopology("ledger", "database", List.of("db/0")), "agent", 1))),
            1,
            0);
    SequenceId id = topology.listSequencesThrough(CUT_COUNT).getFirst();
    List<Segment> segments =
        LongStream.range(0, CUT_COUNT / CUTS_PER_SEGMENT)
            .mapToObj(
                number ->
                    new Segment(
                        number * CUTS_PER_SEGMENT + 1,
                        (number + 1) * CUTS_PER_SEGMENT,
                        new Pack(
                            number + 1,
                            number,
                            0,
                            7_000_000_000L,
                            new Pack.TimeRange(
                                number * SEGMENT_MICROS, (number + 1) * SEGMENT_MICROS - 1))))
            .toList();
    ArchiveState state =
        new ArchiveState(
            1,
            0,
            new ArchiveContent(1, 1, 0, IntervalSet.EMPTY, List.of()),
            "",
            List.of(),
            List.of());
    Retention retention =
        new Retention(
            1,
            0,
            List.of(),
            List.of(),
            new Retention.Policy(1, 0, List.of(3000L), List.of(BREAK), null, 0).withArchive(state));
    Watermark watermark =
        new Watermark(
            1,
            IntervalSet.ofRange(1, CUT_COUNT + 5),
            null,
            topology.getVersion(),
            0,
            UNTRACKED_CUTS);
    List<ArchivedStart> starts =
        List.of(
            new ArchivedStart(0, List.of(), null),
            new ArchivedStart(6000, List.of(), null),
            new ArchivedStart(60_000, List.of(), null));
    index =
        new ArchiveIndex(
            1,
            segments.size(),
            new BackupMetadata(1, "", watermark, topology, retention, List.of()),
            segments,
            List.of(new ArchivedSequence(id, IntervalSet.ofRange(1, CUT_COUNT), starts)),
            List.of(),
            IntervalSet.EMPTY,
            null);
    ObjectStore store = ObjectStore.openStore(config);
    var _ =
        new IndexStore(store, Keyring.createKeyring(store, ArchiveKey.createFile(config.keyFile())))
            .offerIndex(index);
  }

  @Test
  void offersOnlyArchivedCutsWithTheirFlagsAndUntrackedWrites() throws IOException {
    try (ArchiveCatalog catalog = new ArchiveCatalog(config)) {
      assertThat(catalog.readRestorableCuts().getRestorableEpochs())
          .isEqualTo(IntervalSet.ofRange(1, CUT_COUNT));
      assertThat(catalog.readHistory().watermark().untrackedCuts()).isEqualTo(UNTRACKED_CUTS);
      assertThat(List.of(1000L, 1001L, 3000L, 3001L))
          .map(epoch -> catalog.readRestorableCuts().getCaveats(epoch).flagged())
          .containsExactly(false, true, true, false);
      assertThat(catalog.planRestore(1001).breaks()).containsExactly(BREAK);
    }
  }

  @Test
  void searchForATimeReadsOnlyItsSegmentAndTheEndsOfTheOtherRuns() throws IOException {
    try (ArchiveCatalog catalog = new ArchiveCatalog(config)) {
      assertThat(
              catalog.selectCutsToScan(
                  IntervalSet.ofRange(3000, CUT_COUNT + 2).add(5).add(9),
                  Instant.ofEpochSecond(6030)))
          .isEqualTo(
              IntervalSet.ofRange(60_000, 60_601)
                  .add(5)
                  .unite(IntervalSet.ofRange(CUT_COUNT, CUT_COUNT + 2)));
    }
  }

  @Test
  void searchForATimeReadsSegmentsWithASteppedClockOrWithoutTimes() {
    Pack.TimeRange stepped = new Pack.TimeRange(0, Long.MAX_VALUE / 2);
    ArchiveIndex changed =
        index
            .addSegment(new Segment(101, 110, new Pack(1, -1, 0, 1, stepped)))
            .addSegment(new Segment(201, 210, new Pack(1, -2, 0, 1, null)));

    assertThat(
            new CutTimeIndex(changed)
                .selectCutsToScan(IntervalSet.ofRange(1, 1000), Instant.ofEpochSecond(6030)))
        .isEqualTo(
            IntervalSet.ofRange(100, 111).unite(IntervalSet.ofRange(200, 211)).add(1).add(1000));
  }

  @Test
  void storesTheLayersThatStartsShareOnce() throws IOException {
    ArchivedSequence sequence = index.sequences().getFirst();
    List<SequenceId> chain =
        LongStream.rangeClosed(1, 1000)
            .mapToObj(epoch -> sequence.id().getLayer(epoch, epoch, false))
            .toList();
    List<SequenceId> merged = new ArrayList<>(chain.subList(0, 500));
    merged.add(sequence.id().getLayer(501, 1001, true));
    List<ArchivedStart> starts =
        List.of(
            new ArchivedStart(900, chain.subList(0, 900), null),
            new ArchivedStart(1000, chain, null),
            new ArchivedStart(1001, merged, null));
    ArchiveIndex changed =
        index.createSuccessor(index.putSequence(sequence.withStarts(starts)), IntervalSet.EMPTY);
    ObjectStore store = ObjectStore.openStore(config);
    Keyring keyring = Keyring.readKeyring(store, ArchiveKey.readFile(config.keyFile()));

    assertThat(StartCodec.encodeStarts(changed).sequences().getFirst().starts())
        .extracting(start -> start.layers().size())
        .containsExactly(900, 100, 1);
    assertThat(new IndexStore(store, keyring).offerIndex(changed).sequences().getFirst().starts())
        .isEqualTo(starts);
  }

  @Test
  void laterLockExtendsOnlyThePacksThatTheNewCutsNeed() {
    long periodMs = 4000;
    ArchiveIndex first = index.withLocks(CutLocks.planLocks(index, index, periodMs, 500));
    Segment segment = new Segment(CUT_COUNT + 1, CUT_COUNT + 5, new Pack(0, 0, 0, 1, null));
    ArchiveIndex extended =
        first
            .addSegment(segment)
            .putSequence(index.sequences().getFirst().addDeltas(CUT_COUNT + 1, CUT_COUNT + 5));
    CutLocks locks = CutLocks.planLocks(first, extended, periodMs, 1001);
    CutLock newLock = new CutLock(IntervalSet.ofRange(CUT_COUNT + 1, CUT_COUNT + 5), 6000);

    assertThat(locks)
        .isEqualTo(
            new CutLocks(
                List.of(new CutLock(IntervalSet.ofRange(1, CUT_COUNT), 5000), newLock), 6000));
    Map<Pack, Long> endsByPack = CutLocks.listPackEnds(extended.withLocks(locks));
    // The last start is at the end of segment 99.
    assertThat(List.of(index.segments().get(99), index.segments().get(100), segment))
        .map(each -> endsByPack.get(each.pack()))
        .containsExactly(5000L, 6000L, 6000L);
    assertThat(CutLocks.planLocks(extended.withLocks(locks), extended, periodMs, 5000).locks())
        .containsExactly(newLock);
  }

  @Test
  void holdKeepsOnlyTheDeltasFromItsStart() {
    ArchiveIndex retained =
        index.retainCuts(IntervalSet.ofRange(CUT_COUNT + 1, Topology.MAX_EPOCH).add(6601));

    assertThat(retained.listRestorableCuts())
        .isEqualTo(IntervalSet.ofRange(6000, 6601).unite(IntervalSet.ofRange(60_000, CUT_COUNT)));
    assertThat(retained.segments())
        .extracting(Segment::firstEpoch)
        .startsWith(6001L, 6601L, 60_001L);
  }

  @Test
  void damagedSegmentAffectsTheCutsUpToTheNextStart() {
    assertThat(index.listCutsThatUse(Set.of(index.segments().get(1).pack())))
        .isEqualTo(IntervalSet.ofRange(601, 5999));
  }
}
