package io.crosscut.postgres.base;

import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.platform.codec.Json;
import io.crosscut.platform.codec.UnsupportedFormatException;
import io.crosscut.postgres.wal.WalFormat;
import java.io.IOException;
import java.util.SortedMap;
import tools.jackson.core.JacksonException;

/**
 * What a restore needs to know about the server of a base backup. It is stored as JSON.
 *
 * @param formatVersion the version of all records of the source, as docs/reference/postgres.md
 *     specifies them
 * @param settings those on which a recovery depends, which can be outside the data directory
 */
public record ServerDescription(
    int formatVersion, WalFormat walFormat, SortedMap<String, String> settings) {
  public static final int FORMAT_VERSION = 1;

  static ServerDescription decodeJson(String json) throws IOException {
    try {
      int version = Json.MAPPER.readTree(json).path("format_version").asInt();
      if (version != FORMAT_VERSION) {
        throw new UnsupportedFormatException(
            "the PostgreSQL backup has format version %d, and this release reads version %d"
                .formatted(version, FORMAT_VERSION));
      }
      return Json.MAPPER.readValue(json, ServerDescription.class);
    } catch (JacksonException e) {
      throw new CorruptDataException("the description of a PostgreSQL server is invalid: " + e);
    }
  }

  public String encodeJson() {
    return Json.MAPPER.writeValueAsString(this);
  }
}
