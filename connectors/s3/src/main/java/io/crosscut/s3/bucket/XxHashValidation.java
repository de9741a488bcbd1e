package io.crosscut.s3.bucket;

import com.dynatrace.hash4j.hashing.HashStream128;
import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.io.InputStream;
import java.util.Optional;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;

/** Compares a whole object with its XXHASH checksum, which the SDK leaves to a native library. */
final class XxHashValidation implements ExecutionInterceptor {
  private record XxHash(HashStream64 stream) implements ValidatingStream.Digest {
    @Override
    public void addBytes(byte[] bytes, int offset, int length) {
      stream.putBytes(bytes, offset, length);
    }

    @Override
    public long[] getWords() {
      if (stream instanceof HashStream128 wide) {
        HashValue128 hash = wide.get();
        return new long[] {hash.getMostSignificantBits(), hash.getLeastSignificantBits()};
      }
      return new long[] {stream.getAsLong()};
    }
  }

  @Override
  public Optional<InputStream> modifyHttpResponseContent(
      Context.ModifyHttpResponse execution, ExecutionAttributes attributes) {
    return wrapContent(execution, "XXHASH64", Hashing.xxh64())
        .or(() -> wrapContent(execution, "XXHASH3", Hashing.xxh3_64()))
        .or(() -> wrapContent(execution, "XXHASH128", Hashing.xxh3_128()))
        .or(execution::responseBody);
  }

  private static Optional<InputStream> wrapContent(
      Context.ModifyHttpResponse execution, String algorithm, Hasher64 hasher) {
    return ValidatingStream.wrapContent(
        execution, algorithm, () -> new XxHash(hasher.hashStream()));
  }
}
