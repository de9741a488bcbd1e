package io.crosscut.bench.workload.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crosscut.platform.codec.Json;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.io.JsonStringEncoder;

/**
 * The header of {@link Payloads} as the first fields of a JSON object: {@code id}, with the run id,
 * the write id and their hash in hexadecimal, and {@code refs}. A binary header never starts with
 * {@link #ID_PREFIX}, because the top bytes of its write id are 0.
 */
public final class JsonHeader {
  private static final String ID_PREFIX = "{\"id\":\"";
  private static final String REFERENCES_PREFIX = ",\"refs\":[{\"key\":";
  private static final int ID_END = ID_PREFIX.length() + 32;
  private static final HexFormat HEX = HexFormat.of();

  private JsonHeader() {}

  /** Returns the text up to the end of the last field. */
  public static StringBuilder formatHeader(
      int runId, long writeId, List<Payloads.Reference> references) {
    StringBuilder text =
        new StringBuilder(ID_PREFIX)
            .append(HEX.toHexDigits(runId))
            .append(HEX.toHexDigits(writeId))
            .append(HEX.toHexDigits(Payloads.hashIdentity(runId, writeId)))
            .append('"');
    String prefix = REFERENCES_PREFIX;
    for (Payloads.Reference reference : references) {
      JsonStringEncoder.getInstance()
          .quoteAsString(new String(reference.key(), UTF_8), text.append(prefix).append('"'));
      text.append("\",\"checksum\":\"").append(HEX.toHexDigits(reference.checksum())).append("\"}");
      prefix = ",{\"key\":";
    }
    return references.isEmpty() ? text : text.append(']');
  }

  static boolean isJson(byte[] payload) {
    return payload.length > ID_END && hasText(payload, 0, ID_PREFIX);
  }

  /** Returns the bytes of {@code id}, or zeros if it is not hexadecimal. */
  static byte[] readId(byte[] payload) {
    try {
      return HEX.parseHex(
          new String(payload, ID_PREFIX.length(), ID_END - ID_PREFIX.length(), UTF_8));
    } catch (IllegalArgumentException _) {
      return new byte[ID_END];
    }
  }

  static @Nullable String readReferencedKey(byte[] payload) {
    if (!hasText(payload, ID_END + 1, REFERENCES_PREFIX)) {
      return null;
    }
    int keyStart = ID_END + 1 + REFERENCES_PREFIX.length();
    try (JsonParser parser =
        Json.MAPPER.createParser(payload, keyStart, payload.length - keyStart)) {
      parser.nextToken();
      return parser.getString();
    } catch (JacksonException _) {
      return null;
    }
  }

  private static boolean hasText(byte[] payload, int offset, String text) {
    for (int index = 0; index < text.length(); index++) {
      if (offset + index >= payload.length || payload[offset + index] != text.charAt(index)) {
        return false;
      }
    }
    return true;
  }
}
