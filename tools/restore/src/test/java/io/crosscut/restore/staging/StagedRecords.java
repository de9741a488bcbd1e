package io.crosscut.restore.staging;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crosscut.connector.restore.SourceWriter;
import io.crosscut.connector.source.BlobReference;
import io.crosscut.connector.source.MutationWriter;
import io.crosscut.platform.codec.ByteWriter;
import io.crosscut.platform.codec.Hashes;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.UUID;
import java.util.function.Consumer;

/** Writes records and blobs as a restore does. */
public final class StagedRecords {
  private StagedRecords() {}

  public static void commitRecord(
      SourceWriter writer, int streamIndex, byte[] progress, Consumer<MutationWriter> mutations)
      throws IOException {
    ByteWriter record = new ByteWriter();
    mutations.accept(new MutationWriter(record));
    try (SourceWriter.Batch batch = writer.createBatch()) {
      batch.acceptRecord(streamIndex, record.getArray(), 0, record.getSize());
      batch.commitRecords(progress);
    }
  }

  public static BlobReference writeBlob(SourceWriter writer, String content) throws IOException {
    byte[] bytes = content.getBytes(UTF_8);
    BlobReference blob =
        new BlobReference(UUID.randomUUID(), bytes.length, Hashes.createSha256().digest(bytes));
    try (SourceWriter.BlobWriter file = writer.createBlob(blob.id())) {
      file.writeChunk(0, ByteBuffer.wrap(bytes));
      file.syncBlob();
    }
    return blob;
  }
}
