package io.crosscut.cli;

import io.crosscut.connector.Connector;
import io.crosscut.connector.Connectors;
import io.crosscut.connector.config.SourceConfig;
import io.crosscut.connector.external.CutClosure;
import io.crosscut.platform.UsageException;
import io.crosscut.platform.system.SystemClock;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.protocol.config.ClusterConfig;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/** Checks that the sources of a cluster agree on who chooses their markers. */
final class SourceKinds {
  private SourceKinds() {}

  /**
   * Throws a {@link UsageException} if only some sources have {@link CutClosure}. A closure needs
   * every source, so such a cluster would save no cut.
   */
  static void requireOneKind(ClusterConfig config) {
    Map<Connector, SourceConfig> tablesByConnector = new LinkedHashMap<>();
    config
        .sources()
        .forEach(table -> tablesByConnector.putIfAbsent(Connectors.getByConfig(table), table));
    Map<Boolean, String> namesByClosure = new HashMap<>();
    tablesByConnector.forEach(
        (connector, table) -> {
          try {
            namesByClosure.putIfAbsent(
                connector.createSource(
                        () -> config, table.name(), new SystemClock(), new SystemDisk())
                    instanceof CutClosure,
                table.name());
          } catch (RuntimeException | LinkageError _) {
            // createSource can need files of its agent's host; ConnectorWarnings reports that.
          }
        });
    if (namesByClosure.size() > 1) {
      throw new UsageException(
          "source '%s' is an external server, and source '%s' places its own markers; back them up in separate clusters"
              .formatted(namesByClosure.get(true), namesByClosure.get(false)));
    }
  }
}
