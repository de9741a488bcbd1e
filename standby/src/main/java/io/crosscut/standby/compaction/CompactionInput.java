package io.crosscut.standby.compaction;

import static java.util.Objects.requireNonNull;

import io.crosscut.core.codec.CorruptDataException;
import io.crosscut.core.frame.DeltaManifest;
import io.crosscut.core.frame.FrameSetId;
import io.crosscut.core.frame.Frames;
import io.crosscut.core.frame.RecordBatch;
import io.crosscut.core.frame.SequenceId;
import io.crosscut.core.frame.StreamChains;
import io.crosscut.core.protocol.CatalogProtocol.Delta;
import io.crosscut.core.protocol.CatalogProtocol.ReadFrames;
import io.crosscut.core.protocol.ShippingProtocol.Frame;
import io.crosscut.core.source.RecordSink;
import io.crosscut.standby.store.Holdings;
import io.crosscut.standby.store.StoreReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The parts of the previous base and the deltas after it, numbered together from 0. Their hash
 * chains are verified here, because the new base replaces them.
 */
final class CompactionInput {
  private record Location(SequenceId sequence, long epoch) {}

  private final StoreReader reader;
  private final SequenceId generation;
  private final long startEpoch;
  private final long partCount;
  private final long inputCount;
  private StreamChains chains = new StreamChains(new long[0]);

  /** {@code holdings} must contain everything up to the epoch of {@code target}. */
  CompactionInput(SequenceId target, Holdings holdings, StoreReader reader) {
    this.reader = reader;
    generation = target.getDeltas();
    startEpoch = holdings.findStartEpoch(generation, target.baseEpoch()).orElseThrow();
    partCount = holdings.getSequence(generation.getBaseAt(startEpoch)).partCount();
    inputCount = partCount + target.baseEpoch() - startEpoch;
  }

  long getInputCount() {
    return inputCount;
  }

  /** Passes the records of an input to {@code sink}. Inputs must be read in order. */
  Delta readRecords(long inputIndex, RecordSink sink) throws IOException {
    Location input = locateInput(inputIndex);
    if (inputIndex == partCount) {
      chains = new StreamChains(readStartChains());
    }
    Delta delta = readDelta(input);
    DeltaManifest manifest = delta.manifest();
    for (int index = 0; index < manifest.recordFrameCount(); index++) {
      RecordBatch.readRecords(
          Frames.decode(readFrame(inputIndex, manifest.getRecordSet(), index)),
          (streamIndex, bytes, offset, length) -> {
            chains.addRecord(streamIndex, bytes, offset, length);
            sink.acceptRecord(streamIndex, bytes, offset, length);
          });
    }
    if (!Arrays.equals(chains.addMarker(manifest.markerEntry().marker()), manifest.chains())) {
      throw new CorruptDataException(
          "the records of "
              + input.sequence().describeDelta(input.epoch())
              + " do not match their hash chains");
    }
    return delta;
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
    return frames.getFirst();
  }

  private long[] readStartChains() throws IOException {
    Delta last =
        partCount == 0
            ? null
            : requireNonNull(readDelta(locateInput(partCount - 1)).manifest().baseEnd()).delta();
    return last == null ? new long[0] : last.manifest().chains();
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
