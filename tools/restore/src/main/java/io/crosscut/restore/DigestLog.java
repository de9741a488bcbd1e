package io.crosscut.restore;

import static java.util.Objects.requireNonNull;

import io.crosscut.admin.TaskScope;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Computes the digests of a source's streams from its mutations, without reading the restored data.
 * It takes 24 bytes of temporary disk space for each mutation, and constant memory.
 */
final class DigestLog implements MutationHasher.EntrySink, Closeable {
  static final int DEFAULT_MAX_TABLE_KEYS = 340_000;

  private static final int THREAD_COUNT = Math.min(Runtime.getRuntime().availableProcessors(), 6);

  private final Path temporaryFile;
  private final int maxTableKeys;
  private final long[] startOffsets;
  private @Nullable PartitionFile entries;

  /** A partition with more than {@code maxTableKeys} distinct keys is partitioned again. */
  DigestLog(Path temporaryFile, int streamCount, int maxTableKeys) {
    this.temporaryFile = temporaryFile;
    this.maxTableKeys = maxTableKeys;
    startOffsets = new long[streamCount];
  }

  /** Declares that the source is empty, and that every later mutation will be added. */
  void startFromEmptyState() throws IOException {
    close();
    Arrays.fill(startOffsets, 0);
    entries = new PartitionFile(temporaryFile, 0);
  }

  /** Returns false for a source that continues the work of another process. */
  boolean isStarted() {
    return entries != null;
  }

  @Override
  public void addEntry(long keyHigh, long keyLow, long entryHash) throws IOException {
    if (MutationHasher.isTrim(keyHigh)) {
      startOffsets[MutationHasher.getStreamIndex(keyHigh)] = keyLow;
    } else {
      requireNonNull(entries).addEntry(keyHigh, keyLow, entryHash);
    }
  }

  /** Returns the digests by stream index. */
  List<StreamDigest> computeDigests() throws IOException {
    PartitionFile file = requireNonNull(entries);
    List<long[]> sumsByPartition =
        TaskScope.mapInParallel(
            IntStream.range(0, PartitionFile.PARTITION_COUNT).boxed().toList(),
            THREAD_COUNT,
            index -> {
              long[] sums = new long[startOffsets.length];
              addLiveEntries(file, index, 1, sums);
              return sums;
            });
    return IntStream.range(0, startOffsets.length)
        .mapToObj(
            stream ->
                new StreamDigest(
                    startOffsets[stream],
                    sumsByPartition.stream().mapToLong(sums -> sums[stream]).sum()))
        .toList();
  }

  /** The keys of the partition agree in their first {@code prefixBytes} bytes. */
  private void addLiveEntries(PartitionFile file, int index, int prefixBytes, long[] sums)
      throws IOException {
    LatestEntryTable table =
        new LatestEntryTable((int) Math.min(maxTableKeys, file.getEntryCount(index)));
    file.readPartition(index, table);
    if (table.hasOverflowed()) {
      try (PartitionFile parts = new PartitionFile(temporaryFile, prefixBytes)) {
        file.readPartition(index, parts);
        for (int part = 0; part < PartitionFile.PARTITION_COUNT; part++) {
          addLiveEntries(parts, part, prefixBytes + 1, sums);
        }
      }
      return;
    }
    table.readEntries(
        (keyHigh, keyLow, entryHash) -> {
          int stream = MutationHasher.getStreamIndex(keyHigh);
          if (!MutationHasher.isAppend(keyHigh) || keyLow >= startOffsets[stream]) {
            sums[stream] += entryHash;
          }
        });
  }

  @Override
  public void close() throws IOException {
    if (entries != null) {
      entries.close();
    }
  }
}
