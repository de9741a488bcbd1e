package io.crosscut.admin;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.admin.ClusterStatus.ItemAge;
import io.crosscut.admin.WatermarkReader.Reading;
import io.crosscut.connector.Connectors;
import io.crosscut.connector.external.ItemCoverage;
import io.crosscut.protocol.marker.MarkerEntry;
import io.crosscut.protocol.message.ClockReading;
import io.crosscut.protocol.message.EpochRecord;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.protocol.topology.Topology;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the second age of each source with an {@link ItemCoverage}. The manifests are read in the
 * background, so that an unreachable group delays no status. Thread-safe.
 */
final class ItemAgeReader {
  private static final Logger LOGGER = LoggerFactory.getLogger(ItemAgeReader.class);
  private static final long REFRESH_INTERVAL_NANOS = SECONDS.toNanos(1);
  private static final long MAX_DELAY_MS = 1000;

  /** The newest cut has all items as of cut {@code epoch}, whose age starts at {@code record}. */
  private record Origin(long epoch, @Nullable EpochRecord record) {}

  private final DeltaReader deltas;
  private final Map<String, Origin> originsBySource = new ConcurrentHashMap<>();
  private @Nullable CompletableFuture<Boolean> firstRefresh;
  private volatile boolean isRefreshing;
  private long refreshedAtNanos;

  ItemAgeReader(DeltaReader deltas) {
    this.deltas = deltas;
  }

  List<ItemAge> readAges(Reading reading, Topology topology) {
    long savedEpoch = reading.watermark().epoch();
    List<SourceHistory> sources =
        topology.listSourcesAt(savedEpoch).stream()
            .filter(source -> findCoverage(source).isPresent())
            .toList();
    if (sources.isEmpty()) {
      return List.of();
    }
    var _ = startRefresh(sources, savedEpoch).join();
    OptionalLong ageNanos = reading.computeProvenAgeNanos(System.nanoTime());
    List<ItemAge> ages = new ArrayList<>();
    for (SourceHistory source : sources) {
      Origin origin = originsBySource.get(source.getName());
      ages.add(
          origin == null
              ? new ItemAge(source.getName(), null, null)
              : new ItemAge(
                  source.getName(),
                  origin.epoch(),
                  computeAgeMs(ageNanos, reading.watermark().ageEvidence(), origin.record())));
    }
    return ages;
  }

  /**
   * Adds the time from {@code origin} to {@code newest} to the age of the latter. That age is
   * proven by two standbys, so one of any two that have both readings is among them.
   */
  private static @Nullable Long computeAgeMs(
      OptionalLong ageNanos, @Nullable EpochRecord newest, @Nullable EpochRecord origin) {
    if (ageNanos.isEmpty() || newest == null || origin == null) {
      return null;
    }
    long[] elapsedNanos =
        origin.standbyClocks().stream()
            .flatMap(
                start ->
                    newest.findReading(start.node(), start.bootId()).stream()
                        .map(end -> end.monotonicNanos() - start.monotonicNanos()))
            .mapToLong(nanos -> Math.max(0, nanos))
            .sorted()
            .toArray();
    return elapsedNanos.length < 2
        ? null
        : Math.ceilDiv(
            ageNanos.getAsLong()
                + ClockReading.addDriftMargin(elapsedNanos[elapsedNanos.length - 1]),
            MILLISECONDS.toNanos(1));
  }

  /** An earlier origin is still a bound, so only the first refresh is awaited. */
  private synchronized CompletableFuture<Boolean> startRefresh(
      List<SourceHistory> sources, long savedEpoch) {
    if (firstRefresh != null
        && (isRefreshing || System.nanoTime() - refreshedAtNanos < REFRESH_INTERVAL_NANOS)) {
      return firstRefresh;
    }
    if (firstRefresh == null) {
      firstRefresh =
          new CompletableFuture<Boolean>().completeOnTimeout(false, MAX_DELAY_MS, MILLISECONDS);
    }
    CompletableFuture<Boolean> finished = firstRefresh;
    isRefreshing = true;
    refreshedAtNanos = System.nanoTime();
    Thread.ofVirtual()
        .name("item-age-reader")
        .start(
            () -> {
              try {
                sources.forEach(source -> refreshOrigin(source, savedEpoch));
              } finally {
                isRefreshing = false;
                finished.complete(true);
              }
            });
    return finished;
  }

  private void refreshOrigin(SourceHistory source, long savedEpoch) {
    try {
      OptionalLong epoch =
          findCoverage(source)
              .orElseThrow()
              .getAllItemsEpoch(deltas.readMarker(source, savedEpoch).marker());
      Origin known = originsBySource.get(source.getName());
      if (epoch.isPresent() && (known == null || known.epoch() != epoch.getAsLong())) {
        MarkerEntry entry = deltas.readMarker(source, epoch.getAsLong());
        originsBySource.put(
            source.getName(),
            new Origin(
                epoch.getAsLong(), MarkerEntry.findAgeEvidence(List.of(entry)).orElse(null)));
      }
    } catch (IOException e) {
      LOGGER.debug("cannot read the age of all items of {}", source.getName(), e);
    }
  }

  private static Optional<ItemCoverage> findCoverage(SourceHistory source) {
    return Connectors.findByService(source.definition().service())
        .filter(ItemCoverage.class::isInstance)
        .map(ItemCoverage.class::cast);
  }
}
