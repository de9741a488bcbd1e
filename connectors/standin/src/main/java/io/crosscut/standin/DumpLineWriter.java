package io.crosscut.standin;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crosscut.connector.audit.DumpSupport.DumpOptions;
import io.crosscut.connector.source.BlobReference;
import io.crosscut.connector.source.MutationVisitor;
import io.crosscut.platform.codec.Json;
import io.crosscut.standin.service.ReservedKey;
import io.crosscut.standin.store.BlobFiles;
import io.crosscut.standin.store.StoredValue;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.util.Base64;
import java.util.HexFormat;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Writes one line of a dump for each element of a stream's state. */
record DumpLineWriter(
    String service, String stream, BlobFiles blobs, DumpOptions options, OutputStream output)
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

  @Override
  public void putBlob(ByteBuffer key, BlobReference blob) throws IOException {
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
    boolean hasContent = kind.equals("value") || kind.equals("message");
    if (!options.keyPrefix().isEmpty()
        && !(hasContent && key != null && key.startsWith(options.keyPrefix()))) {
      return;
    }
    // Reads a blob first, so that the line describes the stored bytes and not only their reference.
    if (value instanceof StoredValue.Blob(BlobReference blob)) {
      blobs.copyBlob(blob, OutputStream.nullOutputStream());
    }
    byte[] line =
        Json.MAPPER.writeValueAsBytes(
            new Line(
                service,
                stream,
                kind,
                key,
                offset,
                value.getSize(),
                HexFormat.of().formatHex(value.computeSha256())));
    if (hasContent && options.includesValues()) {
      // An object can exceed the heap, so its field is streamed in place of the closing brace.
      output.write(line, 0, line.length - 1);
      output.write(",\"value\":\"".getBytes(UTF_8));
      writeBase64(value);
      output.write("\"}".getBytes(UTF_8));
    } else {
      output.write(line);
    }
    output.write('\n');
  }

  private void writeBase64(StoredValue value) throws IOException {
    OutputStream unclosedOutput =
        new BufferedOutputStream(output) {
          @Override
          public void close() throws IOException {
            out.write(buf, 0, count);
          }
        };
    try (OutputStream encoder = Base64.getEncoder().wrap(unclosedOutput)) {
      if (value instanceof StoredValue.Blob(BlobReference blob)) {
        blobs.copyBlob(blob, encoder);
      } else {
        var _ = Channels.newChannel(encoder).write(value.getContent().duplicate());
      }
    }
  }
}
