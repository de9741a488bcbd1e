package io.crosscut.admin;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonProperty;
import io.crosscut.connector.Connector;
import io.crosscut.connector.Connectors;
import io.crosscut.connector.source.Position;
import io.crosscut.connector.source.SourceTopology;
import io.crosscut.protocol.frame.DeltaManifest;
import io.crosscut.protocol.marker.MarkerEntry;
import io.crosscut.protocol.message.CatalogProtocol.Delta;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A saved cut, as {@code cuts show} reports it.
 *
 * @param nextEpochOpenedAt by the coordinator's wall clock; null if unknown. The cut has every
 *     write that was acknowledged before it, and can have later ones
 * @param markersPlacedBefore the latest wall-clock time at which a source had placed its marker
 * @param recordCount the records that this cut adds to the previous one
 * @param compressedBytes the stored payload that this cut adds to the previous one
 * @param untrackedWriteCount the records of {@code recordCount} that may lack a logged dependency
 *     (rule 22), and one for each seeded base with writes that this cut starts from
 * @param sealed whether every source was sealed, so that the cut has every acknowledged write
 */
public record Cut(
    long epoch,
    @Nullable Instant nextEpochOpenedAt,
    Instant markersPlacedBefore,
    long recordCount,
    long compressedBytes,
    long untrackedWriteCount,
    boolean sealed,
    List<StreamMarker> streams) {
  /**
   * The end of the cut in one stream.
   *
   * @param position see {@link io.crosscut.connector.Connector#describePosition}; in hexadecimal if
   *     the source's connector is not installed
   * @param encodedPosition the same position as the connector has stored it
   */
  public record StreamMarker(
      String stream, Object position, String chain, @JsonIgnore Position encodedPosition) {}

  /**
   * Returns a time that follows every write of the cut by its source's clock, in whole
   * milliseconds.
   */
  @JsonProperty("ended_at")
  public Instant endedAt() {
    return markersPlacedBefore.plusNanos(999_999).truncatedTo(ChronoUnit.MILLIS);
  }

  public static Cut combineDeltas(Map<SourceTopology, Delta> deltasBySource) {
    Collection<Delta> deltas = deltasBySource.values();
    List<MarkerEntry> markers =
        deltas.stream().map(delta -> delta.manifest().markerEntry()).toList();
    List<StreamMarker> streams = new ArrayList<>();
    deltasBySource.forEach(
        (source, delta) -> {
          DeltaManifest manifest = delta.manifest();
          Optional<Connector> connector = Connectors.findByService(source.service());
          for (int stream = 0; stream < source.streams().size(); stream++) {
            Position position = manifest.markerEntry().marker().positions().get(stream);
            streams.add(
                new StreamMarker(
                    source.streams().get(stream),
                    connector.isPresent()
                        ? connector.get().describePosition(position)
                        : position.toString(),
                    HexFormat.of().toHexDigits(manifest.chains()[stream]),
                    position));
          }
        });
    return new Cut(
        markers.getFirst().getEpoch(),
        markers.stream()
            .flatMap(marker -> Stream.ofNullable(marker.nextEpoch()))
            .map(record -> toInstant(record.openedAtMicros()))
            .min(Instant::compareTo)
            .orElse(null),
        toInstant(markers.stream().mapToLong(MarkerEntry::placedBeforeMicros).max().orElseThrow()),
        deltas.stream().mapToLong(delta -> delta.manifest().recordCount()).sum(),
        deltas.stream().mapToLong(Delta::compressedBytes).sum(),
        deltas.stream()
            .mapToLong(delta -> delta.manifest().countUntrackedWrites().deltaCount())
            .sum(),
        deltas.stream().allMatch(delta -> delta.manifest().context().sealed()),
        streams);
  }

  private static Instant toInstant(long wallMicros) {
    return Instant.EPOCH.plus(wallMicros, ChronoUnit.MICROS);
  }
}
