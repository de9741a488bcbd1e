package io.crosscut.simulation;

import io.crosscut.connector.Connectors;
import io.crosscut.connector.config.SourceConfig;
import io.crosscut.platform.codec.Json;
import io.crosscut.protocol.config.ClusterConfig;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import tools.jackson.databind.node.ObjectNode;

/**
 * Converts a configuration to and from a tree that a test can edit, with the tables of its sources.
 */
public final class ConfigTrees {
  private static final Map<String, Class<? extends SourceConfig>> SOURCE_TYPES = new TreeMap<>();

  static {
    SOURCE_TYPES.put("simulated", SimulatedClusters.SimulatedSource.class);
    Connectors.listInstalled()
        .forEach(
            connector -> SOURCE_TYPES.put(connector.getTableName(), connector.getConfigType()));
  }

  private ConfigTrees() {}

  public static ObjectNode toTree(ClusterConfig config) {
    ObjectNode tree = Json.MAPPER.valueToTree(config);
    SOURCE_TYPES.forEach(
        (tableName, type) ->
            tree.set(tableName, Json.MAPPER.valueToTree(config.listSources(type))));
    return tree;
  }

  public static ClusterConfig fromTree(ObjectNode tree) {
    ObjectNode remainder = tree.deepCopy();
    List<SourceConfig> sources = new ArrayList<>();
    SOURCE_TYPES.forEach(
        (tableName, type) ->
            remainder
                .remove(tableName)
                .forEach(table -> sources.add(Json.MAPPER.treeToValue(table, type))));
    return Json.MAPPER.treeToValue(remainder, ClusterConfig.class).withSources(sources);
  }
}
