package io.crosscut.postgres;

import io.crosscut.connector.Connector;
import io.crosscut.connector.audit.RecoverySupport;
import io.crosscut.connector.config.ClusterView;
import io.crosscut.connector.external.WaitSupport;
import io.crosscut.connector.restore.RebuildSupport;
import io.crosscut.connector.restore.RestoreTarget;
import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.Position;
import io.crosscut.connector.source.RebuildOrigin;
import io.crosscut.connector.source.Source;
import io.crosscut.connector.source.SourceTopology;
import io.crosscut.externalclient.ExternalDependency;
import io.crosscut.externalclient.PositionDependency;
import io.crosscut.platform.Address;
import io.crosscut.platform.Clock;
import io.crosscut.platform.Disk;
import io.crosscut.platform.OutputPaths;
import io.crosscut.platform.system.PortReservation;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.postgres.restore.PostgresRebuild;
import io.crosscut.postgres.restore.PostgresRecovery;
import io.crosscut.postgres.restore.PostgresRestoreTarget;
import io.crosscut.postgres.source.PostgresSource;
import io.crosscut.postgres.wal.WalPosition;
import io.crosscut.postgresclient.PostgresTokens;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Backs up an unmodified PostgreSQL server physically: a base backup, and then its WAL. */
public final class PostgresConnector
    implements Connector, RebuildSupport, RecoverySupport, WaitSupport {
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
  public MarkerContent decodeContent(Marker marker) {
    WalPosition end = WalPosition.decodeMarker(marker);
    long streamId = PostgresTokens.computeStreamId(end.probe().systemIdentifier());
    Set<Long> claimedIds = end.listStreamIds();
    return new MarkerContent() {
      @Override
      public Presence findDependency(ExternalDependency dependency) {
        if (dependency.streamId() != streamId) {
          return Presence.FOREIGN;
        }
        return dependency instanceof PositionDependency position
            ? end.findPresence(position)
            : Presence.ABSENT;
      }

      @Override
      public boolean claimsDependency(ExternalDependency dependency) {
        return dependency instanceof PositionDependency position
            && claimedIds.contains(position.computeRunStreamId());
      }
    };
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

  @Override
  public Recovery prepareRecovery(Path directory, SourceTopology source) throws IOException {
    try (PostgresRestoreTarget target = new PostgresRestoreTarget(new SystemDisk(), directory)) {
      return new PostgresRecovery(
          directory.resolve(source.name()),
          target.readWalEndLsn(source.name()),
          System.getenv().getOrDefault("PATH", ""));
    }
  }

  @Override
  public Path getDataDirectory(Request request) {
    return PostgresRebuild.getDataDirectory(request);
  }

  @Override
  public Optional<RebuildOrigin> inspectDataDirectory(Disk disk, Request request)
      throws IOException {
    return PostgresRebuild.inspectDirectory(request);
  }

  /** Prepared transactions stay prepared, for their transaction manager. */
  @Override
  public RestoreTarget openRebuildTarget(Disk disk, Request request, LaterRecords laterRecords) {
    return new PostgresRestoreTarget(disk, request.outputDirectory(), request);
  }

  @Override
  public List<String> describeManualStarts(Path outputDirectory) {
    String[] names = outputDirectory.toFile().list();
    return Stream.of(names == null ? new String[0] : names)
        .sorted()
        .map(outputDirectory::resolve)
        .filter(directory -> Files.exists(directory.resolve("PG_VERSION")))
        .map(
            directory ->
                "Give %1$s to PostgreSQL's user, who starts it with: pg_ctl start --pgdata %1$s%2$s"
                    .formatted(OutputPaths.quoteForShell(directory), formatOmissions(directory)))
        .toList();
  }

  private static String formatOmissions(Path dataDirectory) {
    Path file = dataDirectory.resolve(PostgresRestoreTarget.OMISSIONS_FILE);
    try {
      return Files.readAllLines(file).stream()
          .map(line -> "\n  " + line)
          .collect(Collectors.joining());
    } catch (NoSuchFileException _) {
      // An earlier release has restored this directory.
      return "";
    } catch (IOException e) {
      return "\n  Cannot read " + file + ", which lists what the copy lacks: " + e;
    }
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
        null,
        original.map(PostgresConfig::newBaseWalBytes).orElse(null));
  }
}
