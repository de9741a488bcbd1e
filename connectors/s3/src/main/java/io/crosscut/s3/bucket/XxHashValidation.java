package io.crosscut.s3.bucket;

import com.dynatrace.hash4j.hashing.HashStream128;
import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.io.InputStream;
import java.util.Map;
import software.amazon.awssdk.http.SdkHttpResponse;

/** Compares a whole object with its XXHASH checksum, which the SDK leaves to a native library. */
final class XxHashValidation {
  private record XxHash(HashStream64 stream) implements ValidatingStream.Digest {
    @Override
    public void addBytes(byte[] bytes, int offset, int length) {
      stream.putBytes(bytes, offset, length);
    }

    @Override
    public byte[] getChecksum() {
      if (stream instanceof HashStream128 wide) {
        HashValue128 hash = wide.get();
        return ValidatingStream.encodeWords(
            hash.getMostSignificantBits(), hash.getLeastSignificantBits());
      }
      return ValidatingStream.encodeWords(stream.getAsLong());
    }
  }

  private static final Map<String, Hasher64> HASHERS_BY_ALGORITHM =
      Map.of(
          "XXHASH64",
          Hashing.xxh64(),
          "XXHASH3",
          Hashing.xxh3_64(),
          "XXHASH128",
          Hashing.xxh3_128());

  private XxHashValidation() {}

  static InputStream wrapContent(SdkHttpResponse head, InputStream original) {
    InputStream content = original;
    for (Map.Entry<String, Hasher64> entry : HASHERS_BY_ALGORITHM.entrySet()) {
      content =
          ValidatingStream.wrapContent(
              head, content, entry.getKey(), () -> new XxHash(entry.getValue().hashStream()));
    }
    return content;
  }
}
