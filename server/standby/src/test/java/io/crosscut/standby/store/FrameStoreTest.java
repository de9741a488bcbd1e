package io.crosscut.standby.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.connector.source.LogPosition;
import io.crosscut.platform.Disk;
import io.crosscut.platform.codec.ByteWriter;
import io.crosscut.platform.storage.LogReader;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.protocol.frame.BlobExtent;
import io.crosscut.protocol.frame.DeltaManifest;
import io.crosscut.protocol.frame.FrameSetId;
import io.crosscut.protocol.frame.Frames;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.frame.StreamChains;
import io.crosscut.protocol.marker.MarkerEntry;
import io.crosscut.protocol.message.ReplicationProtocol.RepairRequest;
import io.crosscut.protocol.message.Retention;
import io.crosscut.protocol.message.ShippingProtocol.Frame;
import io.crosscut.protocol.message.Watermark;
import io.crosscut.protocol.topology.Topology;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FrameStoreTest {
  private static final SequenceId SEQUENCE = new SequenceId("db-0", 1, 1, 0);
  private static final BlobExtent BLOB = new BlobExtent(new UUID(1, 2), Frames.TARGET_BYTES + 1);
  private static final long SEGMENT_BYTES = 4096;

  private final Disk disk = new SystemDisk();
  @TempDir Path directory;

  @Test
  void storesEpochOnlyWithEveryFrameOfEveryEarlierDelta() throws IOException {
    List<Frame> frames = new ArrayList<>(createDelta(1, 5, List.of(BLOB)));
    frames.addAll(createDelta(2, 5, List.of()));
    for (int missingIndex = 0; missingIndex < 5; missingIndex++) {
      FrameStore store = openStore("without-" + missingIndex);
      List<Frame> others = new ArrayList<>(frames);
      Frame missing = others.remove(missingIndex);
      assertThat(storeFrames(store, others.reversed())).isZero();
      assertThat(storeFrames(store, List.of(missing))).isEqualTo(2);
    }
  }

  @Test
  void dropsAManifestOfALaterReleaseAndStillRecovers() throws IOException {
    FrameStore store = openStore("a");
    List<Frame> frames = createDelta(1, 5, List.of());
    Frame manifest =
        frames.stream()
            .filter(frame -> frame.set().kind() == FrameSetId.Kind.MANIFEST)
            .findAny()
            .orElseThrow();
    ByteWriter content = new ByteWriter().writeBytes(ByteBuffer.wrap(Frames.decode(manifest)));
    // The field 15, with the value 1.
    content.writeByte(0x78).writeByte(1);
    Frame later = Frames.encode(SEQUENCE, manifest.set(), 0, content.getArray(), content.getSize());

    assertThat(storeFrames(store, List.of(later))).isZero();
    assertThat(storeFrames(openStore("a"), frames)).isEqualTo(1);
  }

  @Test
  void doesNotMixSessions() throws IOException {
    FrameStore store = openStore("a");
    assertThat(storeFrames(store, createDelta(1, 5, List.of()).subList(0, 2))).isZero();
    List<Frame> secondSession = createDelta(1, 6, List.of());
    assertThat(storeFrames(store, secondSession.subList(1, 3))).isZero();
    assertThat(storeFrames(store, secondSession)).isEqualTo(1);
    assertThat(getContent(store).inventory().partialSets()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void doesNotStoreDeltaOfAnotherHistory(boolean reversed) throws IOException {
    FrameStore store = openStore("a");
    DeltaManifest foreign =
        new DeltaManifest(
            createMarker(2),
            5,
            0,
            0,
            List.of(),
            12345,
            new long[] {2},
            DeltaManifest.Context.NONE,
            null);
    List<List<Frame>> deltas =
        List.of(createDelta(1, 5, List.of()), List.of(foreign.toFrame(SEQUENCE)));
    for (List<Frame> frames : reversed ? deltas.reversed() : deltas) {
      storeFrames(store, frames);
    }
    assertThat(getContent(store).findChainEnd(0)).isEqualTo(1);
    assertThat(getContent(store).brokenEpochs()).isEqualTo(IntervalSet.ofRange(2, 2));
  }

  @ParameterizedTest
  @ValueSource(strings = {"old", "current", "damaged"})
  void recoversIncompleteDeltaAndState(String checkpoint) throws IOException {
    FrameStore store = openStore("a");
    List<Frame> second = createDelta(2, 5, List.of(BLOB));
    storeFrames(store, createDelta(1, 5, List.of()));
    NodeState state =
        new NodeState(
            1, new Watermark(1, IntervalSet.ofRange(1, 1), null), false, Map.of("peer", 1L));
    store.appendMetadata(state, Topology.NONE, Retention.NONE);
    storeFrames(store, second.subList(1, second.size()));
    if (!checkpoint.equals("old")) {
      store.writeCheckpoint();
    }
    if (checkpoint.equals("damaged")) {
      flipBit(directory.resolve("a/checkpoint"), 40);
    }

    FrameStore reopened = openStore("a");
    assertThat(reopened.createSnapshot().state()).isEqualTo(state);
    assertThat(getContent(reopened).findChainEnd(0)).isEqualTo(1);
    assertThat(storeFrames(reopened, second.subList(0, 1))).isEqualTo(2);
  }

  @Test
  void repairsTwoStoresThatEachHavePartOfADelta() throws IOException {
    FrameStore first = openStore("a");
    FrameStore second = openStore("b");
    List<Frame> frames = createDelta(2, 5, List.of(BLOB));
    storeFrames(first, createDelta(1, 5, List.of()));
    storeFrames(first, frames.subList(0, 3));
    storeFrames(second, frames.subList(3, 5));

    assertThat(repairFrom("b", second, first)).hasSize(2);
    assertThat(repairFrom("a", first, second)).hasSize(3 + 3);
    assertThat(getContent(second).findChainEnd(0)).isEqualTo(2);
  }

  @Test
  void repairsTwoStoresWithDifferentDamagedFramesOfOneDelta() throws IOException {
    FrameStore first = openStore("a");
    FrameStore second = openStore("b");
    List<Frame> frames = createDelta(1, 5, List.of());
    storeFrames(first, frames);
    storeFrames(second, List.of(frames.get(1), frames.get(0), frames.get(2)));
    for (String name : List.of("a", "b")) {
      flipBit(listSegments(name).getFirst(), 40);
    }

    assertThat(scrubStore("a", first)).hasSize(1);
    assertThat(scrubStore("b", second)).hasSize(1);
    assertThat(getContent(first).findChainEnd(0)).isZero();
    assertThat(repairFrom("b", second, first)).hasSize(1);
    assertThat(repairFrom("a", first, second)).hasSize(1);
    assertThat(getContent(second).findChainEnd(0)).isEqualTo(1);
    assertThat(scrubStore("b", second)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "delete, 2, false",
    "delete, 2, true",
    "truncate, 2, false",
    "truncate, -1, true",
    "delete, -1, true"
  })
  void startsWithDamagedSegmentAndRepairsIt(String damage, int segmentIndex, boolean checkpoint)
      throws IOException {
    FrameStore peer = createStoreWithDeltas("peer", 40);
    try (FrameStore store = createStoreWithDeltas("a", 40)) {
      if (checkpoint) {
        store.writeCheckpoint();
      }
    }
    List<Path> segments = listSegments("a");
    Path segment = segments.get(Math.floorMod(segmentIndex, segments.size()));
    if (damage.equals("delete")) {
      Files.delete(segment);
    } else {
      Files.write(segment, Arrays.copyOf(Files.readAllBytes(segment), 30));
    }

    FrameStore reopened = openStore("a");
    scrubStore("a", reopened);
    assertThat(getContent(reopened).findChainEnd(0)).isLessThan(40);
    repairFrom("peer", peer, reopened);
    assertThat(scrubStore("a", reopened)).isEmpty();
    assertThat(getContent(openStore("a")).findChainEnd(0)).isEqualTo(40);
  }

  @ParameterizedTest
  @CsvSource({"true, 0", "false, 0", "true, 40", "false, 40"})
  void forgetsCheckpointedDataThatTheLogHasLost(boolean truncates, int erasedDeltaCount)
      throws IOException {
    List<Frame> last = createDelta(erasedDeltaCount + 2, 5, List.of(BLOB));
    int intactBytes;
    try (FrameStore store = createStoreWithDeltas("a", 1)) {
      store.setSegmentBytes(1 << 20);
      intactBytes = (int) Files.size(listSegments("a").getLast());
      for (long epoch = 2; epoch < erasedDeltaCount + 2; epoch++) {
        storeFrames(store, createDelta(epoch, 5, List.of()));
      }
      storeFrames(store, last.subList(0, 2));
      store.writeCheckpoint();
    }
    Path segment = listSegments("a").getLast();
    byte[] content = Files.readAllBytes(segment);
    Arrays.fill(content, intactBytes, content.length, (byte) 0);
    Files.write(segment, Arrays.copyOf(content, truncates ? intactBytes : content.length));

    FrameStore reopened = openStore("a");
    storeFrames(reopened, last.subList(2, last.size()));

    assertThat(getContent(reopened).getStoredEpochs()).isEqualTo(IntervalSet.ofRange(1, 1));
    assertThat(storeFrames(reopened, last)).isEqualTo(erasedDeltaCount == 0 ? 2 : 1);
    assertThat(scrubStore("a", reopened)).isEmpty();
  }

  @Test
  void flippedBitInTheLastSegmentLosesOneFrameAndMakesTheDiskOld() throws IOException {
    try (FrameStore store = createStoreWithDeltas("a", 3)) {
      store.appendMetadata(
          new NodeState(1, Watermark.NONE, false, Map.of("peer", 3L)),
          Topology.NONE,
          Retention.NONE);
      store.commit();
    }
    flipBit(listSegments("a").getLast(), 40);

    FrameStore reopened = openStore("a");

    assertThat(reopened.createSnapshot().state())
        .isEqualTo(new NodeState(1, Watermark.NONE, true, Map.of("peer", 3L)));
    assertThat(getContent(reopened).findChainEnd(0)).isLessThan(3);
    assertThat(repairFrom("b", createStoreWithDeltas("b", 3), reopened)).hasSize(1);
    assertThat(getContent(reopened).findChainEnd(0)).isEqualTo(3);
  }

  @Test
  void suppliesAFrameOfADeltaWhoseEndIsTruncated() throws IOException {
    FrameStore flipped = createStoreWithDeltas("a", 1);
    FrameStore truncated = createStoreWithDeltas("b", 1);
    flipBit(listSegments("a").getFirst(), 40);
    Path segment = listSegments("b").getFirst();
    Files.write(segment, Arrays.copyOf(Files.readAllBytes(segment), 250));
    assertThat(scrubStore("a", flipped)).hasSize(1);
    assertThat(scrubStore("b", truncated)).hasSize(1);

    assertThat(repairFrom("b", truncated, flipped)).hasSize(1);
    assertThat(getContent(flipped).findChainEnd(0)).isEqualTo(1);
  }

  @Test
  void deletesOnlyExpiredDeltasAndAbandonedUploads() throws IOException {
    FrameStore store = openStore("a");
    storeFrames(
        store,
        List.of(Frames.encode(SEQUENCE, FrameSetId.forBlob(new UUID(9, 9)), 0, new byte[10], 10)));
    long expiredPrefixBytes = 0;
    for (long epoch = 1; epoch <= 40; epoch++) {
      storeFrames(store, createDelta(epoch, 5, epoch == 35 ? List.of(BLOB) : List.of()));
      if (epoch == 20) {
        expiredPrefixBytes = store.createSnapshot().byteCount();
        storeFrames(store, createDelta(35, 5, List.of(BLOB)).subList(0, 2));
      }
    }
    long neededBytes = store.createSnapshot().byteCount() - expiredPrefixBytes;
    assertThat(expiredPrefixBytes).isGreaterThan(SEGMENT_BYTES);

    store.expireDeltas(Map.of(SEQUENCE, 30L)).performWrite();
    store.trimIndex();

    FrameStore reopened = openStore("a");
    assertThat(reopened.createSnapshot().byteCount())
        .isBetween(neededBytes, neededBytes + SEGMENT_BYTES);
    assertThat(getContent(reopened).getStoredEpochs()).isEqualTo(IntervalSet.ofRange(31, 40));
    assertThat(getContent(reopened).inventory().partialSets()).isEmpty();
    assertThat(scrubStore("a", reopened)).isEmpty();
  }

  @Test
  void readsDependenciesOfRecentDeltasWithoutTheLog() throws IOException {
    FrameStore store = createStoreWithDeltas("a", 3);
    try (StoreReader reader = new StoreReader(disk, new StoreLayout(directory.resolve("a")))) {
      var storedDependencies = reader.readDependencies(SEQUENCE, 2);
      reader.close();
      for (Path segment : listSegments("a")) {
        Files.delete(segment);
      }

      reader.useRecentEntries(store.getRecentEntries());

      assertThat(reader.readDependencies(SEQUENCE, 2)).isEqualTo(storedDependencies);
      assertThat(reader.checkDelta(SEQUENCE, 2).damage()).as("damage of the records").isNotNull();
    }
  }

  private FrameStore openStore(String name) throws IOException {
    return new FrameStore(disk, directory.resolve(name), SEGMENT_BYTES);
  }

  private FrameStore createStoreWithDeltas(String name, int count) throws IOException {
    FrameStore store = openStore(name);
    for (long epoch = 1; epoch <= count; epoch++) {
      storeFrames(store, createDelta(epoch, 5, List.of()));
    }
    return store;
  }

  private List<Path> listSegments(String name) throws IOException {
    Path log = directory.resolve(name).resolve("log");
    return disk.listNames(log).stream().map(log::resolve).filter(LogReader::isSegment).toList();
  }

  private static void flipBit(Path file, int offset) throws IOException {
    byte[] content = Files.readAllBytes(file);
    content[offset] ^= 1;
    Files.write(file, content);
  }

  private List<DeltaCheck> scrubStore(String name, FrameStore store) throws IOException {
    List<DeltaCheck> checks = new ArrayList<>();
    try (StoreReader reader = new StoreReader(disk, new StoreLayout(directory.resolve(name)))) {
      for (IntervalSet.Range range : getContent(store).getStoredEpochs().listRanges()) {
        for (long epoch = range.first(); epoch <= range.last(); epoch++) {
          checks.add(reader.checkDelta(SEQUENCE, epoch));
        }
      }
    }
    return store.reopenDeltas(checks.stream().filter(check -> check.damage() != null).toList());
  }

  private List<Frame> repairFrom(String providerName, FrameStore provider, FrameStore requester)
      throws IOException {
    List<Frame> frames = new ArrayList<>();
    try (StoreReader reader =
        new StoreReader(disk, new StoreLayout(directory.resolve(providerName)))) {
      for (int stripe = 0; stripe < RepairRequest.STRIPE_COUNT; stripe++) {
        RepairPlan plan =
            provider.planRepair(
                new RepairRequest(SEQUENCE, getContent(requester).inventory(), 100, stripe));
        for (long epoch : plan.listEpochs().toArray()) {
          reader.readRepairFrames(plan, epoch, frames::add);
        }
      }
    }
    storeFrames(requester, frames);
    return frames;
  }

  /** Returns the epoch up to which the store then has all deltas. */
  private static long storeFrames(FrameStore store, List<Frame> frames) throws IOException {
    for (Frame frame : frames) {
      store.appendFrame(frame);
    }
    store.commit();
    return getContent(store).findChainEnd(0);
  }

  private static SequenceSnapshot getContent(FrameStore store) {
    return store.createSnapshot().getSequence(SEQUENCE);
  }

  /** Returns the chunks of {@code blobs}, two record frames, and the manifest. */
  private static List<Frame> createDelta(long epoch, long session, List<BlobExtent> blobs) {
    DeltaManifest manifest =
        new DeltaManifest(
            createMarker(epoch),
            session,
            2,
            2,
            blobs,
            StreamChains.combineChains(new long[] {epoch - 1}),
            new long[] {epoch},
            DeltaManifest.Context.NONE,
            null);
    List<Frame> frames = new ArrayList<>();
    manifest
        .listFrameCounts()
        .forEach(
            (set, count) ->
                IntStream.range(0, count)
                    .forEach(
                        index ->
                            frames.add(
                                set.equals(manifest.getManifestSet())
                                    ? manifest.toFrame(SEQUENCE)
                                    : Frames.encode(SEQUENCE, set, index, new byte[10], 10))));
    return frames;
  }

  private static MarkerEntry createMarker(long epoch) {
    return new MarkerEntry(1, new LogPosition(epoch, epoch).toMarker(epoch, 1), null, 0);
  }
}
