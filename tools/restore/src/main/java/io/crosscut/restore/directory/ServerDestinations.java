package io.crosscut.restore.directory;

import static java.util.Objects.requireNonNullElse;

import io.crosscut.connector.Connector;
import io.crosscut.connector.Connectors;
import io.crosscut.connector.config.SourceConfig;
import io.crosscut.connector.restore.ServerConnector;
import io.crosscut.connector.restore.StagedSource;
import io.crosscut.connector.source.BlobReference;
import io.crosscut.connector.source.MutationVisitor;
import io.crosscut.connector.source.SourceTopology;
import io.crosscut.platform.Disk;
import io.crosscut.platform.UsageException;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.restore.staging.StagingStore;
import io.crosscut.restore.staging.StagingTarget;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Loads the sources of every {@link ServerConnector} into the servers of {@code --destination}. */
final class ServerDestinations {
  private static final String STATE_SUFFIX = ".load";

  private record StagedCut(SourceTopology topology, StagingStore store, @Nullable Instant endedAt)
      implements StagedSource {
    @Override
    public SourceTopology getTopology() {
      return topology;
    }

    @Override
    public Optional<Instant> getCutEndTime() {
      return Optional.ofNullable(endedAt);
    }

    @Override
    public void scanStream(int streamIndex, MutationVisitor visitor) throws IOException {
      store.scanStream(streamIndex, visitor);
    }

    @Override
    public InputStream openBlob(BlobReference blob) throws IOException {
      return store.openBlob(blob);
    }
  }

  private final Disk disk;
  private final Path directory;
  private final List<SourceConfig> tables;
  private final boolean loadsSources;

  /** With null as {@code tables}, every source stays staged. */
  ServerDestinations(Disk disk, Path directory, @Nullable List<SourceConfig> tables) {
    this.disk = disk;
    this.directory = directory;
    this.tables = requireNonNullElse(tables, List.of());
    loadsSources = tables != null;
  }

  /** Returns whether {@code source} is loaded into a server of {@code --destination}. */
  boolean isLoaded(SourceTopology source) {
    return loadsSources && Connectors.getBySource(source) instanceof ServerConnector;
  }

  /** Returns the table of {@code source}, which has a {@link ServerConnector}. */
  SourceConfig getDestination(SourceTopology source) {
    Connector connector = Connectors.getBySource(source);
    return tables.stream()
        .filter(table -> table.name().equals(source.name()))
        .filter(connector.getConfigType()::isInstance)
        .findFirst()
        .orElseThrow(
            () ->
                new UsageException(
                    ("source '%s' can only be restored into a running server; run 'crosscut restore"
                            + " --destination FILE' with a [[%s]] table of that name in FILE")
                        .formatted(source.name(), connector.getTableName())));
  }

  /** Throws a {@link UsageException} unless all of {@code sources} can be loaded. */
  void validateDestinations(ClusterConfig production, List<SourceTopology> sources)
      throws IOException {
    List<SourceTopology> serverSources = selectServerSources(sources);
    List<SourceConfig> destinations = serverSources.stream().map(this::getDestination).toList();
    for (SourceConfig table : tables) {
      if (!destinations.contains(table)) {
        throw new UsageException(
            "the table '%s' of --destination matches none of the cut's sources that need one: %s"
                .formatted(table.name(), destinations.stream().map(SourceConfig::name).toList()));
      }
    }
    for (SourceTopology source : serverSources) {
      getConnector(source)
          .validateDestination(getDestination(source), production, getStateDirectory(source));
    }
  }

  /** Loads the staged ones of {@code sources}, and returns the connectors' warnings. */
  List<String> loadSources(
      List<SourceTopology> sources, StagingTarget staging, @Nullable Instant endedAt)
      throws IOException {
    List<String> warnings = new ArrayList<>();
    for (SourceTopology source : selectServerSources(sources)) {
      disk.createDirectories(getStateDirectory(source));
      warnings.addAll(
          getConnector(source)
              .loadSource(
                  new StagedCut(source, staging.openSource(source), endedAt),
                  getDestination(source),
                  getStateDirectory(source)));
    }
    return warnings;
  }

  /** Deletes the staged data and the connectors' files, once the restore is complete. */
  void deleteStagedSources(List<SourceTopology> sources) throws IOException {
    try (StagingTarget staging = new StagingTarget(disk, directory)) {
      for (SourceTopology source : selectServerSources(sources)) {
        staging.deleteSource(source.name());
        disk.deleteRecursively(getStateDirectory(source));
      }
    }
  }

  private Path getStateDirectory(SourceTopology source) {
    return directory.resolve(source.name() + STATE_SUFFIX);
  }

  private List<SourceTopology> selectServerSources(List<SourceTopology> sources) {
    return sources.stream().filter(this::isLoaded).toList();
  }

  private static ServerConnector getConnector(SourceTopology source) {
    return (ServerConnector) Connectors.getBySource(source);
  }
}
