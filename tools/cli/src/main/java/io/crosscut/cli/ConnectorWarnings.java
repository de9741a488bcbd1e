package io.crosscut.cli;

import io.crosscut.connector.Connectors;
import io.crosscut.connector.config.SourceConfig;
import io.crosscut.connector.source.Source;
import io.crosscut.connector.source.SourceLimits;
import io.crosscut.platform.system.SystemClock;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.protocol.config.ClusterConfig;
import java.util.ArrayList;
import java.util.List;

/** Collects the {@link SourceLimits} of a configuration, without contacting a service. */
final class ConnectorWarnings {
  private ConnectorWarnings() {}

  static List<String> listWarnings(ClusterConfig config) {
    SourceKinds.requireOneKind(config);
    SourceKinds.requirePlaceable(config);
    boolean isPromotable = SourceKinds.findUnpromotableSource(config).isEmpty();
    List<String> warnings = new ArrayList<>();
    for (SourceConfig table : config.sources()) {
      try {
        // The source is not closed, because no method may precede isReady.
        Source source =
            Connectors.getByConfig(table)
                .createSource(() -> config, table.name(), new SystemClock(), new SystemDisk());
        warnings.addAll(SourceLimits.listWarnings(table.name(), source, isPromotable));
      } catch (RuntimeException | LinkageError e) {
        // createSource can need files of the agent's host.
        warnings.add(
            "the capabilities of source '%s' are not checked, because its connector cannot create it on this host: %s"
                .formatted(table.name(), e));
      }
    }
    return warnings;
  }
}
