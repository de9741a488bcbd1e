package io.crosscut.standin;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crosscut.connector.source.BlobReference;
import io.crosscut.connector.source.MutationVisitor;
import io.crosscut.platform.codec.Json;
import io.crosscut.standin.service.ReservedKey;
import io.crosscut.standin.store.BlobFiles;
import io.crosscut.standin.store.StoredValue;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Writes one line of a dump for each element of a stream's state. */
record DumpLineWriter(String service, String stream, BlobFiles blobs, OutputStream output)
    implements MutationVisitor {
  /** {@code kind} is value, message, start_offset, group_offset, prepare or decision. */
  record Line(
      String service,
      String stream,
      String kind,
      @Nullable String key,
      @Nullable Long offset,
      long size,
      String sha256) {}

  @Override
  public void put(ByteBuffer key, ByteBuffer value) throws IOException {
    ReservedKey kind = ReservedKey.findKind(key).orElse(null);
    if (kind == null) {
      writeLine("value", UTF_8.decode(key).toString(), null, new StoredValue.Inline(value));
    } else {
      Long offset = kind == ReservedKey.GROUP_OFFSET ? value.getLong(value.position()) : null;
      writeLine(
          kind.name().toLowerCase(Locale.ROOT),
          ReservedKey.decodeSuffix(key),
          offset,
          new StoredValue.Inline(value));
    }
  }

  /** Reads the blob, so that the line describes the stored bytes and not only their reference. */
  @Override
  public void putBlob(ByteBuffer key, BlobReference blob) throws IOException {
    blobs.copyBlob(blob, OutputStream.nullOutputStream());
    writeLine("value", UTF_8.decode(key).toString(), null, new StoredValue.Blob(blob));
  }

  @Override
  public void delete(ByteBuffer key) {
    throw new UnsupportedOperationException("the state of a stream contains no deletes");
  }

  @Override
  public void append(long offset, ByteBuffer key, ByteBuffer value) throws IOException {
    writeLine("message", UTF_8.decode(key).toString(), offset, new StoredValue.Inline(value));
  }

  @Override
  public void trim(long startOffset) throws IOException {
    writeLine("start_offset", null, startOffset, new StoredValue.Inline(ByteBuffer.allocate(0)));
  }

  private void writeLine(
      String kind, @Nullable String key, @Nullable Long offset, StoredValue value)
      throws IOException {
    output.write(
        Json.MAPPER.writeValueAsBytes(
            new Line(
                service,
                stream,
                kind,
                key,
                offset,
                value.getSize(),
                HexFormat.of().formatHex(value.computeSha256()))));
    output.write('\n');
  }
}
