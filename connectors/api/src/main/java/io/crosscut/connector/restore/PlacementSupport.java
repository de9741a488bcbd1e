package io.crosscut.connector.restore;

import io.crosscut.connector.Connector;
import io.crosscut.connector.config.ClusterView;
import io.crosscut.connector.config.SourceConfig;
import io.crosscut.connector.source.SourceTopology;
import io.crosscut.platform.Address;
import io.crosscut.platform.Disk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** A connector whose sources can be promoted onto separate hosts (rule 30). */
public interface PlacementSupport extends Connector {
  /**
   * Where a promoted source is served. Every host computes the same value.
   *
   * @param httpAddress for metrics; null for the default
   * @param restoreId differs between two promotions
   */
  record SourcePlacement(Address address, @Nullable Address httpAddress, UUID restoreId) {}

  /** Acts like {@link #createRestoredConfig}, with a result that depends only on the arguments. */
  SourceConfig createPlacedConfig(
      SourceTopology source, ClusterView production, SourcePlacement placement);

  @Override
  HostRestoreTarget openRestoreTarget(Disk disk, Path directory, boolean isBulkLoad)
      throws IOException;
}
