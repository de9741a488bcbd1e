package io.crosscut.standby.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.connector.source.LogPosition;
import io.crosscut.connector.source.MutationWriter;
import io.crosscut.connector.source.SourceTopology;
import io.crosscut.platform.Disk;
import io.crosscut.platform.codec.ByteWriter;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.frame.BlobExtent;
import io.crosscut.protocol.frame.DeltaEncoder;
import io.crosscut.protocol.frame.DeltaManifest;
import io.crosscut.protocol.frame.FrameSetId;
import io.crosscut.protocol.frame.Frames;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.frame.LayerSample;
import io.crosscut.protocol.frame.RecordBatch;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.frame.Transfer;
import io.crosscut.protocol.frame.Transfer.BlobTransfer;
import io.crosscut.protocol.frame.Transfer.FrameTransfer;
import io.crosscut.protocol.marker.MarkerEntry;
import io.crosscut.protocol.message.CatalogProtocol.ReadFrames;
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
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/** The stores of one standby with one source, which a test fills and compacts step by step. */
final class LayeredStore {
  static final int STREAM_COUNT = 3;
  static final Topology TOPOLOGY =
      Topology.NONE.applyChange(
          new DefineSources(
              List.of(
                  new SourceDefinition(
                      new SourceTopology("db-0", "database", List.of("db/0", "db/1", "db/2")),
                      "agent",
                      ClusterConfig.CATALOG_GROUP))),
          1,
          1);
  static final SequenceId SEQUENCE = TOPOLOGY.sources().getFirst().getCurrentSequence();
  static final LayerSelector.Space AMPLE_SPACE = new LayerSelector.Space(false, Long.MAX_VALUE);

  final BaseStores bases;
  LayerSelector.Space space = AMPLE_SPACE;
  int runBytes = 64 << 10;

  /** The payload of all layers that were built, and the growth of their sorted runs. */
  long compactionBytes;

  /** The payload of all deltas. */
  long deltaBytes;

  private final Disk disk;
  private final StoreLayout layout;
  private final FrameStore deltas;
  private final DeltaEncoder encoder = new DeltaEncoder(SEQUENCE, 1, null);
  private final ModelState state = new ModelState();
  private Retention retention = Retention.NONE;

  LayeredStore(Disk disk, Path directory) throws IOException {
    this.disk = disk;
    layout = new StoreLayout(directory);
    deltas = new FrameStore(disk, directory, 16 << 10);
    bases = new BaseStores(disk, layout);
  }

  static LayerSelector.Selection selectLayer(
      SequenceId base, DurableState durableState, LayerSelector.Space space, StoreReader reader)
      throws IOException {
    try (reader) {
      LayerSelector selector = new LayerSelector(base, durableState, space, reader);
      LayerSelector.Selection selection = null;
      while (selection == null) {
        selection = selector.runStep();
      }
      return selection;
    }
  }

  /** Adds a record to the current delta. */
  void addRecord(int streamIndex, Consumer<MutationWriter> mutations) throws IOException {
    ByteWriter record = new ByteWriter();
    mutations.accept(new MutationWriter(record));
    state.acceptRecord(streamIndex, record.getArray(), 0, record.getSize());
    encoder.acceptRecord(streamIndex, record.getArray(), 0, record.getSize());
  }

  /** Returns the true state after all records so far. */
  List<ModelState.Element> getExpectedState() {
    return state.listElements();
  }

  /** Stores the current delta as a saved cut, and returns its epoch. */
  long saveCut() throws IOException {
    long epoch = encoder.getEpoch();
    encoder.finishDelta(
        new MarkerEntry(1, LogPosition.START.toMarker(epoch, STREAM_COUNT), null, 0),
        DeltaManifest.Context.NONE,
        null);
    for (Transfer transfer : encoder.takeTransfers()) {
      switch (transfer) {
        case FrameTransfer ready -> appendFrame(ready.frame());
        case BlobTransfer chunks -> appendBlob(chunks.getExtent());
      }
    }
    commitRetention(retention);
    return epoch;
  }

  private void appendBlob(BlobExtent blob) throws IOException {
    byte[] content = new byte[Frames.TARGET_BYTES];
    new SplittableRandom(blob.id().hashCode()).nextBytes(content);
    for (int index = 0; index < blob.getChunkCount(); index++) {
      appendFrame(
          Frames.encode(SEQUENCE, blob.getFrameSet(), index, content, blob.getChunkBytes(index)));
    }
  }

  private void appendFrame(Frame frame) throws IOException {
    deltaBytes += frame.payload().length;
    deltas.appendFrame(frame);
  }

  void commitRetention(Retention newRetention) throws IOException {
    retention = newRetention;
    Watermark watermark = new Watermark(1, IntervalSet.ofRange(1, encoder.getEpoch() - 1), null);
    deltas.appendMetadata(new NodeState(1, watermark, false, Map.of()), TOPOLOGY, retention);
    deltas.commit();
  }

  /** Moves the floor, and builds and deletes layers until nothing is left to do. */
  void compactTo(long floorEpoch, List<Long> heldEpochs) throws IOException {
    commitRetention(
        new Retention(retention.version() + 1, floorEpoch, List.copyOf(heldEpochs), List.of()));
    while (true) {
      ExpiryRules rules = new ExpiryRules(getDurableState());
      deltas.expireDeltas(rules.listExpiredDeltas()).performWrite();
      for (SequenceId layer : rules.listObsoleteBases()) {
        bases.deleteBase(layer);
      }
      assertThat(getDurableState().getMissingCuts()).isEqualTo(IntervalSet.EMPTY);
      if (rules.listBuildableBases().isEmpty()) {
        return;
      }
      LayerSelector.Selection selection =
          selectLayer(
              rules.listBuildableBases().getFirst(),
              getDurableState(),
              space,
              new StoreReader(disk, layout));
      buildLayer(selection.layer(), selection.lowerSamples());
    }
  }

  /** Builds and stores {@code layer}, and returns its frames. */
  List<Frame> buildLayer(SequenceId layer, List<LayerSample> lowerSamples) throws IOException {
    List<Frame> allFrames = new ArrayList<>();
    MutationSorter sorter =
        new MutationSorter(
            disk,
            layout.getScratchDirectory(),
            runBytes,
            byteCount -> compactionBytes += Math.max(0, byteCount));
    try (BaseBuilder builder =
        new BaseBuilder(
            layer, lowerSamples, getDurableState(), new StoreReader(disk, layout), sorter)) {
      while (!builder.isFinished()) {
        List<Frame> frames = builder.runStep();
        frames.forEach(frame -> compactionBytes += frame.payload().length);
        bases.writeFrames(frames);
        allFrames.addAll(frames);
      }
    }
    assertThat(bases.isComplete(layer)).isTrue();
    return allFrames;
  }

  DurableState getDurableState() {
    return new DurableState(
        deltas.createSnapshot(), bases.createSnapshots(), ClusterConfig.CATALOG_GROUP);
  }

  /** Applies the layers of the base at {@code epoch}, as a restore does. */
  List<ModelState.Element> readBase(long epoch) throws IOException {
    DurableState durableState = getDurableState();
    assertThat(durableState.listBaseEpochs(SEQUENCE)).contains(epoch);
    ModelState restored = new ModelState();
    try (StoreReader reader = new StoreReader(disk, layout)) {
      for (SequenceId layer : durableState.listChain(SEQUENCE, epoch)) {
        for (long part = 1; part <= durableState.getSequence(layer).partCount(); part++) {
          FrameSetId records = reader.readDelta(layer, part).manifest().getRecordSet();
          reader.readFrames(
              new ReadFrames(layer, part, records, 0, Integer.MAX_VALUE),
              frame -> {
                RecordBatch.readRecords(Frames.decode(frame), restored);
                return true;
              });
        }
      }
    }
    return restored.listElements();
  }
}
