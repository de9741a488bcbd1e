package io.crosscut.historycheck.observer;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crosscut.historycheck.history.Element;
import io.crosscut.historycheck.history.ElementKey;
import io.crosscut.historycheck.support.Json;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** The hash of a whole dump, and those of its elements that belong to the run. */
record DumpExtract(String sha256, long lineCount, List<Element> elements) {
  /** Reads a dump in one pass. The lines of other traffic are hashed, but not parsed or kept. */
  static DumpExtract readDump(InputStream dump, String runId) throws IOException {
    MessageDigest digest = Element.createSha256();
    var reader =
        new BufferedReader(new InputStreamReader(new DigestInputStream(dump, digest), UTF_8));
    List<Element> elements = new ArrayList<>();
    long lineCount = 0;
    for (String line = reader.readLine(); line != null; line = reader.readLine()) {
      lineCount++;
      // A dump that fails can end within a line; its exit code reports that.
      if ((line.contains(runId) || line.contains("\"" + ElementKey.START_OFFSET + "\""))
          && line.endsWith("}")) {
        elements.add(parseElement(Json.MAPPER.readTree(line)));
      }
    }
    return new DumpExtract(HexFormat.of().formatHex(digest.digest()), lineCount, elements);
  }

  private static Element parseElement(JsonNode line) {
    String kind = line.required("kind").asString();
    JsonNode name = line.required("key");
    var key =
        new ElementKey(
            line.required("stream").asString(), kind, name.isNull() ? "" : name.asString());
    JsonNode offset = line.required("offset");
    return switch (kind) {
      case ElementKey.GROUP_OFFSET -> new Element(key, offset.asString(), null);
      case ElementKey.START_OFFSET -> new Element(key, null, offset.asLong());
      default ->
          new Element(
              key,
              Element.formatFingerprint(
                  line.required("size").asLong(), line.required("sha256").asString()),
              offset.isNull() ? null : offset.asLong());
    };
  }
}
