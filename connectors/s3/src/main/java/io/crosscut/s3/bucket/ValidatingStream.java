package io.crosscut.s3.bucket;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.Locale;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.http.SdkHttpResponse;

/** Throws at the end of an object's content if its checksum differs. */
final class ValidatingStream extends InputStream {
  interface Digest {
    void addBytes(byte[] bytes, int offset, int length);

    byte[] getChecksum();
  }

  private final InputStream content;
  private final String algorithm;
  private final Digest digest;
  private final String expected;
  private @Nullable String actual;

  private ValidatingStream(InputStream content, String algorithm, Digest digest, String expected) {
    this.content = content;
    this.algorithm = algorithm;
    this.digest = digest;
    this.expected = expected;
  }

  /** Returns {@code content}, of a whole object, unless the reply has that algorithm's checksum. */
  static InputStream wrapContent(
      SdkHttpResponse head, InputStream content, String algorithm, Supplier<Digest> digests) {
    return head.firstMatchingHeader("x-amz-checksum-" + algorithm.toLowerCase(Locale.ROOT))
        // A multipart upload can have a checksum of its parts' checksums, followed by their count.
        .filter(expected -> !expected.contains("-"))
        .<InputStream>map(
            expected -> new ValidatingStream(content, algorithm, digests.get(), expected))
        .orElse(content);
  }

  /** Encodes a checksum whose most significant word is first. */
  static byte[] encodeWords(long... words) {
    ByteBuffer checksum = ByteBuffer.allocate(words.length * Long.BYTES);
    checksum.asLongBuffer().put(words);
    return checksum.array();
  }

  @Override
  public int read() throws IOException {
    byte[] single = new byte[1];
    return readNBytes(single, 0, 1) == 0 ? -1 : Byte.toUnsignedInt(single[0]);
  }

  @Override
  public int read(byte[] bytes, int offset, int length) throws IOException {
    int byteCount = content.read(bytes, offset, length);
    if (byteCount >= 0) {
      digest.addBytes(bytes, offset, byteCount);
      return byteCount;
    }
    // Reading some checksums resets them, and a caller can read the end twice.
    if (actual == null) {
      actual = Base64.getEncoder().encodeToString(digest.getChecksum());
    }
    if (!actual.equals(expected)) {
      throw new IOException(
          "the content has the %s %s, not %s".formatted(algorithm, actual, expected));
    }
    return byteCount;
  }

  @Override
  public void close() throws IOException {
    content.close();
  }
}
