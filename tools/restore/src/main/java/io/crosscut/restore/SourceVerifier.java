package io.crosscut.restore;

import io.crosscut.admin.TaskScope;
import io.crosscut.connector.restore.SourceWriter;
import io.crosscut.platform.codec.CorruptDataException;
import java.io.IOException;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/**
 * Reads again what an earlier process has stored of one source. Its methods throw {@link
 * CorruptDataException} if that is damaged.
 */
final class SourceVerifier {
  private final SourceWriter writer;
  private final int streamCount;
  private final Set<UUID> damagedBlobIds = ConcurrentHashMap.newKeySet();

  SourceVerifier(SourceWriter writer, int streamCount) {
    this.writer = writer;
    this.streamCount = streamCount;
  }

  /**
   * Reads all records and blobs, but leaves damaged blobs to {@link #requireIntactBlobs}: a crash
   * can lose a batch after it has deleted the blobs that it replaces.
   */
  void readStoredData() throws IOException {
    writer.verifyRecords();
    scanStreams(
        (_, blob) -> {
          try {
            writer.verifyBlob(blob);
          } catch (CorruptDataException _) {
            damagedBlobIds.add(blob.id());
          }
        });
  }

  /** Requires that no key still refers to a damaged blob. Call it once the cut is applied. */
  void requireIntactBlobs() throws IOException {
    if (!damagedBlobIds.isEmpty()) {
      writer.syncRecords();
      scanStreams(
          (_, blob) -> {
            if (damagedBlobIds.contains(blob.id())) {
              writer.verifyBlob(blob);
            }
          });
    }
  }

  private void scanStreams(BlobVisitor visitor) throws IOException {
    var _ =
        TaskScope.mapInParallel(
            IntStream.range(0, streamCount).boxed().toList(),
            Runtime.getRuntime().availableProcessors(),
            index -> {
              writer.scanStream(index, visitor);
              return index;
            });
  }
}
