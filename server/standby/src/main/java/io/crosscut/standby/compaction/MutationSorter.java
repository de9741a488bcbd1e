package io.crosscut.standby.compaction;

import io.crosscut.platform.Disk;
import io.crosscut.platform.codec.ByteWriter;
import io.crosscut.platform.storage.LogReader;
import io.crosscut.platform.storage.RecordLog;
import io.crosscut.standby.store.ReserveDisk;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import net.jpountz.lz4.LZ4CompressorWithLength;
import net.jpountz.lz4.LZ4DecompressorWithLength;
import net.jpountz.lz4.LZ4Factory;
import org.jspecify.annotations.Nullable;

/** An external merge sort that keeps the newest entry of each sort key, in bounded memory. */
final class MutationSorter implements Closeable {
  static final int DEFAULT_RUN_BYTES = 15 << 20;

  private static final int BLOCK_BYTES = 128 << 10;
  private static final int MAX_MERGED_RUNS = 64;
  private static final int MAX_READ_AHEAD_BYTES = 768 << 10;

  /**
   * A merge buffers one block of each run, and a block is at least as large as its largest entry.
   */
  private static final int MAX_MERGE_BYTES = 9 << 20;

  private static final LZ4CompressorWithLength COMPRESSOR =
      new LZ4CompressorWithLength(LZ4Factory.fastestInstance().fastCompressor());
  private static final LZ4DecompressorWithLength DECOMPRESSOR =
      new LZ4DecompressorWithLength(LZ4Factory.fastestInstance().safeDecompressor());

  /** A range of the log. */
  private record Run(long startPosition, long endPosition) {}

  /**
   * An unfinished merge of the runs before {@code inputEndPosition} into one at {@code
   * outputPosition}.
   */
  private record Merge(EntryCursor entries, long inputEndPosition, long outputPosition) {}

  private final Disk disk;
  private final Path directory;
  private final int runBytes;
  private final LongConsumer sizeListener;
  private final ByteWriter buffer = new ByteWriter();
  private final List<LogReader> runReaders = new ArrayList<>();
  private final Deque<Run> runs = new ArrayDeque<>();
  private final ByteWriter block = new ByteWriter();
  private byte[] compressedBlock = new byte[0];
  private int bufferedEntryCount;
  private int bufferIndex;
  private @Nullable Merge merge;
  private @Nullable RecordLog log;
  private long logBytes;
  private int maxBlockBytes = BLOCK_BYTES;

  /** Passes each change in the size of the files in {@code directory} to {@code sizeListener}. */
  MutationSorter(Disk disk, Path directory, int runBytes, LongConsumer sizeListener) {
    this.disk = disk;
    this.directory = directory;
    this.runBytes = runBytes;
    this.sizeListener = sizeListener;
  }

  /**
   * See {@link SortEntry}. The entries of one input must be added in the order of their commits.
   */
  void addEntry(long inputIndex, ByteWriter sortKey, ByteWriter mutation) throws IOException {
    SortEntry.writeEntry(buffer, inputIndex, bufferIndex, sortKey, mutation);
    bufferedEntryCount++;
    if (buffer.getSize() >= runBytes) {
      RecordLog output = openLog();
      long startPosition = output.getEndPosition();
      writeBlocks(sortBuffer(), Long.MAX_VALUE);
      runs.add(new Run(startPosition, output.getEndPosition()));
      buffer.clear();
      bufferedEntryCount = 0;
      bufferIndex++;
    }
  }

  /**
   * Merges the oldest runs while there are too many for {@link #openCursor}, stopping soon after
   * {@code maxBytes} of output. Returns false if there was nothing to merge.
   */
  boolean mergeRuns(long maxBytes) throws IOException {
    if (merge == null) {
      int fanIn = Math.clamp(MAX_MERGE_BYTES / maxBlockBytes, 2, MAX_MERGED_RUNS);
      if (runs.size() <= fanIn) {
        return false;
      }
      // Only the first merge, which has the smallest runs, takes fewer than fanIn.
      List<Run> inputs =
          Stream.generate(runs::removeFirst).limit((runs.size() - 2) % (fanIn - 1) + 2).toList();
      merge =
          new Merge(
              MergingCursor.mergeCursors(openRuns(inputs)),
              inputs.getLast().endPosition(),
              openLog().getEndPosition());
    }
    Merge current = merge;
    if (writeBlocks(current.entries(), maxBytes)) {
      RecordLog output = openLog();
      runs.add(new Run(current.outputPosition(), output.getEndPosition()));
      closeRuns();
      output.trimBefore(current.inputEndPosition());
      reportSize(output);
      merge = null;
    }
    return true;
  }

  /**
   * Returns the result, once {@link #mergeRuns} has returned false. No entry may be added
   * afterwards.
   */
  EntryCursor openCursor() throws IOException {
    List<EntryCursor> cursors = new ArrayList<>(openRuns(runs));
    cursors.add(sortBuffer());
    return MergingCursor.mergeCursors(cursors);
  }

  private List<BlockCursor> openRuns(Collection<Run> inputs) throws IOException {
    if (log != null) {
      log.sync();
    }
    int readAheadBytes =
        Math.clamp(
            Math.min(MAX_MERGE_BYTES / (inputs.size() + 1), runBytes) - (long) maxBlockBytes,
            0,
            MAX_READ_AHEAD_BYTES);
    return inputs.stream().map(run -> new BlockCursor(new RunReader(run, readAheadBytes))).toList();
  }

  private void closeRuns() throws IOException {
    for (LogReader reader : runReaders) {
      reader.close();
    }
    runReaders.clear();
  }

  private EntryCursor sortBuffer() {
    return new SortedBuffer(buffer.getArray(), bufferedEntryCount);
  }

  private RecordLog openLog() throws IOException {
    if (log == null) {
      log = new RecordLog(disk, directory, (long) runBytes * MAX_MERGED_RUNS / 4, 0, _ -> {});
      log.bypassCache();
    }
    return log;
  }

  /**
   * Appends {@code entries} to the log, stopping soon after {@code maxBytes}. Returns whether they
   * have ended.
   */
  private boolean writeBlocks(EntryCursor entries, long maxBytes) throws IOException {
    RecordLog output = openLog();
    long startPosition = output.getEndPosition();
    boolean ended = false;
    while (!ended && output.getEndPosition() - startPosition < maxBytes) {
      SortEntry entry = entries.readEntry();
      ended = entry == null;
      if (entry != null) {
        block.writeBytes(entry.bytes(), entry.offset(), entry.getLength());
      }
      if (block.getSize() >= (ended ? 1 : BLOCK_BYTES)) {
        appendBlock(output);
      }
    }
    reportSize(output);
    return ended;
  }

  private void appendBlock(RecordLog output) throws IOException {
    maxBlockBytes = Math.max(maxBlockBytes, block.getSize());
    if (compressedBlock.length < COMPRESSOR.maxCompressedLength(maxBlockBytes)) {
      compressedBlock = new byte[COMPRESSOR.maxCompressedLength(maxBlockBytes)];
    }
    output.append(
        compressedBlock,
        0,
        COMPRESSOR.compress(block.getArray(), 0, block.getSize(), compressedBlock, 0));
    block.clear();
  }

  private void reportSize(RecordLog output) {
    long previousBytes = logBytes;
    logBytes = output.getEndPosition() - output.getStartPosition();
    sizeListener.accept(logBytes - previousBytes);
  }

  /** Deletes the files. */
  @Override
  public void close() throws IOException {
    closeRuns();
    try {
      if (log != null) {
        log.close();
      }
    } catch (IOException failure) {
      // Closing writes buffered entries, which nothing needs.
      if (!ReserveDisk.isOutOfSpace(failure)) {
        throw failure;
      }
    }
    disk.deleteRecursively(directory);
    sizeListener.accept(-logBytes);
  }

  private final class RunReader implements BlockCursor.BlockReader {
    private final LogReader logReader = new LogReader(disk, directory);
    private final long endPosition;
    private long position;

    RunReader(Run run, int readAheadBytes) {
      logReader.bypassCache(readAheadBytes);
      runReaders.add(logReader);
      position = run.startPosition();
      endPosition = run.endPosition();
    }

    @Override
    public byte[] readBlock() throws IOException {
      if (position == endPosition) {
        return new byte[0];
      }
      LogReader.Entry stored = logReader.readEntry(position);
      position = stored.endPosition();
      return DECOMPRESSOR.decompress(stored.body());
    }
  }
}
