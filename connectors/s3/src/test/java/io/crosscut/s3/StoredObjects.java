package io.crosscut.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crosscut.connector.restore.StagedSource;
import io.crosscut.connector.source.BlobReference;
import io.crosscut.connector.source.MutationVisitor;
import io.crosscut.connector.source.SourceTopology;
import io.crosscut.s3.bucket.ObjectHeader;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** A staged cut whose objects have the same headers, and {@code contentBytes} zeros. */
record StoredObjects(List<String> keys, Map<String, String> headers, int contentBytes)
    implements StagedSource {
  @Override
  public SourceTopology getTopology() {
    return new SourceTopology("objects", "s3", List.of("s3/objects"));
  }

  @Override
  public Optional<Instant> getCutEndTime() {
    return Optional.empty();
  }

  @Override
  public void scanStream(int streamIndex, MutationVisitor visitor) throws IOException {
    byte[] header = new ObjectHeader(new TreeMap<>(headers)).encodeHeader();
    for (String key : keys) {
      visitor.put(
          UTF_8.encode(key), ByteBuffer.wrap(Arrays.copyOf(header, header.length + contentBytes)));
    }
  }

  @Override
  public InputStream openBlob(BlobReference blob) {
    throw new AssertionError("no record names a blob");
  }
}
