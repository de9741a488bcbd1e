package io.crosscut.protocol.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import io.crosscut.platform.codec.BinaryCodec;
import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.platform.codec.UnsupportedFormatException;
import io.crosscut.platform.codec.UnsupportedFormatException.UnknownRootVariantException;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.message.SessionProtocol.Padding;
import io.crosscut.protocol.transport.WireCodec;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The types of this test are defined in {@code src/test/proto}. */
class BinaryCodecTest {
  private static final String LABEL_HEX = "0a020a00" + "12020809" + "1a026869" + "2002" + "28ac02";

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
      @Nullable List<Integer> widths,
      byte @Nullable [] preview) {}

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Label(long id, byte[] icon, @Nullable String text, Color color, Shape shape) {}

  private record Setting(long value) {}

  private record Node(@Nullable Node next) {}

  private record Incomplete(long newCount) {}

  @ParameterizedTest
  @ValueSource(longs = {0, 1, -1, 2, 127, 128, Integer.MIN_VALUE, Long.MIN_VALUE, Long.MAX_VALUE})
  void decodesEverySupportedType(long number) throws IOException {
    boolean isEven = number % 2 == 0;
    Drawing drawing =
        new Drawing(
            isEven,
            (int) number,
            number,
            number / 3.0,
            "Größe 😀",
            new UUID(number, ~number),
            Color.GREEN,
            isEven ? number : null,
            List.of(new Circle(-5), new Point()),
            Set.of("a", ""),
            new TreeMap<>(Map.of(number, List.of(new byte[] {1, 2}, new byte[0], new byte[3000]))),
            new long[] {number, 7},
            isEven ? List.of((int) number, 0).subList(0, number == 0 ? 0 : 2) : null,
            isEven ? new byte[0] : null);
    byte[] bytes = BinaryCodec.encode(drawing, Drawing.class);

    assertThat(BinaryCodec.decode(bytes, Drawing.class))
        .usingRecursiveComparison()
        .isEqualTo(drawing);
    assertThat(BinaryCodec.decode(new ByteArrayInputStream(bytes), Drawing.class))
        .usingRecursiveComparison()
        .isEqualTo(drawing);
  }

  @Test
  void takesTagsFromTheSchemaAndNotFromTheJavaOrder() {
    Label label = new Label(300, new byte[] {8, 9}, "hi", Color.RED, new Point());

    assertThat(HexFormat.of().formatHex(BinaryCodec.encode(label, Label.class)))
        .isEqualTo(LABEL_HEX);
  }

  @Test
  void skipsUnknownFieldsOfAMessageAndDefaultsAbsentOnes() throws IOException {
    String unknownFields = "3001" + "3a020102" + "410102030405060708";

    assertThat(decodeHex("0a020a00" + unknownFields + "2002", Label.class))
        .usingRecursiveComparison()
        .isEqualTo(new Label(0, new byte[0], null, Color.RED, new Point()));
  }

  @Test
  void refusesAnUnknownFieldOfAStoredTypeUnlessItIsReservedOrIgnorable() throws IOException {
    assertThat(decodeHex("0807" + "1001" + "c03e01", Setting.class)).isEqualTo(new Setting(7));
    assertThatThrownBy(() -> decodeHex("0807" + "1801", Setting.class))
        .isExactlyInstanceOf(UnsupportedFormatException.class)
        .hasMessageContaining("Setting has the field 3 of a later release");
  }

  @Test
  void refusesUnknownVariantsAndConstants() {
    assertThatThrownBy(() -> decodeHex("1a00", Shape.class))
        .isInstanceOf(UnknownRootVariantException.class);
    assertThatThrownBy(() -> decodeHex("0a021a00" + "2002", Label.class))
        .isExactlyInstanceOf(UnsupportedFormatException.class)
        .hasMessageContaining("Shape has the variant 3");
    assertThatThrownBy(() -> decodeHex("0a020a00" + "2003", Label.class))
        .isExactlyInstanceOf(UnsupportedFormatException.class)
        .hasMessageContaining("Color has the constant 3");
  }

  @Test
  void refusesInputThatEndsWithinAFieldOrBeforeARequiredOne() {
    int requiredBytes = LABEL_HEX.indexOf("28ac02") / 2;
    byte[] encoded = HexFormat.of().parseHex(LABEL_HEX);
    for (int length = 0; length <= encoded.length + 1; length++) {
      if (length != encoded.length && length != requiredBytes) {
        assertCorrupt(HexFormat.of().formatHex(Arrays.copyOf(encoded, length)), Label.class, "");
      }
    }
  }

  @Test
  void refusesInvalidFields() {
    assertCorrupt("0a00", Circle.class, "field 1 has the wire type 2");
    assertCorrupt("0a000a00", Shape.class, "bytes follow the variant");
    assertCorrupt("", Shape.class, "has no variant");
    assertCorrupt("3201ff", Drawing.class, "a UUID has 1 bytes");
    assertCorrupt("628080808004", Drawing.class, "ended unexpectedly");
    assertCorrupt("728080808004", Drawing.class, "ended unexpectedly");
    assertCorrupt("72ffffffff0f", Drawing.class, "negative size");
  }

  @Test
  void appliesTheChecksOfConstructors() {
    assertCorrupt("0865", Circle.class, "radius 101 exceeds 100");
    assertCorrupt("0a020201", IntervalSet.class, "increasing");
    assertCorrupt("0a042e2e2f61", SequenceId.class, "'../a.0.0.0' is not a sequence id");
    assertCorrupt("0a0161" + "18ffffffffffffffffff01", SequenceId.class, "not a sequence id");
  }

  @Test
  void limitsTheDepthOfARecursiveType() throws IOException {
    List<Node> chains = Stream.iterate(new Node(null), Node::new).limit(66).toList();

    assertThat(BinaryCodec.decode(BinaryCodec.encode(chains.get(64), Node.class), Node.class))
        .isEqualTo(chains.get(64));
    assertCorrupt(
        HexFormat.of().formatHex(BinaryCodec.encode(chains.get(65), Node.class)),
        Node.class,
        "more than 64 deep");
  }

  @Test
  void namesAComponentThatTheSchemaLacks() {
    assertThatThrownBy(() -> BinaryCodec.encode(new Incomplete(1), Incomplete.class))
        .hasMessageContaining("Incomplete in src/main/proto lacks newCount");
  }

  @Test
  void allocatesAPayloadOnlyOnceOnItsWayThroughAConnection() throws IOException {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    Padding padding = new Padding(new byte[4 << 20]);
    long allocatedBytes = 0;
    // The first round loads classes.
    for (int round = 0; round < 2; round++) {
      long startBytes = threads.getCurrentThreadAllocatedBytes();
      ByteBuf buffer =
          WireCodec.joinBodies(
              List.of(BinaryCodec.encodeFields(padding, ProtocolMessage.class)),
              ByteBufAllocator.DEFAULT);
      WireCodec.decodeBody(buffer.skipBytes(Integer.BYTES), ProtocolMessage.class);
      buffer.release();
      allocatedBytes = threads.getCurrentThreadAllocatedBytes() - startBytes;
    }

    assertThat(allocatedBytes).isBetween(4L << 20, 5L << 20);
  }

  private static <T> T decodeHex(String hex, Class<T> type) throws IOException {
    return BinaryCodec.decode(HexFormat.of().parseHex(hex), type);
  }

  private static void assertCorrupt(String hex, Class<?> type, String expectedMessage) {
    assertThatThrownBy(() -> decodeHex(hex, type))
        .as(hex)
        .isInstanceOf(CorruptDataException.class)
        .hasMessageContaining(expectedMessage);
    assertThatThrownBy(
            () -> BinaryCodec.decode(new ByteArrayInputStream(HexFormat.of().parseHex(hex)), type))
        .as(hex)
        .isInstanceOf(CorruptDataException.class);
  }
}
