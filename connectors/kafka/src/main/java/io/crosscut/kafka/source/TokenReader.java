package io.crosscut.kafka.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crosscut.connector.external.DependencySink;
import io.crosscut.externalclient.DependencyToken;
import io.crosscut.externalclient.InvalidDependencyTokenException;
import io.crosscut.kafka.broker.LogBatch;
import io.crosscut.kafkaclient.KafkaDependencies;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.zip.CRC32C;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.jspecify.annotations.Nullable;

/**
 * Passes the tokens of batches to one consumer. A context repeats its token, in all partitions,
 * until its next acknowledgement, so the dependencies of a repeated token are passed only once.
 */
final class TokenReader {
  private record KnownToken(byte[] bytes, boolean isTracked) {}

  private static final byte[] HEADER_NAME = KafkaDependencies.TOKEN_HEADER.getBytes(UTF_8);
  private static final int MAX_KNOWN_BYTES = 8 << 20;
  private static final int ENTRY_OVERHEAD_BYTES = 100;

  private final Map<Integer, KnownToken> tokensByChecksum = new HashMap<>();
  private final CRC32C checksum = new CRC32C();
  private long knownBytes;

  void readTokens(LogBatch batch, DependencySink sink) throws IOException {
    if (!batch.header().isCompressed()) {
      batch.visitEncodedRecords((_, _, content) -> readToken(content, sink));
    } else if (!batch.header().isControlBatch() && batch.countRecords() > 0) {
      try (InputStream records = batch.openCompressedRecords()) {
        for (int count = batch.countRecords(); count > 0; count--) {
          readToken(records, sink);
        }
      }
    }
  }

  /** Reads one record and keeps only its token, because any other field can exceed the heap. */
  private void readToken(InputStream records, DependencySink sink) throws IOException {
    // The length, the attributes, the timestamp and the offset precede the key and the value.
    var _ = ByteUtils.readVarint(records);
    records.skipNBytes(1);
    var _ = ByteUtils.readVarlong(records);
    var _ = ByteUtils.readVarint(records);
    var _ = readField(records, -1);
    var _ = readField(records, -1);
    byte[] token = null;
    for (int count = ByteUtils.readVarint(records); count > 0; count--) {
      if (Arrays.equals(readField(records, HEADER_NAME.length), HEADER_NAME)) {
        token = readField(records, DependencyToken.MAX_ENCODED_BYTES);
      } else {
        var _ = readField(records, -1);
      }
    }
    if (token == null || !passDependencies(token, token.length, token.length, sink)) {
      sink.acceptUntrackedWrite();
    }
  }

  /** Skips a field that exceeds {@code maxLength}, and returns null for it as for a null field. */
  private static byte @Nullable [] readField(InputStream records, int maxLength)
      throws IOException {
    int length = ByteUtils.readVarint(records);
    if (length < 0 || length > maxLength) {
      records.skipNBytes(length);
      return null;
    }
    return records.readNBytes(length);
  }

  /** Takes the last header with the token's name from a record's key, value and headers. */
  private void readToken(ByteBuffer content, DependencySink sink) {
    byte[] array = content.array();
    int arrayOffset = content.arrayOffset();
    var _ = skipField(content);
    var _ = skipField(content);
    int tokenEnd = 0;
    int tokenLength = -1;
    for (int count = ByteUtils.readVarint(content); count > 0; count--) {
      int nameLength = skipField(content);
      boolean isToken = hasBytes(array, arrayOffset + content.position(), nameLength, HEADER_NAME);
      int valueLength = skipField(content);
      if (isToken) {
        tokenEnd = arrayOffset + content.position();
        tokenLength = valueLength;
      }
    }
    if (tokenLength < 0 || !passDependencies(array, tokenEnd, tokenLength, sink)) {
      sink.acceptUntrackedWrite();
    }
  }

  /** Returns whether the token is valid and complete. */
  private boolean passDependencies(byte[] array, int endIndex, int length, DependencySink sink) {
    checksum.reset();
    checksum.update(array, endIndex - length, length);
    Integer key = (int) checksum.getValue();
    KnownToken known = tokensByChecksum.get(key);
    if (known != null && hasBytes(array, endIndex, length, known.bytes)) {
      return known.isTracked;
    }
    byte[] bytes = Arrays.copyOfRange(array, endIndex - length, endIndex);
    boolean isTracked;
    try {
      DependencyToken token = DependencyToken.decodeBytes(bytes);
      token.dependencies().forEach(sink::acceptDependency);
      isTracked = token.isComplete();
    } catch (InvalidDependencyTokenException _) {
      isTracked = false;
    }
    if (knownBytes > MAX_KNOWN_BYTES) {
      tokensByChecksum.clear();
      knownBytes = 0;
    }
    tokensByChecksum.put(key, new KnownToken(bytes, isTracked));
    knownBytes += length + ENTRY_OVERHEAD_BYTES;
    return isTracked;
  }

  /** Returns the field's length, which is negative for null. */
  private static int skipField(ByteBuffer content) {
    int length = ByteUtils.readVarint(content);
    content.position(content.position() + Math.max(0, length));
    return length;
  }

  private static boolean hasBytes(byte[] array, int endIndex, int length, byte[] expected) {
    return length == expected.length
        && Arrays.equals(array, endIndex - length, endIndex, expected, 0, length);
  }
}
