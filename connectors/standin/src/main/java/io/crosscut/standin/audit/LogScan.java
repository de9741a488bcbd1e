package io.crosscut.standin.audit;

import static java.util.Objects.requireNonNullElse;

import io.crosscut.connector.audit.Coverage;
import io.crosscut.connector.audit.StrandedWrite;
import io.crosscut.connector.audit.StrandedWrite.Change;
import io.crosscut.connector.audit.StrandedWrite.Operation;
import io.crosscut.connector.audit.StrandedWrite.Transaction;
import io.crosscut.connector.audit.WriteSource;
import io.crosscut.connector.source.BlobReference;
import io.crosscut.connector.source.SourceTopology;
import io.crosscut.platform.Disk;
import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.platform.codec.Json;
import io.crosscut.platform.storage.DataDirectory;
import io.crosscut.platform.storage.LogReader;
import io.crosscut.standin.log.CommitLog;
import io.crosscut.standin.log.LogBlock;
import io.crosscut.standin.log.LogRecord;
import io.crosscut.standin.store.BlobFiles;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One read-only pass over the log of a stopped or running stand-in. */
final class LogScan {
  private final Disk disk;
  private final SourceTopology source;
  private final Path dataDirectory;
  private final LogRange range;
  private final long finalEpoch;
  private final List<String> problems;
  private final List<String> warnings = new ArrayList<>();

  /** By stream and transaction. A server's own limit on unresolved prepares bounds their size. */
  private final Map<List<String>, List<StrandedWrite>> openPrepares = new LinkedHashMap<>();

  private long missingBlobCount;

  LogScan(Disk disk, SourceTopology source, Path dataDirectory, LogRange range, long finalEpoch) {
    this.disk = disk;
    this.source = source;
    this.dataDirectory = dataDirectory;
    this.range = range;
    this.finalEpoch = finalEpoch;
    problems = new ArrayList<>(range.problems());
  }

  /** See {@link WriteSource#scanWrites}. */
  Coverage scanWrites(
      WriteSource.@Nullable ValueDestination valueDestination, WriteSource.Visitor visitor)
      throws IOException {
    RecordDecoder.BlobExporter exporter =
        valueDestination == null ? null : blob -> exportBlob(blob, valueDestination);
    // The rows of a stranded decision can be in prepares that precede the marker.
    boolean hasPrepares = TransactionIndex.hasTransactions(source);
    Long markerPosition = range.markerPosition();
    scanRecords(
        hasPrepares || markerPosition == null
            ? range.retainedPosition()
            : Math.max(markerPosition, range.retainedPosition()),
        record -> {
          boolean isStranded =
              markerPosition == null
                  ? record.timestamp().epoch() > finalEpoch
                  : record.position() > markerPosition;
          if (isStranded || hasPrepares) {
            for (StrandedWrite write : RecordDecoder.decodeRecord(source, record, exporter)) {
              trackPrepare(write, isStranded);
              if (isStranded) {
                visitor.visitWrite(write);
              }
            }
          }
        });
    for (List<StrandedWrite> rows : openPrepares.values()) {
      for (StrandedWrite row : rows) {
        visitor.visitWrite(row);
      }
    }
    if (missingBlobCount > 0) {
      problems.add(
          missingBlobCount + " listed blobs are deleted or damaged, and have no value_file");
    }
    if (DataDirectory.isLocked(dataDirectory)) {
      warnings.add(
          "it is running, and what it commits after position "
              + range.endPosition()
              + " is not listed; stop it for a final list");
    }
    return new Coverage(
            Coverage.State.COMPLETE,
            range.markerId(),
            Json.MAPPER.valueToTree(new LogExtent(range.endPosition(), range.runs())),
            List.of(),
            warnings)
        .addFindings(problems, List.of());
  }

  private void scanRecords(long startPosition, LogRecord.Visitor visitor) throws IOException {
    try (LogReader reader = new LogReader(disk, CommitLog.getLogDirectory(dataDirectory))) {
      long position = startPosition;
      while (position < range.endPosition()) {
        LogReader.Entry entry;
        try {
          entry = reader.readEntry(position);
        } catch (CorruptDataException e) {
          position = skipUnreadableBytes(reader, position, e);
          continue;
        }
        LogBlock.visitRecords(position, entry.body(), visitor);
        position = entry.endPosition();
      }
    }
  }

  /** Reports the bytes from {@code position} to the next known entry, and returns its position. */
  private long skipUnreadableBytes(LogReader reader, long position, CorruptDataException cause)
      throws IOException {
    long nextPosition =
        Math.min(reader.findNextSegment(position).orElse(Long.MAX_VALUE), range.endPosition());
    long markerPosition = requireNonNullElse(range.markerPosition(), 0L);
    if (position < markerPosition) {
      // The skipped entries may have resolved these prepares.
      openPrepares.clear();
      return Math.min(nextPosition, markerPosition);
    }
    if (position >= range.journaledPosition()
        && nextPosition == range.endPosition()
        && isTruncatedEntry(reader, position)) {
      warnings.add(
          "its log ends with "
              + (nextPosition - position)
              + " bytes of an entry that was not completely written, and so not acknowledged");
    } else {
      problems.add(
          (nextPosition - position) + " bytes are unreadable (" + cause.getMessage() + ")");
    }
    return nextPosition;
  }

  private boolean isTruncatedEntry(LogReader reader, long position) throws IOException {
    try {
      return range.endPosition() - position < Integer.BYTES
          || reader.readEntryPrefix(position, ByteBuffer.allocate(0)) > range.endPosition();
    } catch (CorruptDataException _) {
      return false;
    }
  }

  private void trackPrepare(StrandedWrite write, boolean isStranded) {
    Transaction transaction = write.transaction();
    if (transaction == null) {
      return;
    }
    List<String> key = List.of(write.origin().stream(), transaction.id());
    Change row = write.change();
    if (row.operation() != Operation.PREPARE) {
      openPrepares.remove(key);
    } else if (!isStranded) {
      Change openRow =
          new Change(
              Operation.OPEN_PREPARE, row.key(), null, row.size(), row.sha256(), row.value(), null);
      openPrepares
          .computeIfAbsent(key, _ -> new ArrayList<>())
          .add(new StrandedWrite(write.origin(), openRow, transaction, write.effect()));
    }
  }

  private @Nullable String exportBlob(BlobReference blob, WriteSource.ValueDestination destination)
      throws IOException {
    String valueFile =
        WriteSource.ValueDestination.getValueFile(HexFormat.of().formatHex(blob.sha256()));
    Path file = destination.createBlobPath(valueFile);
    try (OutputStream output = Files.newOutputStream(file, StandardOpenOption.CREATE_NEW)) {
      new BlobFiles(disk, dataDirectory).copyBlob(blob, output);
    } catch (FileAlreadyExistsException _) {
      // An earlier blob had the same content.
    } catch (CorruptDataException _) {
      Files.delete(file);
      missingBlobCount++;
      return null;
    }
    return valueFile;
  }
}
