package io.crosscut.restore;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crosscut.connector.source.MutationVisitor;
import io.crosscut.platform.codec.ByteWriter;
import io.crosscut.platform.codec.Hashes;
import java.io.IOException;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.Map;
import java.util.TreeMap;

/**
 * Identifies the logical state of one stream: its keys, values and offsets, and not record
 * boundaries, framing, overwritten values or blob ids. The sum is independent of order, so the
 * entries need no sort.
 *
 * @param startOffset the offset of the last trim, or 0
 * @param entryHashSum the sum of the hashes that {@link MutationHasher} gives the live entries
 */
public record StreamDigest(long startOffset, long entryHashSum) {
  /** A source of the logical state of a stream. */
  @FunctionalInterface
  public interface StreamScan {
    /** Visits each live entry once, in any order. */
    void scanStream(MutationVisitor visitor) throws IOException;
  }

  public static StreamDigest fromScan(StreamScan scan) throws IOException {
    var sink =
        new MutationHasher.EntrySink() {
          long startOffset;
          long entryHashSum;

          @Override
          public void addEntry(long keyHigh, long keyLow, long entryHash) {
            startOffset = MutationHasher.isTrim(keyHigh) ? keyLow : startOffset;
            entryHashSum += entryHash;
          }
        };
    scan.scanStream(new MutationHasher(sink));
    return new StreamDigest(sink.startOffset, sink.entryHashSum);
  }

  /** Returns the digest of a cut from those of its streams, given by stream name. */
  public static String combineDigests(Map<String, StreamDigest> streamDigests) {
    ByteWriter content = new ByteWriter();
    new TreeMap<>(streamDigests)
        .forEach(
            (stream, digest) ->
                content
                    .writeSized(UTF_8.encode(stream))
                    .writeLong(digest.startOffset)
                    .writeLong(digest.entryHashSum));
    MessageDigest sha256 = Hashes.createSha256();
    sha256.update(content.asByteBuffer());
    return HexFormat.of().formatHex(sha256.digest());
  }
}
