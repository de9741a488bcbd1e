package io.crosscut.protocol.config;

import io.crosscut.connector.config.SourceConfig;
import io.crosscut.platform.UsageException;
import java.nio.file.Path;
import java.util.List;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.node.ObjectNode;

/** The file of {@code restore --destination}, which has only the tables of connectors. */
public record DestinationFile() {
  /** Returns its tables, or throws a {@link UsageException} that names the line and the key. */
  public static List<SourceConfig> readTables(Path file) {
    return TomlFiles.parseFile(file, DestinationFile.class, DestinationFile::parseTables);
  }

  private static List<SourceConfig> parseTables(ObjectNode root, ObjectReader reader) {
    List<SourceConfig> tables = SourceTables.removeSources(root, reader);
    // This record has no component, so every remaining key is refused.
    DestinationFile _ = reader.readValue(root);
    ConfigValidator.validateSources(tables);
    return tables;
  }
}
