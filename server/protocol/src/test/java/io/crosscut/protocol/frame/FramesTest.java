package io.crosscut.protocol.frame;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.protocol.message.ShippingProtocol.Compression;
import io.crosscut.protocol.message.ShippingProtocol.Frame;
import java.io.IOException;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.Random;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FramesTest {
  private static final SequenceId SEQUENCE = new SequenceId("s", 1, 1, 0);
  private static final FrameSetId SET = FrameSetId.forRecords(3, 99);

  @Test
  void compressesOnlyWhatShrinks() throws IOException {
    byte[] zeros = new byte[10_000];
    byte[] noise = new byte[10_000];
    new Random(1).nextBytes(noise);
    Frame compressed = Frames.encode(SEQUENCE, SET, 0, zeros, 9_000);
    Frame plain = Frames.encode(SEQUENCE, SET, 0, noise, 9_000);
    assertThat(compressed.payload().length).isLessThan(100);
    assertThat(plain.compression()).isEqualTo(Compression.NONE);
    assertThat(Frames.decode(compressed)).isEqualTo(new byte[9_000]);
    assertThat(Frames.decode(plain)).isEqualTo(Arrays.copyOf(noise, 9_000));
  }

  @ParameterizedTest
  @ValueSource(ints = {3_000, 10_000, 1_000_000})
  void selectsZstdForTextThatHasNoRepetitions(int byteCount) throws IOException {
    Random random = new Random(1);
    byte[] digits = new byte[byteCount];
    for (int index = 0; index < byteCount; index++) {
      digits[index] = (byte) ('0' + random.nextInt(10));
    }

    Frame frame = Frames.encode(SEQUENCE, SET, 0, digits, byteCount);

    assertThat(frame.compression()).isEqualTo(Compression.ZSTD);
    assertThat(frame.payload().length).isLessThan(byteCount / 2);
    assertThat(Frames.decode(frame)).isEqualTo(digits);
  }

  @Test
  void selectsLz4ForRandomBytesBetweenRepetitions() throws IOException {
    byte[] content = new byte[Frames.TARGET_BYTES];
    new Random(1).nextBytes(content);
    for (int offset = 0; offset < content.length; offset += 512) {
      Arrays.fill(content, offset, offset + 256, (byte) 'a');
    }

    Frame frame = Frames.encode(SEQUENCE, SET, 0, content, content.length);

    assertThat(frame.compression()).isEqualTo(Compression.LZ4);
    assertThat(Frames.decode(frame)).isEqualTo(content);
  }

  @Test
  void payloadDoesNotDependOnEarlierFrames() throws Exception {
    byte[] digits = new BigInteger(100_000, new Random(1)).toString().getBytes(UTF_8);
    FutureTask<Frame> first =
        new FutureTask<>(() -> Frames.encode(SEQUENCE, SET, 0, digits, digits.length));
    Thread.ofPlatform().start(first);

    var _ = Frames.encode(SEQUENCE, SET, 0, digits, digits.length / 2);
    Frame later = Frames.encode(SEQUENCE, SET, 0, digits, digits.length);

    assertThat(later.payload()).isEqualTo(first.get().payload());
  }

  @Test
  void rejectsFlippedBitAndWrongIndex() {
    Frame frame = Frames.encode(SEQUENCE, SET, 0, new byte[100], 100);
    Frame misplaced =
        new Frame(
            SEQUENCE,
            SET,
            1,
            frame.compression(),
            frame.contentBytes(),
            frame.checksum(),
            frame.payload());
    assertThatThrownBy(() -> Frames.decode(misplaced)).isInstanceOf(CorruptDataException.class);
    frame.payload()[1] ^= 4;
    assertThatThrownBy(() -> Frames.decode(frame)).isInstanceOf(CorruptDataException.class);
  }
}
