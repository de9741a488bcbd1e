package io.crosscut.protocol.config;

import io.crosscut.connector.Connector;
import io.crosscut.connector.Connectors;
import io.crosscut.connector.config.SourceConfig;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.node.ObjectNode;

/** Reads and writes the tables that connectors define, which {@link ClusterConfig} cannot name. */
final class SourceTables {
  private SourceTables() {}

  static List<String> listTableNames() {
    return Connectors.listInstalled().stream().map(Connector::getTableName).toList();
  }

  /** Removes the connectors' tables from {@code root}, and returns their content. */
  static List<SourceConfig> removeSources(ObjectNode root, ObjectReader reader) {
    List<SourceConfig> sources = new ArrayList<>();
    for (Connector connector : Connectors.listInstalled()) {
      String tableName = connector.getTableName();
      JsonNode tables = root.remove(tableName);
      if (tables != null) {
        DurationKey.convertTables(tables, tableName, connector.getConfigType());
        try {
          SourceConfig[] content =
              reader.forType(connector.getConfigType().arrayType()).readValue(tables);
          sources.addAll(List.of(content));
        } catch (JacksonException e) {
          throw e.prependPath(ClusterConfig.class, tableName);
        }
      }
    }
    return List.copyOf(sources);
  }

  static void addSources(ObjectNode root, List<? extends SourceConfig> sources) {
    for (SourceConfig source : sources) {
      JsonNode table = TomlFiles.MAPPER.valueToTree(source);
      root.withArrayProperty(getTableName(source)).add(table);
    }
  }

  static String getTableName(SourceConfig source) {
    return Connectors.getByConfig(source).getTableName();
  }
}
