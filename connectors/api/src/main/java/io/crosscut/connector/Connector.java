package io.crosscut.connector;

import io.crosscut.connector.config.ClusterView;
import io.crosscut.connector.config.SourceConfig;
import io.crosscut.connector.restore.RestoreTarget;
import io.crosscut.connector.source.Position;
import io.crosscut.connector.source.Source;
import io.crosscut.connector.source.SourceTopology;
import io.crosscut.platform.Clock;
import io.crosscut.platform.Disk;
import io.crosscut.platform.system.PortReservation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Connects the backup to one family of services. {@link Connectors} finds each implementation
 * through {@code META-INF/services}, so it needs a public constructor without parameters. Every
 * process creates it, also a coordinator or a standby. It can also implement the interfaces of
 * {@code io.crosscut.connector.audit}. See docs/reference/connectors.md.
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
   * warm spare also calls it. So do commands, which only test the interfaces of the result and do
   * not close it.
   *
   * @param cluster supplies the newest configuration, which always has {@code sourceName}
   */
  Source createSource(
      Supplier<? extends ClusterView> cluster, String sourceName, Clock clock, Disk disk);

  /**
   * Opens this connector's part of the output {@code directory}, which no other restore uses. Keeps
   * each source under its name there, and creates nothing before {@link RestoreTarget#openSource}.
   *
   * @param isBulkLoad true for one long load, and false for a warm copy
   */
  RestoreTarget openRestoreTarget(Disk disk, Path directory, boolean isBulkLoad) throws IOException;

  /**
   * Returns whether {@link RestoreTarget#openSource} still finds a source's data and progress after
   * {@link RestoreTarget#completeRestore} has started. If so, a repeated command verifies them.
   */
  default boolean canVerifyCompletedRestore() {
    return false;
  }

  /**
   * Returns the table of a restored source, with paths relative to the output directory, and only
   * loopback addresses from {@code ports}.
   *
   * @param production may lack {@code source}; the result must not refer to its services
   */
  SourceConfig createRestoredConfig(
      SourceTopology source, ClusterView production, PortReservation ports) throws IOException;

  /**
   * Says how the operator starts each of this connector's copies in {@code outputDirectory}, the
   * result of a restore or a promotion, if no {@code crosscut} command runs their servers.
   */
  default List<String> describeManualStarts(Path outputDirectory) {
    return List.of();
  }

  /** Returns when the promoted service of {@code sourceName} accepts requests. */
  default void awaitService(ClusterView cluster, String sourceName) throws IOException {}
}
