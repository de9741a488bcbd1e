package io.crosscut.postgres;

import io.crosscut.connector.Connector;
import io.crosscut.connector.config.ClusterView;
import io.crosscut.connector.restore.RestoreTarget;
import io.crosscut.connector.source.Position;
import io.crosscut.connector.source.Source;
import io.crosscut.connector.source.SourceTopology;
import io.crosscut.platform.Address;
import io.crosscut.platform.Clock;
import io.crosscut.platform.Disk;
import io.crosscut.platform.system.PortReservation;
import io.crosscut.postgres.restore.PostgresRestoreTarget;
import io.crosscut.postgres.source.PostgresSource;
import io.crosscut.postgres.wal.WalPosition;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/** Backs up an unmodified PostgreSQL server physically: a base backup, and then its WAL. */
public final class PostgresConnector implements Connector {
  @Override
  public String getTableName() {
    return "postgres";
  }

  @Override
  public Class<PostgresConfig> getConfigType() {
    return PostgresConfig.class;
  }

  @Override
  public Set<String> listServices() {
    return Set.of(PostgresConfig.SERVICE);
  }

  @Override
  public String describePosition(Position position) {
    return WalPosition.decodePosition(position).toString();
  }

  @Override
  public Source createSource(
      Supplier<? extends ClusterView> cluster, String sourceName, Clock clock, Disk disk) {
    return new PostgresSource(
        () -> cluster.get().getSource(sourceName, PostgresConfig.class),
        cluster.get().clusterId(),
        clock,
        disk);
  }

  @Override
  public RestoreTarget openRestoreTarget(Disk disk, Path directory, boolean isBulkLoad) {
    return new PostgresRestoreTarget(disk, directory);
  }

  /** The copy has production's roles, so the same role and password can back it up in turn. */
  @Override
  public PostgresConfig createRestoredConfig(
      SourceTopology source, ClusterView production, PortReservation ports) throws IOException {
    Optional<PostgresConfig> original =
        production.listSources(PostgresConfig.class).stream()
            .filter(config -> config.name().equals(source.name()))
            .findFirst();
    Address address = ports.allocateAddress();
    return new PostgresConfig(
        source.name(),
        address.host(),
        List.of(address),
        original.map(PostgresConfig::user).orElse("crosscut"),
        original.map(PostgresConfig::passwordFile).orElse(null),
        Path.of(source.name() + ".spool"),
        original.map(PostgresConfig::database).orElse(null),
        null,
        null,
        null,
        null,
        null);
  }
}
