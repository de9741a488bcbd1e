package io.crosscut.s3.bucket;

import java.io.InputStream;
import java.util.Optional;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;

/**
 * Compares a whole object with its CRC64NVME, the default checksum of AWS. The SDK skips that
 * algorithm unless its native library is installed.
 */
final class Crc64NvmeValidation implements ExecutionInterceptor {
  private static final long REFLECTED_POLYNOMIAL = 0x9A6C9329AC4BC9B5L;
  private static final long[] TABLE = createTable();

  @Override
  public Optional<InputStream> modifyHttpResponseContent(
      Context.ModifyHttpResponse execution, ExecutionAttributes attributes) {
    return ValidatingStream.wrapContent(execution, "CRC64NVME", Crc::new)
        .or(execution::responseBody);
  }

  private static long[] createTable() {
    long[] table = new long[256];
    for (int index = 0; index < table.length; index++) {
      long remainder = index;
      for (int bit = 0; bit < Byte.SIZE; bit++) {
        remainder = (remainder >>> 1) ^ ((remainder & 1) * REFLECTED_POLYNOMIAL);
      }
      table[index] = remainder;
    }
    return table;
  }

  private static final class Crc implements ValidatingStream.Digest {
    private long remainder = -1;

    @Override
    public void addBytes(byte[] bytes, int offset, int length) {
      long next = remainder;
      for (int index = offset; index < offset + length; index++) {
        next = (next >>> Byte.SIZE) ^ TABLE[(int) (next ^ bytes[index]) & 0xFF];
      }
      remainder = next;
    }

    @Override
    public long[] getWords() {
      return new long[] {~remainder};
    }
  }
}
