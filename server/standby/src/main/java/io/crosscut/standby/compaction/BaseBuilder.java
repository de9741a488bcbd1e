package io.crosscut.standby.compaction;

import static io.crosscut.platform.Invariants.checkInvariant;

import io.crosscut.connector.source.RecordSink;
import io.crosscut.protocol.frame.BaseEncoder;
import io.crosscut.protocol.frame.BlobExtent;
import io.crosscut.protocol.frame.FrameSetId;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.frame.LayerSample;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.frame.Transfer;
import io.crosscut.protocol.frame.Transfer.BlobTransfer;
import io.crosscut.protocol.frame.Transfer.FrameTransfer;
import io.crosscut.protocol.message.ShippingProtocol.Frame;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.standby.store.DurableState;
import io.crosscut.standby.store.StoreReader;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Produces the frames of a new layer. An unsorted layer is a copy of its deltas' records. For a
 * sorted one, it sorts the inputs, newest first so that most obsolete mutations are dropped before
 * the sort, and merges the result with the oldest layer. One thread uses it. Measurements:
 * journal/compaction-throughput.md.
 */
final class BaseBuilder implements Closeable {
  private static final long STEP_BYTES = 1 << 20;

  /** Larger, because the frames of each step cost a sync. */
  private static final long OUTPUT_STEP_BYTES = 4 << 20;

  private final SequenceId base;
  private final IntervalSet storedParts;
  private final StoreReader reader;
  private final CompactionInput input;
  private final MutationSorter sorter;
  private final BaseEncoder encoder;
  private final GarbageSampler sampler;
  private final Deque<Transfer> transfers = new ArrayDeque<>();
  private final ObsoleteFilter filter = new ObsoleteFilter();
  private long inputIndex;
  private long stepBytes;
  private @Nullable RecordCursor state;
  private boolean encoded;

  /** {@code lowerSamples} are those of the layers below {@code base}. */
  BaseBuilder(
      SequenceId base,
      List<LayerSample> lowerSamples,
      DurableState durableState,
      StoreReader reader,
      MutationSorter sorter) {
    this.base = base;
    this.reader = reader;
    this.sorter = sorter;
    storedParts = durableState.getSequence(base).getStoredEpochs();
    checkInvariant(
        base.isIncremental()
            || durableState
                .listChain(
                    base.getDeltas(),
                    durableState.findStartEpoch(base.getDeltas(), base.baseEpoch()).orElseThrow())
                .stream()
                .noneMatch(SequenceId::isStub),
        "rule 33: the full layer %s would lack the records that only the archive has",
        base);
    input = new CompactionInput(base, base.firstEpoch() - 1, durableState, reader);
    inputIndex = input.getInputCount() - 1;
    state = base.isSorted() ? null : new CopyCursor(input);
    sampler = new GarbageSampler(lowerSamples);
    SourceHistory source =
        durableState.getTopology().findSource(base.timeline(), base.source()).orElseThrow();
    encoder = new BaseEncoder(base, source.getDefinitionAt(base.baseEpoch()).streams().size());
  }

  boolean isFinished() {
    return encoded && transfers.isEmpty();
  }

  /** Returns the compressed bytes that the last step read and produced. */
  long getStepBytes() {
    return stepBytes;
  }

  /** Does a bounded part of the work, and returns the frames that it has produced. */
  List<Frame> runStep() throws IOException {
    long startBytes = input.getReadBytes();
    stepBytes = 0;
    List<Frame> frames = List.of();
    if (state != null) {
      frames = buildFrames(state);
    } else if (inputIndex >= input.getSortedCount()) {
      sortInputs();
    } else if (sorter.mergeRuns(STEP_BYTES)) {
      stepBytes = STEP_BYTES;
    } else {
      state =
          new LiveStateCursor(
              new MergingCursor(new BaseCursor(input, filter), sorter.openCursor()),
              base.isIncremental());
    }
    stepBytes += input.getReadBytes() - startBytes;
    return frames;
  }

  private void sortInputs() throws IOException {
    RecordSink splitter =
        new MutationSplitter(
            filter, (sortKey, mutation) -> sorter.addEntry(inputIndex, sortKey, mutation));
    long endBytes = input.getReadBytes() + STEP_BYTES;
    while (input.getReadBytes() < endBytes) {
      if (!input.readNextFrame(inputIndex, splitter)) {
        filter.startDelta();
        if (--inputIndex < input.getSortedCount()) {
          filter.stopFilteringKeys();
          return;
        }
      }
    }
  }

  private List<Frame> buildFrames(RecordCursor records) throws IOException {
    List<Frame> frames = new ArrayList<>();
    long endReadBytes = input.getReadBytes() + OUTPUT_STEP_BYTES;
    long endEntryBytes = records.getEntryBytes() + OUTPUT_STEP_BYTES;
    while (!isFinished()
        && stepBytes < OUTPUT_STEP_BYTES
        && input.getReadBytes() < endReadBytes
        && records.getEntryBytes() < endEntryBytes) {
      // Transfers come first, so that a blob is copied while its record is the current one.
      Transfer transfer = transfers.pollFirst();
      if (transfer == null) {
        encodeEntry(records);
      } else if (!storedParts.contains(transfer.epoch())) {
        Optional<Frame> frame = takeFrame(transfer, records);
        frame.ifPresent(frames::add);
        stepBytes += frame.map(taken -> taken.payload().length).orElse(0);
        if (frame.filter(taken -> taken.set().kind() == FrameSetId.Kind.MANIFEST).isPresent()) {
          // Until this part is stored, the store drops a second copy of one of its blobs.
          break;
        }
      }
    }
    return frames;
  }

  private void encodeEntry(RecordCursor records) throws IOException {
    if (!records.readRecords(this::addRecord)) {
      sampler.finishLayer(base.baseEpoch());
      encoder.finishBase(
          input.readBaseEnd(base.isIncremental() ? sampler.listBoundedSamples() : List.of()));
      encoded = true;
    }
    if (encoder.hasTransfers()) {
      transfers.addAll(encoder.takeTransfers());
    }
  }

  private void addRecord(int streamIndex, byte[] bytes, int offset, int length) throws IOException {
    encoder.acceptRecord(streamIndex, bytes, offset, length);
    if (base.isIncremental()) {
      sampler.acceptRecord(streamIndex, bytes, offset, length);
    }
  }

  private Optional<Frame> takeFrame(Transfer transfer, RecordCursor records) throws IOException {
    return switch (transfer) {
      case FrameTransfer ready -> Optional.of(ready.frame());
      case BlobTransfer chunks -> {
        BlobExtent blob = chunks.getExtent();
        int index = chunks.firstIndex();
        if (index == blob.getChunkCount()) {
          yield Optional.empty();
        }
        transfers.addFirst(chunks.moveToIndex(index + 1));
        yield Optional.of(
            input
                .readFrame(records.getInputIndex(), blob.getFrameSet(), index)
                .moveToSequence(base));
      }
    };
  }

  @Override
  public void close() throws IOException {
    reader.close();
    sorter.close();
  }
}
