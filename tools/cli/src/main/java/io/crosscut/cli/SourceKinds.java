package io.crosscut.cli;

import io.crosscut.connector.Connector;
import io.crosscut.connector.Connectors;
import io.crosscut.connector.config.SourceConfig;
import io.crosscut.connector.external.CutClosure;
import io.crosscut.connector.restore.PlacementSupport;
import io.crosscut.connector.restore.ServerConnector;
import io.crosscut.platform.UsageException;
import io.crosscut.platform.system.SystemClock;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.protocol.config.ClusterConfig;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/** Refuses what the connectors of a cluster's sources do not support. */
final class SourceKinds {
  private SourceKinds() {}

  static Optional<? extends SourceConfig> findUnpromotableSource(ClusterConfig config) {
    return config.sources().stream()
        .filter(table -> Connectors.getByConfig(table) instanceof ServerConnector)
        .findFirst();
  }

  /** Throws a {@link UsageException} if a source cannot be promoted, or followed for that. */
  static void requirePromotable(ClusterConfig config) {
    Optional<? extends SourceConfig> table = findUnpromotableSource(config);
    if (table.isPresent()) {
      throw new UsageException(
          "source '%s' is restored into a running server, so it has no warm copy and no promotion; use 'crosscut restore --destination FILE'"
              .formatted(table.get().name()));
    }
  }

  /** Throws a {@link UsageException} if {@code config} has hosts that cannot run all sources. */
  static void requirePlaceable(ClusterConfig config) {
    for (SourceConfig table : config.sources()) {
      if (!config.hosts().isEmpty()
          && !(Connectors.getByConfig(table) instanceof PlacementSupport)) {
        throw new UsageException(
            "failover hosts cannot run source '%s'; remove the [[host]] tables"
                .formatted(table.name()));
      }
    }
  }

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
