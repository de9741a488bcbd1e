package io.crosscut.postgres.restore;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.crosscut.connector.restore.RebuildSupport.Request;
import io.crosscut.connector.source.RebuildOrigin;
import io.crosscut.platform.UsageException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/**
 * The data directory of {@code crosscut restore --source}, whose origin the server shows as a
 * setting.
 */
public final class PostgresRebuild {
  public static final String ORIGIN_SETTING = "crosscut.rebuild_origin";

  /** The server reads this file even if its other settings are outside the data directory. */
  static final String SETTINGS_FILE = "postgresql.auto.conf";

  private PostgresRebuild() {}

  public static Path getDataDirectory(Request request) {
    return request.outputDirectory().resolve(request.source().name());
  }

  /** See {@link io.crosscut.connector.restore.RebuildSupport#inspectDataDirectory}. */
  public static Optional<RebuildOrigin> inspectDirectory(Request request) throws IOException {
    Path directory = getDataDirectory(request);
    if (!Files.exists(directory)) {
      return Optional.empty();
    }
    Path file = directory.resolve(SETTINGS_FILE);
    return Optional.of(
        RebuildOrigin.findIn(Files.exists(file) ? Files.readString(file, ISO_8859_1) : "")
            .filter(
                origin ->
                    origin.replacesGeneration(
                        request.origin().timeline(), request.origin().generation()))
            .orElseThrow(
                () ->
                    new UsageException(
                        directory + " exists; move it elsewhere, or choose another --output")));
  }

  static String formatSetting(RebuildOrigin origin) {
    return "%s = '%s'\n".formatted(ORIGIN_SETTING, origin.formatText());
  }
}
