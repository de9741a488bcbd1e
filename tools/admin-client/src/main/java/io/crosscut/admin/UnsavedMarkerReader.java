package io.crosscut.admin;

import io.crosscut.connector.source.Marker;
import io.crosscut.protocol.config.NodeConfig.StandbyConfig;
import io.crosscut.protocol.message.CatalogProtocol.Delta;
import io.crosscut.protocol.message.CatalogProtocol.Deltas;
import io.crosscut.protocol.message.CatalogProtocol.ReadLastDelta;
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

/**
 * Finds the markers that reached a standby but no saved cut. A source disk that lacks one of them
 * was rolled back.
 */
public final class UnsavedMarkerReader {
  private static final int MAX_CONCURRENT_SOURCES = 32;
  private static final Duration ANSWER_TIMEOUT = Duration.ofSeconds(5);

  private UnsavedMarkerReader() {}

  /**
   * Returns, by source of {@code timeline}, the newest marker above {@code finalEpoch} on a
   * reachable standby.
   */
  public static Map<String, Marker> readNewestMarkers(
      CatalogClient catalog, Topology topology, int timeline, long finalEpoch) throws IOException {
    List<SourceHistory> sources =
        topology.sources().stream().filter(source -> source.timeline() == timeline).toList();
    return TaskScope.mapInParallel(
            sources,
            MAX_CONCURRENT_SOURCES,
            source ->
                readNewestMarker(catalog, source)
                    .filter(marker -> marker.epoch() > finalEpoch)
                    .map(marker -> Map.entry(source.getName(), marker)))
        .stream()
        .flatMap(Optional::stream)
        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
  }

  private static Optional<Marker> readNewestMarker(CatalogClient catalog, SourceHistory source) {
    ReadLastDelta query = new ReadLastDelta(source.getCurrentSequence());
    Set<String> names =
        catalog.listStandbys(source.placement().getGroup()).stream()
            .map(StandbyConfig::name)
            .collect(Collectors.toSet());
    List<CompletableFuture<List<Delta>>> answers =
        catalog.getNodes().stream()
            .filter(node -> names.contains(node.getName()))
            .map(
                node ->
                    node.sendQuery(query, Deltas.class, ANSWER_TIMEOUT)
                        .thenApply(Deltas::deltas)
                        .exceptionally(_ -> List.of()))
            .toList();
    return answers.stream()
        .flatMap(answer -> answer.join().stream())
        .map(delta -> delta.manifest().markerEntry().marker())
        .max(Comparator.comparingLong(Marker::epoch));
  }
}
