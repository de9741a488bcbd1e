package io.crosscut.standby.compaction;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.crosscut.connector.source.RecordSink;
import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.protocol.frame.CommitIndex;
import io.crosscut.protocol.frame.DeltaManifest;
import io.crosscut.protocol.frame.FrameSetId;
import io.crosscut.protocol.frame.Frames;
import io.crosscut.protocol.frame.LayerSample;
import io.crosscut.protocol.frame.RecordBatch;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.frame.StreamChains;
import io.crosscut.protocol.message.CatalogProtocol.Delta;
import io.crosscut.protocol.message.CatalogProtocol.ReadFrames;
import io.crosscut.protocol.message.ShippingProtocol.Frame;
import io.crosscut.standby.store.DurableState;
import io.crosscut.standby.store.StoreReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The parts of the last layers of a base and the deltas after it, numbered together from 0. Their
 * hash chains are verified here, because the new layer replaces them.
 */
final class CompactionInput {
  private record Location(SequenceId sequence, long epoch) {}

  /** The cost of locating an input, so that empty deltas count as work too. */
  static final long INPUT_OVERHEAD_BYTES = 16 << 10;

  private final StoreReader reader;
  private final SequenceId generation;
  private final long startEpoch;

  /** The layers that are inputs, by the index of their first part. */
  private final NavigableMap<Long, SequenceId> layersByIndex = new TreeMap<>();

  /** The last part of the base that the deltas follow; null if they follow the empty state. */
  private final @Nullable Location baseEnd;

  private final long partCount;
  private final long inputCount;
  private long readBytes;
  private @Nullable DeltaManifest openManifest;
  private int nextFrameIndex;
  private StreamChains chains = new StreamChains(new long[0]);

  /**
   * Has the layers that end after {@code parentEpoch}, and the deltas up to the epoch of {@code
   * target}, which {@code durableState} must be able to reproduce.
   */
  CompactionInput(
      SequenceId target, long parentEpoch, DurableState durableState, StoreReader reader) {
    this.reader = reader;
    reader.bypassCache();
    generation = target.getDeltas();
    startEpoch = durableState.findStartEpoch(generation, target.baseEpoch()).orElseThrow();
    Location lastPart = null;
    long nextIndex = 0;
    for (SequenceId layer : durableState.listChain(generation, startEpoch)) {
      lastPart = new Location(layer, durableState.getSequence(layer).partCount());
      if (layer.baseEpoch() > parentEpoch) {
        layersByIndex.put(nextIndex, layer);
        nextIndex += lastPart.epoch();
      }
    }
    baseEnd = lastPart;
    partCount = nextIndex;
    inputCount = partCount + target.baseEpoch() - startEpoch;
  }

  long getInputCount() {
    return inputCount;
  }

  /** Returns the number of inputs that are parts of layers. */
  long getPartCount() {
    return partCount;
  }

  /** Returns the number of leading inputs that are in the order of a merge already. */
  long getSortedCount() {
    SequenceId first = layersByIndex.get(0L);
    return first != null && first.isSorted()
        ? requireNonNullElse(layersByIndex.higherKey(0L), partCount)
        : 0;
  }

  /** Returns the samples of the base that the deltas follow; none if it is a single full layer. */
  List<LayerSample> readSamples() throws IOException {
    return baseEnd == null ? List.of() : readEnd(baseEnd).samples();
  }

  /** Returns the compressed bytes that were read so far, with an overhead for each input. */
  long getReadBytes() {
    return readBytes;
  }

  /** Returns the last delta and its run table, which an input delta or the previous base has. */
  DeltaManifest.BaseEnd readBaseEnd(List<LayerSample> samples) throws IOException {
    if (inputCount == partCount) {
      DeltaManifest.BaseEnd end = readEnd(requireNonNull(baseEnd));
      return new DeltaManifest.BaseEnd(end.delta(), end.runTable(), samples);
    }
    Delta lastDelta = readDelta(locateInput(inputCount - 1));
    return new DeltaManifest.BaseEnd(
        lastDelta, readRunTable(lastDelta.manifest().findRunTableEpoch()), samples);
  }

  private CommitIndex readRunTable(long tableEpoch) throws IOException {
    if (tableEpoch <= startEpoch) {
      return baseEnd == null
          ? CommitIndex.NONE
          : requireNonNullElse(readEnd(baseEnd).runTable(), CommitIndex.NONE);
    }
    try {
      return reader.readCommitIndex(generation, tableEpoch).selectRunTable();
    } catch (IOException e) {
      throw new UnreadableDeltaException(generation, tableEpoch, e);
    }
  }

  private DeltaManifest.BaseEnd readEnd(Location lastPart) throws IOException {
    return requireNonNull(readDelta(lastPart).manifest().baseEnd());
  }

  String describeInput(long inputIndex) {
    Location input = locateInput(inputIndex);
    return input.sequence().describeDelta(input.epoch());
  }

  /**
   * Passes the records of the next frame of an input to {@code sink}, or returns false at its end.
   * Inputs can be read in any order, but only one at a time.
   */
  boolean readNextFrame(long inputIndex, RecordSink sink) throws IOException {
    if (openManifest == null) {
      // In this order, the entry that the reader caches is the one that locates the frames.
      chains = new StreamChains(readStartChains(inputIndex));
      openManifest = readDelta(locateInput(inputIndex)).manifest();
      nextFrameIndex = 0;
      readBytes += INPUT_OVERHEAD_BYTES;
    }
    DeltaManifest manifest = openManifest;
    if (nextFrameIndex < manifest.recordFrameCount()) {
      RecordBatch.readRecords(
          Frames.decode(readFrame(inputIndex, manifest.getRecordSet(), nextFrameIndex++)),
          (streamIndex, bytes, offset, length) -> {
            chains.addRecord(streamIndex, bytes, offset, length);
            sink.acceptRecord(streamIndex, bytes, offset, length);
          });
      return true;
    }
    openManifest = null;
    if (!Arrays.equals(chains.addMarker(manifest.markerEntry().marker()), manifest.chains())) {
      throw new CorruptDataException(
          "the records of " + describeInput(inputIndex) + " do not match their hash chains");
    }
    return false;
  }

  Frame readFrame(long inputIndex, FrameSetId set, int index) throws IOException {
    Location input = locateInput(inputIndex);
    List<Frame> frames = new ArrayList<>(1);
    try {
      reader.readFrames(
          new ReadFrames(input.sequence(), input.epoch(), set, index, 1), frames::add);
    } catch (IOException e) {
      throw new UnreadableDeltaException(input.sequence(), input.epoch(), e);
    }
    readBytes += frames.getFirst().payload().length;
    return frames.getFirst();
  }

  private long[] readStartChains(long inputIndex) throws IOException {
    Delta previous;
    if (inputIndex == partCount) {
      previous = baseEnd == null ? null : readEnd(baseEnd).delta();
    } else {
      previous =
          layersByIndex.containsKey(inputIndex) ? null : readDelta(locateInput(inputIndex - 1));
    }
    return previous == null ? new long[0] : previous.manifest().chains();
  }

  private Delta readDelta(Location input) throws IOException {
    try {
      return reader.readDelta(input.sequence(), input.epoch());
    } catch (IOException e) {
      throw new UnreadableDeltaException(input.sequence(), input.epoch(), e);
    }
  }

  private Location locateInput(long inputIndex) {
    if (inputIndex < partCount) {
      Map.Entry<Long, SequenceId> layer = requireNonNull(layersByIndex.floorEntry(inputIndex));
      return new Location(layer.getValue(), inputIndex - layer.getKey() + 1);
    }
    return new Location(generation, startEpoch + 1 + inputIndex - partCount);
  }
}
