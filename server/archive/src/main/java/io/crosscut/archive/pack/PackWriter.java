package io.crosscut.archive.pack;

import io.crosscut.admin.DeltaReader;
import io.crosscut.archive.key.Keyring;
import io.crosscut.archive.pack.Pack.BlockLocation;
import io.crosscut.archive.pack.Pack.PackBlock;
import io.crosscut.archive.pack.Pack.PackDirectory;
import io.crosscut.archive.pack.Pack.PackTable;
import io.crosscut.archive.pack.Pack.TableEntry;
import io.crosscut.archive.pack.Pack.TableLocation;
import io.crosscut.archive.store.ObjectStore;
import io.crosscut.platform.codec.BinaryCodec;
import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.protocol.frame.DeltaManifest;
import io.crosscut.protocol.frame.FrameSetId;
import io.crosscut.protocol.frame.Frames;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.marker.MarkerEntry;
import io.crosscut.protocol.message.CatalogProtocol.Delta;
import io.crosscut.protocol.message.CatalogProtocol.ReadFrames;
import io.crosscut.protocol.message.ShippingProtocol.Frame;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.Executor;

/** Copies deltas and the parts of layers into one new pack. */
public final class PackWriter implements AutoCloseable {
  private static final int MAX_DELTAS_PER_TABLE = 128;
  private static final int MAX_PENDING_READS = 8;
  private static final long TARGET_BLOCK_BYTES = 1 << 20;
  private static final int MAX_FRAMES_PER_BLOCK = 256;

  private final DeltaReader source;
  private final PackOutput output;
  private final TaskWindow<byte[]> reads;
  private final List<TableLocation> tables = new ArrayList<>();
  private final LongSummaryStatistics markerMicros = new LongSummaryStatistics();

  /** Reads and uploads on {@code executor}. See {@link Pack} for the last two parameters. */
  public PackWriter(
      DeltaReader source,
      ObjectStore store,
      Keyring keyring,
      Executor executor,
      long indexNumber,
      long id) {
    this.source = source;
    output = new PackOutput(store, keyring, executor, new Pack(indexNumber, id, 0, 0, null));
    reads = new TaskWindow<>(executor, MAX_PENDING_READS);
  }

  /**
   * Copies the deltas or parts from {@code first} to {@code last}.
   *
   * @param previousChain the hash chain that delta {@code first} must continue, if it is known
   */
  public void copyDeltas(SequenceId sequence, long first, long last, OptionalLong previousChain)
      throws IOException {
    OptionalLong expectedChain = previousChain;
    for (long number = first; number <= last; ) {
      List<TableEntry> entries = new ArrayList<>();
      for (Delta delta :
          source.readDeltas(sequence, number, Math.min(last, number + MAX_DELTAS_PER_TABLE - 1))) {
        DeltaManifest manifest = delta.manifest();
        if (manifest.getEpoch() != number
            || manifest.previousChain() != expectedChain.orElse(manifest.previousChain())) {
          throw new CorruptDataException(
              sequence.describeDelta(number) + " does not continue the archived history");
        }
        expectedChain = OptionalLong.of(manifest.getChain());
        entries.add(copyFrames(sequence, delta));
        number++;
      }
      reads.consumeAllResults();
      appendTable(sequence, entries);
    }
  }

  /** Copies only the manifest of delta {@code epoch}, which a layer has replaced. */
  public void copyManifest(SequenceId sequence, long epoch) throws IOException {
    appendTable(
        sequence,
        List.of(new TableEntry(source.readDeltas(sequence, epoch, epoch).getFirst(), List.of())));
  }

  /** Returns an entry that is complete once all reads are consumed. */
  private TableEntry copyFrames(SequenceId sequence, Delta delta) throws IOException {
    DeltaManifest manifest = delta.manifest();
    List<BlockLocation> blocks = new ArrayList<>();
    for (Map.Entry<FrameSetId, Integer> setCount : manifest.listFrameCounts().entrySet()) {
      FrameSetId set = setCount.getKey();
      int totalCount = setCount.getValue();
      int countPerBlock =
          switch (set.kind()) {
            case BLOB -> (int) (TARGET_BLOCK_BYTES / Frames.TARGET_BYTES);
            case RECORDS ->
                Math.clamp(
                    TARGET_BLOCK_BYTES * totalCount / Math.max(1, delta.compressedBytes()),
                    1,
                    MAX_FRAMES_PER_BLOCK);
            // The table has the manifest, and only a wait reads commits.
            case MANIFEST, COMMITS -> 0;
          };
      for (int index = 0; countPerBlock > 0 && index < totalCount; index += countPerBlock) {
        ReadFrames query =
            new ReadFrames(
                sequence,
                manifest.getEpoch(),
                set,
                index,
                Math.min(countPerBlock, totalCount - index));
        reads.addTask(
            () -> readBlock(query),
            bytes ->
                blocks.add(
                    new BlockLocation(
                        set,
                        query.firstIndex(),
                        query.count(),
                        output.appendBytes(bytes),
                        bytes.length)));
      }
    }
    return new TableEntry(delta, blocks);
  }

  private byte[] readBlock(ReadFrames query) throws IOException {
    List<Frame> frames = new ArrayList<>();
    while (frames.size() < query.count()) {
      for (Frame frame :
          source.readFrames(
              new ReadFrames(
                  query.sequence(),
                  query.epoch(),
                  query.set(),
                  query.firstIndex() + frames.size(),
                  query.count() - frames.size()))) {
        if (!frame.set().equals(query.set())
            || frame.index() != query.firstIndex() + frames.size()
            || !Frames.hasValidChecksum(frame)) {
          throw new CorruptDataException(
              "a standby sent a wrong frame of " + query.sequence().describeDelta(query.epoch()));
        }
        frames.add(frame);
      }
    }
    return BinaryCodec.encode(new PackBlock(frames), PackBlock.class);
  }

  private void appendTable(SequenceId sequence, List<TableEntry> entries) throws IOException {
    byte[] bytes = BinaryCodec.encode(new PackTable(entries), PackTable.class);
    for (TableEntry entry : entries) {
      MarkerEntry marker = entry.delta().manifest().markerEntry();
      markerMicros.accept(marker.placedBeforeMicros());
      if (marker.nextEpoch() != null) {
        markerMicros.accept(marker.nextEpoch().openedAtMicros());
      }
    }
    long first = entries.getFirst().delta().manifest().getEpoch();
    tables.add(
        new TableLocation(
            sequence, first, first + entries.size() - 1, output.appendBytes(bytes), bytes.length));
  }

  /** Returns the pack once the store has returned all of it unchanged. */
  public Pack finishPack() throws IOException {
    return output.finishPack(
        BinaryCodec.encode(new PackDirectory(tables), PackDirectory.class),
        new Pack.TimeRange(markerMicros.getMin(), markerMicros.getMax()));
  }

  @Override
  public void close() {
    reads.close();
    output.close();
  }
}
