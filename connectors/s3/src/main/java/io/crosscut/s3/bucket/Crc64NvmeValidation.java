package io.crosscut.s3.bucket;

import java.io.InputStream;
import software.amazon.awssdk.http.SdkHttpResponse;

/**
 * Compares a whole object with its CRC64NVME, the default checksum of AWS. The SDK skips that
 * algorithm unless its native library is installed.
 */
final class Crc64NvmeValidation {
  private static final long REFLECTED_POLYNOMIAL = 0x9A6C9329AC4BC9B5L;
  private static final long[] TABLE = createTable();

  private Crc64NvmeValidation() {}

  static InputStream wrapContent(SdkHttpResponse head, InputStream content) {
    return ValidatingStream.wrapContent(head, content, "CRC64NVME", Crc::new);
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
    public byte[] getChecksum() {
      return ValidatingStream.encodeWords(~remainder);
    }
  }
}
