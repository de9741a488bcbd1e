package io.crosscut.protocol.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.platform.codec.BinaryCodec;
import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.frame.SequenceId;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BinaryCodecTest {
  private enum Color {
    RED,
    GREEN
  }

  private sealed interface Shape {}

  private record Point() implements Shape {}

  private record Circle(int radius) implements Shape {
    Circle {
      if (radius > 100) {
        throw new IllegalArgumentException("radius " + radius + " exceeds 100");
      }
    }
  }

  @SuppressWarnings("ArrayRecordComponent") // Compared recursively.
  private record Drawing(
      boolean visible,
      int layer,
      long id,
      double scale,
      String title,
      UUID owner,
      Color color,
      @Nullable Long parentId,
      List<Shape> shapes,
      Set<String> tags,
      NavigableMap<Long, List<byte[]>> images,
      long[] offsets,
      int[] widths,
      byte @Nullable [] preview,
      IntervalSet versions) {}

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Label(long id, byte[] icon, @Nullable String text, Color color, Shape shape) {}

  private record Unsupported(Optional<String> text) {}

  @ParameterizedTest
  @ValueSource(longs = {0, 1, -1, 127, 128, Integer.MIN_VALUE, Long.MIN_VALUE, Long.MAX_VALUE})
  void decodesEverySupportedType(long number) throws CorruptDataException {
    boolean even = number % 2 == 0;
    Drawing drawing =
        new Drawing(
            even,
            (int) number,
            number,
            number / 3.0,
            "Größe 😀",
            new UUID(number, ~number),
            Color.GREEN,
            even ? null : number,
            List.of(new Circle(-5), new Point()),
            Set.of("a", ""),
            new TreeMap<>(Map.of(number, List.of(new byte[] {1, 2}, new byte[0], new byte[] {3}))),
            new long[] {number, 7},
            new int[] {(int) number},
            even ? new byte[] {4} : null,
            IntervalSet.ofRange(3, 9).add(20));
    assertThat(BinaryCodec.decode(BinaryCodec.encode(drawing, Drawing.class), Drawing.class))
        .usingRecursiveComparison()
        .isEqualTo(drawing);
  }

  @Test
  void keepsItsFormat() {
    assertThat(HexFormat.of().formatHex(encodeLabel()))
        .isEqualTo("0000000e" + "ac02" + "02" + "01026869" + "f1f804" + "f0caed24" + "0809");
  }

  @Test
  void refusesTruncatedAndExtendedInput() {
    byte[] encoded = encodeLabel();
    for (int length = 0; length <= encoded.length + 1; length++) {
      byte[] input = Arrays.copyOf(encoded, length);
      if (length != encoded.length) {
        assertThatThrownBy(() -> BinaryCodec.decode(input, Label.class))
            .isInstanceOf(CorruptDataException.class);
      }
    }
  }

  @Test
  void refusesInvalidFields() {
    assertRefused(BinaryCodec.encode(2, Integer.class), Boolean.class, "neither 0 nor 1");
    assertRefused(BinaryCodec.encode(1L << 32, Long.class), Integer.class, "exceeds 32 bits");
    assertRefused(BinaryCodec.encode(5, Integer.class), Shape.class, "tag 5 is unknown");
    assertRefused(BinaryCodec.encode(1 << 30, Integer.class), long[].class, "bytes that remain");
    assertRefused(BinaryCodec.encode(-1, Integer.class), byte[].class, "bytes that remain");
  }

  @Test
  void appliesTheChecksOfConstructors() {
    assertRefused(BinaryCodec.encode(101, Integer.class), Circle.class, "radius 101 exceeds 100");
    assertRefused(
        BinaryCodec.encode(new long[] {2, 1}, long[].class), IntervalSet.class, "increasing");
    record UncheckedId(String source, int timeline, long generation, long baseEpoch) {}
    for (UncheckedId id :
        List.of(new UncheckedId("../a", 1, 1, 0), new UncheckedId("a", 1, -1, 0))) {
      assertRefused(
          BinaryCodec.encode(id, UncheckedId.class), SequenceId.class, "not a sequence id");
    }
  }

  @Test
  void limitsTheDepthOfARecursiveType() throws CorruptDataException {
    record Node(@Nullable Node next) {}
    List<Node> chains = Stream.iterate(new Node(null), Node::new).limit(66).toList();
    assertThat(BinaryCodec.decode(BinaryCodec.encode(chains.get(64), Node.class), Node.class))
        .isEqualTo(chains.get(64));
    assertRefused(BinaryCodec.encode(chains.get(65), Node.class), Node.class, "more than 64 deep");
  }

  @Test
  void namesAnUnsupportedType() {
    assertThatThrownBy(
            () -> BinaryCodec.encode(new Unsupported(Optional.empty()), Unsupported.class))
        .hasMessage("java.util.Optional<java.lang.String> has no binary encoding");
  }

  private static byte[] encodeLabel() {
    return BinaryCodec.encode(
        new Label(300, new byte[] {8, 9}, "hi", Color.RED, new Point()), Label.class);
  }

  private static void assertRefused(byte[] input, Class<?> type, String expectedMessage) {
    assertThatThrownBy(() -> BinaryCodec.decode(input, type))
        .isInstanceOf(CorruptDataException.class)
        .hasMessageContaining(expectedMessage);
  }
}
