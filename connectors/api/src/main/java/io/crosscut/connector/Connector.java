package io.crosscut.connector;

import io.crosscut.connector.config.ClusterView;
import io.crosscut.connector.config.SourceConfig;
import io.crosscut.connector.source.Position;
import io.crosscut.connector.source.Source;
import io.crosscut.connector.source.SourceTopology;
import io.crosscut.platform.Clock;
import io.crosscut.platform.Disk;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Connects the backup to one family of services. {@link Connectors} finds each implementation
 * through {@code META-INF/services}, so it needs a public constructor without parameters. Every
 * process creates it, also a coordinator or a standby. See docs/connectors.md.
 */
public interface Connector {
  /** Returns NAME of the {@code [[NAME]]} tables that configure this connector's sources. */
  String getTableName();

  /** Returns the record into which each of those tables is read. */
  Class<? extends SourceConfig> getConfigType();

  /**
   * Returns the values of {@link SourceConfig#service}. The backup stores that value with each
   * source, and selects the connector of a saved cut by it.
   */
  Set<String> listServices();

  /**
   * Throws a {@link io.crosscut.platform.UsageException} if this connector's tables contradict each
   * other or {@code committedSources}. Contacts no service.
   *
   * @param committedSources this connector's sources in the topology that {@code cluster} is about
   *     to replace; otherwise empty
   */
  default void validateSources(ClusterView cluster, List<SourceTopology> committedSources) {}

  /**
   * Returns {@code position} as commands print it: a {@code Long}, a {@code String} or another
   * value with a JSON form.
   */
  Object describePosition(Position position);

  /**
   * Creates the source for an agent. This must neither contact nor change the service, because a
   * warm spare also calls it.
   *
   * @param cluster supplies the newest configuration, which always has {@code sourceName}
   */
  Source createSource(
      Supplier<? extends ClusterView> cluster, String sourceName, Clock clock, Disk disk);
}
