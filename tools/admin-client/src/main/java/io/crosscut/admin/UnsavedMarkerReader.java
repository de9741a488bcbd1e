package io.crosscut.admin;

import io.crosscut.connector.source.Marker;
import io.crosscut.protocol.config.NodeConfig.StandbyConfig;
import io.crosscut.protocol.message.CatalogProtocol.Delta;
import io.crosscut.protocol.message.CatalogProtocol.Deltas;
import io.crosscut.protocol.message.CatalogProtocol.ReadLastDelta;
import io.crosscut.protocol.message.CatalogProtocol.ReadTails;
import io.crosscut.protocol.message.CatalogProtocol.StoredTails;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.protocol.topology.Topology;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds the markers and the ends of logs that reached a standby but no saved cut. A source disk
 * that lacks one of them was rolled back.
 */
public final class UnsavedMarkerReader {
  private static final int MAX_CONCURRENT_SOURCES = 32;
  private static final Duration ANSWER_TIMEOUT = Duration.ofSeconds(5);

  private UnsavedMarkerReader() {}

  /**
   * Returns, by source of {@code timeline}, what the reachable standbys have of its log after cut
   * {@code finalEpoch}: the newest marker, and each reported end.
   */
  public static Map<String, List<Marker>> readNewestMarkers(
      CatalogClient catalog, Topology topology, int timeline, long finalEpoch) throws IOException {
    List<SourceHistory> sources =
        topology.sources().stream().filter(source -> source.timeline() == timeline).toList();
    return TaskScope.mapInParallel(
            sources,
            MAX_CONCURRENT_SOURCES,
            source -> Map.entry(source.getName(), readMarkers(catalog, source, finalEpoch)))
        .stream()
        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
  }

  private static List<Marker> readMarkers(
      CatalogClient catalog, SourceHistory source, long finalEpoch) {
    Set<String> names =
        catalog.listStandbys(source.placement().getGroup()).stream()
            .map(StandbyConfig::name)
            .collect(Collectors.toSet());
    List<StandbyClient> nodes =
        catalog.getNodes().stream().filter(node -> names.contains(node.getName())).toList();
    List<CompletableFuture<List<Delta>>> deltas =
        nodes.stream().map(node -> readLastDelta(node, source)).toList();
    List<CompletableFuture<List<Marker>>> tails =
        nodes.stream().map(node -> readTails(node, source)).toList();
    Optional<Marker> newestMarker =
        deltas.stream()
            .flatMap(answer -> answer.join().stream())
            .map(delta -> delta.manifest().markerEntry().marker())
            .filter(marker -> marker.epoch() > finalEpoch)
            .max(Comparator.comparingLong(Marker::epoch));
    return Stream.concat(
            newestMarker.stream(), tails.stream().flatMap(answer -> answer.join().stream()))
        .distinct()
        .toList();
  }

  private static CompletableFuture<List<Delta>> readLastDelta(
      StandbyClient node, SourceHistory source) {
    return node.sendQuery(
            new ReadLastDelta(source.getCurrentSequence()), Deltas.class, ANSWER_TIMEOUT)
        .thenApply(Deltas::deltas)
        .exceptionally(_ -> List.of());
  }

  private static CompletableFuture<List<Marker>> readTails(
      StandbyClient node, SourceHistory source) {
    ReadTails query = new ReadTails(source.getCurrentSequence(), source.agent());
    return node.sendQuery(query, StoredTails.class, ANSWER_TIMEOUT)
        .thenApply(StoredTails::tails)
        .exceptionally(_ -> List.of());
  }
}
