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
import org.junit.jupiter.api.Test;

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

  @Test
  void minimizingTheSizeShrinksTextThatHasNoRepetitions() throws IOException {
    byte[] digits = new BigInteger(100_000, new Random(1)).toString().getBytes(UTF_8);

    Frame frame = Frames.encode(SEQUENCE, SET, 0, digits, digits.length, Compression.ZSTD);

    assertThat(frame.compression()).isEqualTo(Compression.ZSTD);
    assertThat(frame.payload().length).isLessThan(digits.length / 2);
    assertThat(Frames.decode(frame)).isEqualTo(digits);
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
