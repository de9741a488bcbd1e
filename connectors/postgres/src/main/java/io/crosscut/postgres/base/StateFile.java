package io.crosscut.postgres.base;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crosscut.platform.Disk;
import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.platform.codec.Hashes;
import io.crosscut.platform.codec.Json;
import io.crosscut.platform.storage.AtomicFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import tools.jackson.core.JacksonException;

/** Stores the state of a {@link BackupDirectory} as a JSON object that ends with a checksum. */
final class StateFile {
  private static final String CHECKSUM_KEY = ",\"checksum\":";

  private StateFile() {}

  static void writeState(Disk disk, Path file, BackupDirectory.State state) throws IOException {
    String json = Json.MAPPER.writeValueAsString(state);
    AtomicFiles.replace(
        disk, file, UTF_8.encode(appendChecksum(json.substring(0, json.lastIndexOf('}')))));
  }

  static BackupDirectory.State readState(Path file) throws IOException {
    String text = new String(Files.readAllBytes(file), UTF_8);
    String fields = text.substring(0, Math.max(0, text.lastIndexOf(CHECKSUM_KEY)));
    if (!text.equals(appendChecksum(fields))) {
      throw new CorruptDataException(file + " fails its checksum, or its release stored none");
    }
    try {
      return Json.MAPPER.readValue(fields + "}", BackupDirectory.State.class);
    } catch (JacksonException e) {
      throw new CorruptDataException(file + " is damaged: " + e.getOriginalMessage());
    }
  }

  private static String appendChecksum(String fields) {
    byte[] bytes = fields.getBytes(UTF_8);
    return fields + CHECKSUM_KEY + Hashes.computeCrc32c(bytes, 0, bytes.length) + "}";
  }
}
