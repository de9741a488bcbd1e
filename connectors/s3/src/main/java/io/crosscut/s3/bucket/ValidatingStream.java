package io.crosscut.s3.bucket;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Supplier;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;

/** Throws at the end of an object's content if its checksum differs. */
final class ValidatingStream extends InputStream {
  interface Digest {
    void addBytes(byte[] bytes, int offset, int length);

    /** Returns the checksum, with its most significant word first. */
    long[] getWords();
  }

  private final InputStream content;
  private final String algorithm;
  private final Digest digest;
  private final String expected;

  private ValidatingStream(InputStream content, String algorithm, Digest digest, String expected) {
    this.content = content;
    this.algorithm = algorithm;
    this.digest = digest;
    this.expected = expected;
  }

  /** Returns a stream if the reply has a whole object, and its checksum of {@code algorithm}. */
  static Optional<InputStream> wrapContent(
      Context.ModifyHttpResponse execution, String algorithm, Supplier<Digest> digests) {
    if (!(execution.request() instanceof GetObjectRequest)
        || execution.httpResponse().statusCode() != 200) {
      return Optional.empty();
    }
    return execution
        .httpResponse()
        .firstMatchingHeader("x-amz-checksum-" + algorithm.toLowerCase(Locale.ROOT))
        // A multipart upload can have a checksum of its parts' checksums, followed by their count.
        .filter(expected -> !expected.contains("-"))
        .flatMap(
            expected ->
                execution
                    .responseBody()
                    .map(
                        content ->
                            new ValidatingStream(content, algorithm, digests.get(), expected)));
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
    long[] words = digest.getWords();
    ByteBuffer checksum = ByteBuffer.allocate(words.length * Long.BYTES);
    checksum.asLongBuffer().put(words);
    String actual = Base64.getEncoder().encodeToString(checksum.array());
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
