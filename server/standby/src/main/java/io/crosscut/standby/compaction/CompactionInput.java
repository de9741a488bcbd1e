package io.crosscut.standby.compaction;

import static java.util.Objects.requireNonNull;

import io.crosscut.connector.source.RecordSink;
import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.protocol.frame.CommitIndex;
import io.crosscut.protocol.frame.DeltaManifest;
import io.crosscut.protocol.frame.FrameSetId;
import io.crosscut.protocol.frame.Frames;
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
import org.jspecify.annotations.Nullable;

/**
 * The parts of the previous base and the deltas after it, numbered together from 0. Their hash
 * chains are verified here, because the new base replaces them.
 */
final class CompactionInput {
  private record Location(SequenceId sequence, long epoch) {}

  /** The cost of locating an input, so that empty deltas count as work too. */
  static final long INPUT_OVERHEAD_BYTES = 16 << 10;

  private final StoreReader reader;
  private final SequenceId generation;
  private final long startEpoch;
  private final long partCount;
  private final long inputCount;
  private long readBytes;
  private @Nullable DeltaManifest openManifest;
  private int nextFrameIndex;
  private StreamChains chains = new StreamChains(new long[0]);

  /** {@code durableState} must contain everything up to the epoch of {@code target}. */
  CompactionInput(SequenceId target, DurableState durableState, StoreReader reader) {
    this.reader = reader;
    reader.bypassCache();
    generation = target.getDeltas();
    startEpoch = durableState.findStartEpoch(generation, target.baseEpoch()).orElseThrow();
    partCount = durableState.getSequence(generation.getBaseAt(startEpoch)).partCount();
    inputCount = partCount + target.baseEpoch() - startEpoch;
  }

  long getInputCount() {
    return inputCount;
  }

  /** Returns the number of inputs that are parts of the previous base. */
  long getPartCount() {
    return partCount;
  }

  /** Returns the compressed bytes that were read so far, with an overhead for each input. */
  long getReadBytes() {
    return readBytes;
  }

  /** Returns the last delta and its run table, which an input delta or the previous base has. */
  DeltaManifest.BaseEnd readBaseEnd() throws IOException {
    Delta lastDelta = readDelta(locateInput(inputCount - 1));
    long tableEpoch = lastDelta.manifest().findRunTableEpoch();
    boolean isInDelta = tableEpoch > startEpoch;
    Location table =
        isInDelta
            ? new Location(generation, tableEpoch)
            : new Location(generation.getBaseAt(startEpoch), partCount);
    try {
      return new DeltaManifest.BaseEnd(
          lastDelta,
          isInDelta
              ? reader.readCommitIndex(table.sequence(), table.epoch()).selectRunTable()
              : partCount == 0
                  ? CommitIndex.NONE
                  : reader.readRunTable(table.sequence(), partCount));
    } catch (IOException e) {
      throw new UnreadableDeltaException(table.sequence(), table.epoch(), e);
    }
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
    Delta previous = inputIndex == 0 ? null : readDelta(locateInput(inputIndex - 1));
    if (previous != null && inputIndex == partCount) {
      previous = requireNonNull(previous.manifest().baseEnd()).delta();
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
    return inputIndex < partCount
        ? new Location(generation.getBaseAt(startEpoch), inputIndex + 1)
        : new Location(generation, startEpoch + 1 + inputIndex - partCount);
  }
}
