package io.crosscut.standin;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crosscut.connector.source.BlobObject;
import io.crosscut.connector.source.BlobReference;
import io.crosscut.connector.source.MutationWriter;
import io.crosscut.connector.source.RecordSink;
import io.crosscut.platform.Disk;
import io.crosscut.platform.DiskFile;
import io.crosscut.platform.codec.ByteWriter;
import io.crosscut.platform.storage.AtomicFiles;
import io.crosscut.platform.storage.FileFormat;
import io.crosscut.standin.backlog.ObsoleteBlob;
import io.crosscut.standin.backlog.StateReader;
import io.crosscut.standin.backlog.TrimmableState;
import io.crosscut.standin.log.LogRecord;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;

/** The state of one stream of blobs, flushed to one file of a simulated disk. */
final class ModelState implements TrimmableState, LogRecord.Visitor {
  static final int BLOB_BYTES = 100;

  record LiveBlob(UUID id, long commitPosition) {}

  record Content(
      long position, TreeMap<String, LiveBlob> liveBlobs, List<ObsoleteBlob> obsoleteBlobs) {}

  private static final FileFormat FORMAT = new FileFormat("TEST", 1);

  private final Disk disk;
  private final Path dataDirectory;
  Content content;

  ModelState(Disk disk, Path dataDirectory) throws IOException {
    this.disk = disk;
    this.dataDirectory = dataDirectory;
    disk.createDirectories(dataDirectory);
    // A kill can leave the last flush visible but not durable.
    disk.syncDirectory(dataDirectory);
    content = readContent(disk, dataDirectory);
  }

  static ByteWriter encodePut(String key, UUID blobId) {
    ByteWriter record = new ByteWriter();
    new MutationWriter(record)
        .putBlob(
            UTF_8.encode(key),
            new BlobReference(blobId, BLOB_BYTES, new byte[BlobReference.SHA256_BYTES]));
    return record;
  }

  static StateReader openReader(Disk disk, Path dataDirectory) throws IOException {
    Content flushed = readContent(disk, dataDirectory);
    return new StateReader() {
      @Override
      public void setStreamOrder(List<Integer> firstIndexes) {
        if (!firstIndexes.isEmpty()) {
          throw new UnsupportedOperationException("the model has no layout to reorder");
        }
      }

      @Override
      public long getPosition() {
        return flushed.position();
      }

      @Override
      public long getEstimatedBytes() {
        return (long) BLOB_BYTES * flushed.liveBlobs().size();
      }

      @Override
      public boolean readRecords(int maxBytes, RecordSink sink) throws IOException {
        for (Map.Entry<String, LiveBlob> entry : flushed.liveBlobs().entrySet()) {
          ByteWriter record = encodePut(entry.getKey(), entry.getValue().id());
          sink.acceptRecord(0, record.getArray(), 0, record.getSize());
        }
        return true;
      }

      @Override
      public boolean containsObject(BlobObject object) {
        return flushed.liveBlobs().values().stream()
            .anyMatch(blob -> blob.id().equals(object.blob().id()));
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public void visitRecord(LogRecord record) throws IOException {
    StateCopy put = new StateCopy();
    put.acceptRecord(0, record.bytes(), record.offset(), record.length());
    LiveBlob replaced =
        content
            .liveBlobs()
            .put(
                put.values.firstKey().replace("0/0/", ""),
                new LiveBlob(put.referencedBlobIds.getFirst(), record.position()));
    if (replaced != null) {
      content
          .obsoleteBlobs()
          .add(
              new ObsoleteBlob(
                  replaced.id(),
                  replaced.commitPosition(),
                  record.position(),
                  readBlobBytes(replaced.id())));
    }
  }

  @Override
  public void finishBlock(long endPosition) {
    content = new Content(endPosition, content.liveBlobs(), content.obsoleteBlobs());
  }

  @Override
  public long readDurablePosition() throws IOException {
    return readContent(disk, dataDirectory).position();
  }

  @Override
  public void flushState() throws IOException {
    AtomicFiles.writeValue(disk, dataDirectory.resolve("state"), FORMAT, content);
  }

  @Override
  public long readObsoleteBytes(long position) {
    return content.obsoleteBlobs().stream()
        .filter(blob -> blob.removalPosition() > position)
        .mapToLong(ObsoleteBlob::diskBytes)
        .sum();
  }

  @Override
  public void scanObsoleteBlobs(long startPosition, long endPosition, ObsoleteBlob.Visitor visitor)
      throws IOException {
    for (ObsoleteBlob blob : List.copyOf(content.obsoleteBlobs())) {
      if (startPosition < blob.removalPosition() && blob.removalPosition() < endPosition) {
        visitor.visitBlob(blob);
      }
    }
  }

  @Override
  public void removeObsoleteBlob(ObsoleteBlob blob) {
    content.obsoleteBlobs().remove(blob);
  }

  private long readBlobBytes(UUID blobId) throws IOException {
    try (DiskFile file = disk.openForReading(dataDirectory.resolve("blobs/" + blobId))) {
      return file.getSize() - FileFormat.HEADER_BYTES - Integer.BYTES;
    } catch (NoSuchFileException absent) {
      return BLOB_BYTES;
    }
  }

  private static Content readContent(Disk disk, Path dataDirectory) throws IOException {
    return AtomicFiles.readValue(disk, dataDirectory.resolve("state"), FORMAT, Content.class)
        .orElse(new Content(0, new TreeMap<>(), new ArrayList<>()));
  }
}
