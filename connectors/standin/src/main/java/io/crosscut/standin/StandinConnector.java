package io.crosscut.standin;

import io.crosscut.connector.Connector;
import io.crosscut.connector.config.ClusterView;
import io.crosscut.connector.source.LogPosition;
import io.crosscut.connector.source.Position;
import io.crosscut.connector.source.SourceTopology;
import io.crosscut.platform.Clock;
import io.crosscut.platform.Disk;
import io.crosscut.standin.log.MappedControlBlockDirectory;
import io.crosscut.standin.store.FlushedStateReader;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The connector of the stand-in database, queue and object store. */
public final class StandinConnector implements Connector {
  private static final Set<String> SERVICES =
      Stream.of(ServiceType.values())
          .map(ServiceType::toString)
          .collect(Collectors.toUnmodifiableSet());

  @Override
  public String getTableName() {
    return "standin";
  }

  @Override
  public Class<StandinConfig> getConfigType() {
    return StandinConfig.class;
  }

  @Override
  public Set<String> listServices() {
    return SERVICES;
  }

  @Override
  public void validateSources(ClusterView cluster, List<SourceTopology> committedSources) {
    RoutingGuard.checkRouting(
        committedSources.stream().flatMap(source -> source.streams().stream()).toList(),
        ServiceDirectories.fromConfig(cluster));
  }

  @Override
  public Long describePosition(Position position) {
    return LogPosition.decode(position).offset();
  }

  @Override
  public StandinSource createSource(
      Supplier<? extends ClusterView> cluster, String sourceName, Clock clock, Disk disk) {
    return new StandinSource(
        cluster,
        sourceName,
        clock,
        disk,
        FlushedStateReader::open,
        current -> new MappedControlBlockDirectory(current.getControlDirectory()));
  }
}
