package io.crosscut.systemtests.formats;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.platform.codec.BinaryCodec;
import io.crosscut.platform.codec.Release1Converter;
import io.crosscut.platform.codec.Schema;
import io.crosscut.protocol.marker.MarkerEntry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Reads random values that the codecs of release 1.0.0 encoded. A line of the file has the layout,
 * the encoding, those bytes, the equal message, and what 1.0.0 computed as the hash of a marker.
 */
public class Release1ValuesTest {
  /** A line of the file. */
  public record OldValue(
      Class<?> type, boolean isCbor, byte[] oldBytes, byte[] newBytes, long markerHash) {
    public Object decodeValue(byte[] bytes) throws IOException {
      return BinaryCodec.decode(isCbor ? Release1Converter.convertCbor(bytes, type) : bytes, type);
    }
  }

  public static List<OldValue> listValues() {
    try {
      return Files.readAllLines(Path.of("src/test/resources/release-1.0.0-values.txt")).stream()
          .map(line -> line.split(" ", -1))
          .map(
              words ->
                  new OldValue(
                      findRoot(words[0]),
                      words[1].equals("cbor"),
                      HexFormat.of().parseHex(words[2]),
                      HexFormat.of().parseHex(words[3]),
                      Long.parseLong(words[4])))
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Class<?> findRoot(String layout) {
    return EncodedTypes.ROOTS.stream()
        .filter(type -> layout.equals(Schema.getSchema(type).release1Layout()))
        .findFirst()
        .orElseThrow(
            () -> new AssertionError("no decoded type has the release_1_layout " + layout));
  }

  @Test
  void decodesEachValueLikeItsMessage() throws IOException {
    for (OldValue value : listValues()) {
      assertThat(value.decodeValue(value.oldBytes))
          .usingRecursiveComparison()
          .isEqualTo(BinaryCodec.decode(value.newBytes, value.type));
    }
  }

  @Test
  void keepsTheHashOfAMarker() throws IOException {
    List<OldValue> markers =
        listValues().stream().filter(value -> value.type == MarkerEntry.class).toList();
    assertThat(markers).hasSizeGreaterThan(5);
    for (OldValue value : markers) {
      assertThat(((MarkerEntry) value.decodeValue(value.oldBytes)).computeHash())
          .isEqualTo(value.markerHash);
    }
  }
}
