package io.crosscut.restore;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class StreamDigestTest {
  @Test
  void digestDoesNotDependOnTheKindOfBuffer() throws IOException {
    StreamDigest expected = computeDigest(ByteBuffer::wrap);

    assertThat(computeDigest(bytes -> ByteBuffer.wrap(bytes).asReadOnlyBuffer()))
        .isEqualTo(expected);
    assertThat(
            computeDigest(
                bytes -> ByteBuffer.allocateDirect(20).position(3).put(bytes).flip().position(3)))
        .isEqualTo(expected);
  }

  private static StreamDigest computeDigest(Function<byte[], ByteBuffer> wrapper)
      throws IOException {
    ByteBuffer key = wrapper.apply("key".getBytes(UTF_8));
    ByteBuffer value = wrapper.apply("value".getBytes(UTF_8));
    return StreamDigest.fromScan(
        visitor -> {
          visitor.put(key, value);
          visitor.append(0, key, value);
        });
  }
}
