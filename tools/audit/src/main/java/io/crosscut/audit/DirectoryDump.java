package io.crosscut.audit;

import io.crosscut.connector.Connector;
import io.crosscut.connector.Connectors;
import io.crosscut.connector.audit.DumpSupport;
import io.crosscut.connector.audit.DumpSupport.DumpOptions;
import io.crosscut.platform.UsageException;
import io.crosscut.protocol.config.ConfigFiles;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;

/** Prints the sources in a directory through their connectors. */
public final class DirectoryDump {
  private DirectoryDump() {}

  /**
   * Throws a {@link UsageException} if the output would be empty, or would omit a restored source.
   */
  public static void writeJsonLines(Path directory, DumpOptions options, OutputStream output)
      throws IOException {
    boolean hasSources = false;
    for (Connector connector : Connectors.listInstalled()) {
      if (!(connector instanceof DumpSupport)) {
        requireNoSource(directory, connector);
      }
    }
    for (Connector connector : Connectors.listInstalled()) {
      hasSources |=
          connector instanceof DumpSupport support
              && support.dumpDirectory(directory, options, output);
    }
    if (!hasSources) {
      throw new UsageException(
          directory
              + " contains no source's data; name a source's data_directory or the output of a"
              + " restore");
    }
  }

  private static void requireNoSource(Path directory, Connector connector) {
    Path configFile = directory.resolve(ConfigFiles.FILE_NAME);
    if (Files.exists(configFile)
        && !ConfigFiles.read(configFile).listSources(connector.getConfigType()).isEmpty()) {
      throw new UsageException(
          "%s has a [[%s]] source, whose connector does not support 'dump'; name the directory of another source"
              .formatted(directory, connector.getTableName()));
    }
  }
}
