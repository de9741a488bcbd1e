package io.crosscut.s3.bucket;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.Optional;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;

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
    Optional<String> expected =
        execution.httpResponse().firstMatchingHeader("x-amz-checksum-crc64nvme");
    boolean isWholeObject =
        execution.request() instanceof GetObjectRequest
            && execution.httpResponse().statusCode() == 200;
    return isWholeObject && expected.isPresent()
        ? execution.responseBody().map(content -> new ValidatingStream(content, expected.get()))
        : execution.responseBody();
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

  /** Throws at the end of the content if its checksum differs. */
  private static final class ValidatingStream extends InputStream {
    private final InputStream content;
    private final String expected;
    private long remainder = -1;

    ValidatingStream(InputStream content, String expected) {
      this.content = content;
      this.expected = expected;
    }

    @Override
    public int read() throws IOException {
      byte[] single = new byte[1];
      return readNBytes(single, 0, 1) == 0 ? -1 : Byte.toUnsignedInt(single[0]);
    }

    @Override
    public int read(byte[] bytes, int offset, int length) throws IOException {
      int byteCount = content.read(bytes, offset, length);
      long next = remainder;
      for (int index = offset; index < offset + byteCount; index++) {
        next = (next >>> Byte.SIZE) ^ TABLE[(int) (next ^ bytes[index]) & 0xFF];
      }
      remainder = next;
      if (byteCount < 0) {
        String actual =
            Base64.getEncoder()
                .encodeToString(ByteBuffer.allocate(Long.BYTES).putLong(~remainder).array());
        if (!actual.equals(expected)) {
          throw new IOException("the content has the CRC64NVME " + actual + ", not " + expected);
        }
      }
      return byteCount;
    }

    @Override
    public void close() throws IOException {
      content.close();
    }
  }
}
