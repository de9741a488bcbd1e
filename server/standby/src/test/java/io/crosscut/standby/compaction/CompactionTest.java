package io.crosscut.standby.compaction;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.connector.source.LogPosition;
import io.crosscut.connector.source.MutationWriter;
import io.crosscut.connector.source.SourceTopology;
import io.crosscut.platform.Disk;
import io.crosscut.platform.codec.ByteWriter;
import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.frame.BaseEncoder;
import io.crosscut.protocol.frame.BlobExtent;
import io.crosscut.protocol.frame.DeltaEncoder;
import io.crosscut.protocol.frame.DeltaManifest;
import io.crosscut.protocol.frame.FrameSetId;
import io.crosscut.protocol.frame.Frames;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.frame.RecordBatch;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.frame.Transfer;
import io.crosscut.protocol.frame.Transfer.BlobTransfer;
import io.crosscut.protocol.frame.Transfer.FrameTransfer;
import io.crosscut.protocol.marker.MarkerEntry;
import io.crosscut.protocol.message.Retention;
import io.crosscut.protocol.message.ShippingProtocol.Frame;
import io.crosscut.protocol.message.Watermark;
import io.crosscut.protocol.topology.Topology;
import io.crosscut.protocol.topology.TopologyChange.DefineSources;
import io.crosscut.protocol.topology.TopologyChange.SourceDefinition;
import io.crosscut.simulation.ModelState;
import io.crosscut.standby.store.BaseStores;
import io.crosscut.standby.store.DurableState;
import io.crosscut.standby.store.FrameStore;
import io.crosscut.standby.store.NodeState;
import io.crosscut.standby.store.StoreLayout;
import io.crosscut.standby.store.StoreReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CompactionTest {
  private static final int STREAM_COUNT = 3;
  private static final int EPOCH_COUNT = 30;
  private static final Topology TOPOLOGY =
      Topology.NONE.applyChange(
          new DefineSources(
              List.of(
                  new SourceDefinition(
                      new SourceTopology("db-0", "database", List.of("db/0", "db/1", "db/2")),
                      "agent",
                      ClusterConfig.CATALOG_GROUP))),
          1,
          1);
  private static final SequenceId SEQUENCE = TOPOLOGY.sources().getFirst().getCurrentSequence();

  private final Disk disk = new SystemDisk();
  private final Map<Long, List<ModelState.Element>> expectedStates = new HashMap<>();
  private StoreLayout layout;
  private FrameStore deltas;
  private BaseStores bases;

  @BeforeEach
  void openStores(@TempDir Path directory) throws IOException {
    layout = new StoreLayout(directory);
    deltas = new FrameStore(disk, directory, 16 << 10);
    bases = new BaseStores(disk, layout);
  }

  /** The smallest run size needs two merge passes. */
  @ParameterizedTest
  @ValueSource(ints = {400, 8000, MutationSorter.DEFAULT_RUN_BYTES})
  void buildsTheSameBaseDirectlyAndThroughEarlierBases(int runBytes) throws IOException {
    writeRandomDeltas(runBytes);
    List<Frame> direct = buildBase(EPOCH_COUNT, runBytes);

    for (long epoch : List.of(1L, 12L, 13L)) {
      List<Frame> frames = buildBase(epoch, runBytes);
      assertThat(readRecords(frames)).isEqualTo(expectedStates.get(epoch));
      bases.writeFrames(frames);
      assertThat(getDurableState().listBaseEpochs(SEQUENCE)).contains(epoch);
    }

    assertThat(readRecords(direct)).isEqualTo(expectedStates.get((long) EPOCH_COUNT));
    assertThat(direct).anyMatch(frame -> frame.set().kind() == FrameSetId.Kind.BLOB);
    assertThat(buildBase(EPOCH_COUNT, runBytes)).usingRecursiveComparison().isEqualTo(direct);
  }

  @Test
  void keepsHeldCutsAndEverythingFromTheFloor() throws IOException {
    writeRandomDeltas(1);

    compactTo(new Retention(1, 20, List.of(5L, 25L), List.of(9L)));
    assertThat(getDurableState().getStoredCuts()).hasToString("5, 9, 20 to 30");

    compactTo(new Retention(2, 28, List.of(5L, 25L), List.of()));
    assertThat(getDurableState().getStoredCuts()).hasToString("5, 25, 28 to 30");
    assertThat(new BaseStores(disk, layout).createSnapshots()).hasSize(3);
  }

  @Test
  void writesNoRunForMutationsThatNewerDeltasHaveMadeObsolete() throws IOException {
    DeltaEncoder encoder = new DeltaEncoder(SEQUENCE, 1, null);
    for (long epoch = 1; epoch <= EPOCH_COUNT; epoch++) {
      ByteWriter record = new ByteWriter();
      MutationWriter mutations = new MutationWriter(record);
      mutations.put(UTF_8.encode("key"), ByteBuffer.allocate(1000));
      mutations.append(epoch - 1, UTF_8.encode("key"), ByteBuffer.allocate(1000));
      mutations.trim(epoch - 1);
      encoder.acceptRecord(0, record.getArray(), 0, record.getSize());
      finishDelta(encoder);
    }
    storeDeltas(encoder);
    AtomicLong sizeChangeCount = new AtomicLong();

    List<Frame> frames =
        buildBase(
            EPOCH_COUNT, 3000, byteCount -> sizeChangeCount.addAndGet(byteCount == 0 ? 0 : 1));

    assertThat(readRecords(frames)).hasSize(3);
    assertThat(sizeChangeCount).hasValue(0);
  }

  @Test
  void refusesAnUnsortedBase() throws IOException {
    writeRandomDeltas(1);
    BaseEncoder encoder = new BaseEncoder(SEQUENCE.getBaseAt(1), STREAM_COUNT);
    for (String key : List.of("b", "a")) {
      ByteWriter record = new ByteWriter();
      new MutationWriter(record).put(UTF_8.encode(key), ByteBuffer.allocate(1));
      encoder.acceptRecord(0, record.getArray(), 0, record.getSize());
    }
    try (StoreReader reader = new StoreReader(disk, layout)) {
      encoder.finishBase(new DeltaManifest.BaseEnd(reader.readDelta(SEQUENCE, 1)));
    }
    bases.writeFrames(
        encoder.takeTransfers().stream()
            .map(transfer -> ((FrameTransfer) transfer).frame())
            .toList());

    assertThatThrownBy(() -> buildBase(EPOCH_COUNT, MutationSorter.DEFAULT_RUN_BYTES))
        .isInstanceOf(CorruptDataException.class)
        .hasMessageContaining("not in increasing order");
  }

  private void compactTo(Retention retention) throws IOException {
    deltas.appendMetadata(
        new NodeState(
            1, new Watermark(1, IntervalSet.ofRange(1, EPOCH_COUNT), null), false, Map.of()),
        TOPOLOGY,
        retention);
    deltas.commit();
    while (true) {
      ExpiryRules rules = new ExpiryRules(getDurableState());
      deltas.expireDeltas(rules.listExpiredDeltas()).performWrite();
      deltas.trimIndex();
      for (SequenceId base : rules.listObsoleteBases()) {
        bases.deleteBase(base);
      }
      assertThat(getDurableState().getMissingCuts()).isEqualTo(IntervalSet.EMPTY);
      if (rules.listBuildableBases().isEmpty()) {
        return;
      }
      long epoch = rules.listBuildableBases().getFirst().baseEpoch();
      List<Frame> frames = buildBase(epoch, MutationSorter.DEFAULT_RUN_BYTES);
      assertThat(readRecords(frames)).isEqualTo(expectedStates.get(epoch));
      bases.writeFrames(frames);
    }
  }

  private DurableState getDurableState() {
    return new DurableState(
        deltas.createSnapshot(), bases.createSnapshots(), ClusterConfig.CATALOG_GROUP);
  }

  private List<Frame> buildBase(long epoch, int runBytes) throws IOException {
    AtomicLong scratchBytes = new AtomicLong();
    List<Frame> frames = buildBase(epoch, runBytes, scratchBytes::addAndGet);
    assertThat(scratchBytes).hasValue(0);
    return frames;
  }

  private List<Frame> buildBase(long epoch, int runBytes, LongConsumer sizeListener)
      throws IOException {
    List<Frame> frames = new ArrayList<>();
    try (BaseBuilder builder =
        new BaseBuilder(
            SEQUENCE.getBaseAt(epoch),
            List.of(),
            getDurableState(),
            new StoreReader(disk, layout),
            new MutationSorter(disk, layout.getScratchDirectory(), runBytes, sizeListener))) {
      while (!builder.isFinished()) {
        frames.addAll(builder.runStep());
      }
    }
    assertThat(layout.getScratchDirectory()).doesNotExist();
    return frames;
  }

  private static List<ModelState.Element> readRecords(List<Frame> frames) throws IOException {
    List<ModelState.Element> records = new ArrayList<>();
    for (Frame frame : frames) {
      if (frame.set().kind() == FrameSetId.Kind.RECORDS) {
        RecordBatch.readRecords(
            Frames.decode(frame),
            (streamIndex, bytes, offset, length) ->
                records.add(ModelState.Element.copyRecord(streamIndex, bytes, offset, length)));
      }
    }
    return records;
  }

  private void writeRandomDeltas(long seed) throws IOException {
    RandomGenerator random = new SplittableRandom(seed);
    ModelState state = new ModelState();
    RandomMutations mutations = new RandomMutations(random);
    DeltaEncoder encoder = new DeltaEncoder(SEQUENCE, 1, null);

    for (long epoch = 1; epoch <= EPOCH_COUNT; epoch++) {
      for (int count = random.nextInt(100); count > 0; count--) {
        int streamIndex = random.nextInt(STREAM_COUNT);
        ByteWriter record = new ByteWriter();
        IntStream.range(0, random.nextInt(1, 4))
            .forEach(_ -> mutations.writeMutation(streamIndex, new MutationWriter(record)));
        state.acceptRecord(streamIndex, record.getArray(), 0, record.getSize());
        encoder.acceptRecord(streamIndex, record.getArray(), 0, record.getSize());
      }
      finishDelta(encoder);
      expectedStates.put(epoch, state.listElements());
    }
    storeDeltas(encoder);
  }

  private static void finishDelta(DeltaEncoder encoder) {
    encoder.finishDelta(
        new MarkerEntry(1, LogPosition.START.toMarker(encoder.getEpoch(), STREAM_COUNT), null, 0),
        DeltaManifest.Context.NONE,
        null);
  }

  private void storeDeltas(DeltaEncoder encoder) throws IOException {
    deltas.appendMetadata(deltas.createSnapshot().state(), TOPOLOGY, Retention.NONE);
    for (Transfer transfer : encoder.takeTransfers()) {
      switch (transfer) {
        case FrameTransfer ready -> deltas.appendFrame(ready.frame());
        case BlobTransfer chunks -> {
          BlobExtent blob = chunks.getExtent();
          for (int index = 0; index < blob.getChunkCount(); index++) {
            deltas.appendFrame(
                Frames.encode(
                    SEQUENCE,
                    blob.getFrameSet(),
                    index,
                    new byte[Frames.TARGET_BYTES],
                    blob.getChunkBytes(index)));
          }
        }
      }
    }
    deltas.commit();
  }
}
