package io.crosscut.standby.compaction;

import static io.crosscut.standby.compaction.LayeredStore.SEQUENCE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.connector.source.BlobReference;
import io.crosscut.platform.Disk;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.message.Retention;
import io.crosscut.simulation.ModelState;
import io.crosscut.simulation.Simulation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What layers cost and contain. All values are incompressible. */
final class LayerTest {
  private static final int VALUE_BYTES = 500;

  private final RandomGenerator random = new SplittableRandom(1);
  private final Disk disk = new Simulation(1).getHost("layers").getDisk().openDirectly();
  private final LayeredStore store = new LayeredStore(disk, Path.of("/first"));

  LayerTest() throws IOException {}

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copiesAnObjectThatIsNeverOverwrittenOnce(boolean isShortOfSpace) throws IOException {
    store.space = new LayerSelector.Space(isShortOfSpace, Long.MAX_VALUE);
    long epoch = 0;
    for (int round = 0; round < 20; round++) {
      putRows(400 * round, 400);
      putBlob("export-" + round, new UUID(round, 1), 300_000);
      epoch = store.saveCut();
      store.compactTo(epoch, List.of());
    }

    assertThat(store.readBase(epoch)).isEqualTo(store.getExpectedState());
    assertThat((double) store.compactionBytes / store.deltaBytes).isBetween(0.99, 1.05);
  }

  /** Between two holds, the floor moves three times, and a few rows change very often. */
  @ParameterizedTest
  @ValueSource(ints = {0, 50})
  void twelveHoldsShareTheRowsThatHaveNotChanged(int hotRowCount) throws IOException {
    int rowCount = 10_000;
    putRows(0, rowCount);
    Map<Long, List<ModelState.Element>> statesByHold = new HashMap<>();
    long firstHoldBytes = 0;
    while (statesByHold.size() < 12) {
      long epoch = store.saveCut();
      statesByHold.put(epoch, store.getExpectedState());
      store.compactTo(epoch, List.copyOf(statesByHold.keySet()));
      firstHoldBytes =
          firstHoldBytes == 0 ? store.getDurableState().getBaseBytes() : firstHoldBytes;
      for (int move = 0; move < 2; move++) {
        for (int count = 0; count < (rowCount / 100 - hotRowCount) / 2; count++) {
          putRows(random.nextInt(rowCount), 1);
        }
        for (int count = 0; count < 20; count++) {
          putRows(0, hotRowCount);
        }
        store.compactTo(store.saveCut(), List.copyOf(statesByHold.keySet()));
      }
    }

    assertThat((double) store.getDurableState().getBaseBytes() / firstHoldBytes).isLessThan(1.25);
    for (Map.Entry<Long, List<ModelState.Element>> hold : statesByHold.entrySet()) {
      assertThat(store.readBase(hold.getKey())).isEqualTo(hold.getValue());
    }
  }

  /** The rolling holds keep every layer of the floor's base in use. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void mergesOnceHalfOfABaseIsGarbage(boolean hasRollingHold) throws IOException {
    putRows(0, 1000);
    long epoch = store.saveCut();
    store.compactTo(epoch, List.of());
    long liveBytes = store.getDurableState().getBaseBytes();
    for (int round = 0; round < 60; round++) {
      putRows(100 * (round % 10), 100);
      List<Long> holds = hasRollingHold ? List.of(epoch) : List.of();
      epoch = store.saveCut();
      store.compactTo(epoch, holds);
      assertThat(store.getDurableState().getChainBytes(SEQUENCE, epoch)).isLessThan(3 * liveBytes);
    }

    assertThat(store.readBase(epoch)).isEqualTo(store.getExpectedState());
    // A full layer at each floor would write ten times the deltas, and as much in sorted runs.
    assertThat(store.compactionBytes).isLessThan(5 * store.deltaBytes);
  }

  @Test
  void freesOneLargeObjectThatIsDeletedAmongManySmallWrites() throws IOException {
    putBlob("export", new UUID(1, 1), 5_000_000);
    putRows(0, 1000);
    store.compactTo(store.saveCut(), List.of());
    putRows(1000, 1000);
    store.addRecord(0, mutations -> mutations.delete(UTF_8.encode("export")));
    store.compactTo(store.saveCut(), List.of());

    assertThat(store.getDurableState().getBaseBytes()).isLessThan(1_200_000);
  }

  @Test
  void freesTrimmedMessages() throws IOException {
    for (long offset = 0; offset < 20_000; offset++) {
      long next = offset;
      store.addRecord(1, mutations -> mutations.append(next, UTF_8.encode(""), createValue()));
      if (offset % 500 == 499) {
        store.addRecord(1, mutations -> mutations.trim(Math.max(0, next - 2000)));
        store.compactTo(store.saveCut(), List.of());
      }
    }

    assertThat(store.getDurableState().getBaseBytes()).isLessThan(3 * 2000 * VALUE_BYTES);
  }

  @Test
  void copiesTheDeltasWhileAMergeDoesNotFit() throws IOException {
    putRows(0, 1000);
    store.compactTo(store.saveCut(), List.of());
    store.space = new LayerSelector.Space(true, 600 * VALUE_BYTES);
    putRows(0, 500);
    store.compactTo(store.saveCut(), List.of());
    assertThat(store.getDurableState().listChain(SEQUENCE, 2)).hasSize(2);

    store.space = new LayerSelector.Space(true, 1500 * VALUE_BYTES);
    store.compactTo(store.saveCut(), List.of());
    assertThat(store.getDurableState().bases()).containsOnlyKeys(SEQUENCE.getBaseAt(3));
  }

  @Test
  void boundsTheNumberOfSmallLayers() throws IOException {
    putRows(0, 4000);
    for (int round = 0; round < 150; round++) {
      putRows(4000 + 40 * round, 40);
      store.compactTo(store.saveCut(), List.of());
      assertThat(store.getDurableState().bases()).hasSizeLessThan(60);
    }
    assertThat(store.readBase(150)).isEqualTo(store.getExpectedState());
  }

  @Test
  void copiesABlobThatTwoPartsShare() throws IOException {
    putBlob("large", new UUID(1, 1), (16 << 20) - 1000);
    putBlob("first", new UUID(2, 2), 2000);
    store.saveCut();
    putBlob("second", new UUID(2, 2), 2000);
    store.compactTo(store.saveCut(), List.of());

    assertThat(store.readBase(2)).isEqualTo(store.getExpectedState());
  }

  /** The smallest run size needs two merge passes. */
  @ParameterizedTest
  @ValueSource(ints = {400, 8000, MutationSorter.DEFAULT_RUN_BYTES})
  void buildsTheSameMergedLayerDirectlyAndFromOtherLayers(int runBytes) throws IOException {
    LayeredStore other = new LayeredStore(disk, Path.of("/second"));
    for (LayeredStore node : List.of(store, other)) {
      node.runBytes = runBytes;
      writeRandomDeltas(node, runBytes, 30);
      node.buildLayer(SEQUENCE.getLayer(1, 10, false), List.of());
    }
    other.buildLayer(SEQUENCE.getLayer(11, 15, true), List.of());
    other.buildLayer(SEQUENCE.getLayer(16, 20, false), List.of());
    other.buildLayer(SEQUENCE.getLayer(21, 25, true), List.of());

    SequenceId merged = SEQUENCE.getLayer(11, 30, true);
    assertThat(other.buildLayer(merged, List.of()))
        .usingRecursiveComparison()
        .isEqualTo(store.buildLayer(merged, List.of()));
    assertThat(other.readBase(30)).isEqualTo(other.getExpectedState());
  }

  @Test
  void replacesItsLayersByAPeersMoreMergedOneIfThatFits() throws IOException {
    List<SequenceId> own = buildThreeLayers();
    SequenceId merged = SEQUENCE.getLayer(2, 3, true);

    assertThat(createRules(List.of(own.getFirst(), merged), 999).findLastNeededEpoch(merged))
        .isZero();
    ExpiryRules rules = createRules(List.of(own.getFirst(), merged), 1000);
    assertThat(rules.findLastNeededEpoch(merged)).isPositive();
    assertThat(rules.listObsoleteBases()).as("until the peer's layer is complete").isEmpty();

    LayeredStore peer = new LayeredStore(disk, Path.of("/second"));
    writeRandomDeltas(peer, 1, 3);
    peer.buildLayer(own.getFirst(), List.of());
    store.bases.writeFrames(peer.buildLayer(merged, List.of()));
    assertThat(createRules(own, 1000).listObsoleteBases())
        .containsExactlyInAnyOrderElementsOf(own.subList(1, 3));
  }

  @Test
  void keepsTheLayersAroundALostOneAndFetchesIt() throws IOException {
    List<SequenceId> own = buildThreeLayers();
    store.bases.deleteBase(own.get(1));

    assertThat(store.getDurableState().getMissingCuts()).hasToString("3");
    for (List<SequenceId> peerLayers : List.of(own, List.<SequenceId>of())) {
      assertThat(createRules(peerLayers, 0).listObsoleteBases()).isEmpty();
      assertThat(createRules(peerLayers, 0).findLastNeededEpoch(own.get(1))).isPositive();
    }
  }

  @Test
  void buildsTheLayerOfAFloorThatItHasMissed() throws IOException {
    writeRandomDeltas(store, 1, 30);
    store.commitRetention(new Retention(1, 30, List.of(), List.of()));

    assertThat(
            createRules(List.of(SEQUENCE.getLayer(1, 10, false)), 0)
                .findNextBoundary(SEQUENCE.getBaseAt(30)))
        .isEqualTo(10);
  }

  private List<SequenceId> buildThreeLayers() throws IOException {
    writeRandomDeltas(store, 1, 3);
    List<SequenceId> layers =
        LongStream.rangeClosed(1, 3)
            .mapToObj(epoch -> SEQUENCE.getLayer(epoch, epoch, false))
            .toList();
    for (SequenceId layer : layers) {
      store.buildLayer(layer, List.of());
    }
    store.compactTo(3, List.of());
    return layers;
  }

  /** The node is short of space, and each of {@code peerLayers} has 1000 bytes. */
  private ExpiryRules createRules(List<SequenceId> peerLayers, long spareBytes) {
    Map<SequenceId, Long> sizes = peerLayers.stream().collect(toMap(layer -> layer, _ -> 1000L));
    return new ExpiryRules(
        store.getDurableState(),
        new PeerView(Map.of(), Map.of(SEQUENCE, sizes), spareBytes, true),
        Set.of());
  }

  private static void writeRandomDeltas(LayeredStore node, long seed, int epochCount)
      throws IOException {
    RandomGenerator seeded = new SplittableRandom(seed);
    RandomMutations mutations = new RandomMutations(seeded);
    for (int epoch = 1; epoch <= epochCount; epoch++) {
      for (int count = seeded.nextInt(40); count > 0; count--) {
        int streamIndex = seeded.nextInt(LayeredStore.STREAM_COUNT);
        node.addRecord(streamIndex, writer -> mutations.writeMutation(streamIndex, writer));
      }
      node.saveCut();
    }
  }

  private void putRows(int firstRow, int rowCount) throws IOException {
    for (int row = firstRow; row < firstRow + rowCount; row++) {
      ByteBuffer key = UTF_8.encode("row-" + row);
      store.addRecord(
          row % LayeredStore.STREAM_COUNT, mutations -> mutations.put(key, createValue()));
    }
  }

  private void putBlob(String key, UUID id, long size) throws IOException {
    BlobReference blob = new BlobReference(id, size, new byte[BlobReference.SHA256_BYTES]);
    store.addRecord(0, mutations -> mutations.putBlob(UTF_8.encode(key), blob));
  }

  private ByteBuffer createValue() {
    byte[] value = new byte[VALUE_BYTES];
    random.nextBytes(value);
    return ByteBuffer.wrap(value);
  }
}
