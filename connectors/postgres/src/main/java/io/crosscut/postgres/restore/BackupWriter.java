package io.crosscut.postgres.restore;

import io.crosscut.connector.restore.SourceWriter;
import io.crosscut.connector.source.BlobReference;
import io.crosscut.connector.source.MutationReader;
import io.crosscut.connector.source.MutationVisitor;
import io.crosscut.platform.codec.ByteWriter;
import io.crosscut.postgres.base.BackupDirectory;
import io.crosscut.postgres.base.BackupScanner;
import java.io.Closeable;
import java.io.IOException;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Applies a source's records to a {@link BackupDirectory}. */
final class BackupWriter implements SourceWriter, Closeable {
  /** An interrupted restore repeats at most this much. */
  private static final long MAX_UNSYNCED_BYTES = 256 << 20;

  private final BackupDirectory directory;
  private long unsyncedBytes;

  BackupWriter(BackupDirectory directory) {
    this.directory = directory;
  }

  @Override
  public synchronized byte @Nullable [] readProgress() {
    return directory.getProgress();
  }

  @Override
  public Batch createBatch() {
    ByteWriter mutations = new ByteWriter();
    return new Batch() {
      @Override
      public void acceptRecord(int streamIndex, byte[] bytes, int offset, int length) {
        mutations.writeBytes(bytes, offset, length);
      }

      @Override
      public void commitRecords(byte[] progress) throws IOException {
        applyMutations(mutations, progress);
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public BlobWriter createBlob(UUID blobId) throws IOException {
    return directory.getParts().createPart(blobId);
  }

  @Override
  public void verifyBlob(BlobReference blob) throws IOException {
    directory.getParts().verifyPart(blob);
  }

  @Override
  public synchronized void syncRecords() throws IOException {
    directory.syncState();
    unsyncedBytes = 0;
  }

  @Override
  public synchronized void scanStream(int streamIndex, MutationVisitor visitor) throws IOException {
    BackupScanner scanner = directory.openScanner();
    while (scanner.hasNextMutation()) {
      scanner.visitNextMutation(visitor);
    }
  }

  @Override
  public synchronized void close() throws IOException {
    directory.close();
  }

  private synchronized void applyMutations(ByteWriter mutations, byte[] progress)
      throws IOException {
    MutationReader.visitMutations(mutations.getArray(), 0, mutations.getSize(), directory);
    directory.setProgress(progress);
    unsyncedBytes += mutations.getSize();
    if (unsyncedBytes > MAX_UNSYNCED_BYTES) {
      syncRecords();
    }
  }
}
