package io.crosscut.audit;

import io.crosscut.catalog.CatalogClient;
import io.crosscut.catalog.WatermarkReader;
import io.crosscut.core.protocol.Watermark;
import io.crosscut.core.topology.Topology;
import java.io.IOException;
import java.util.OptionalLong;

/**
 * The announced cuts, and the timeline that each belongs to.
 *
 * @param topology describes at least every cut of {@code watermark}
 * @param earliestEndNanos a {@link System#nanoTime} that precedes every marker of the newest cut;
 *     empty if no standby proves that cut's age
 */
public record SavedHistory(Watermark watermark, Topology topology, OptionalLong earliestEndNanos) {
  /** Reads the history, or throws an {@link IOException} unless two standbys confirm it. */
  public static SavedHistory readFrom(CatalogClient catalog) throws IOException {
    long startNanos = System.nanoTime();
    WatermarkReader.Reading reading = catalog.readWatermark();
    if (!reading.confirmed()) {
      throw new IOException("only one standby answers, and a cut counts only if two confirm it");
    }
    OptionalLong earliestEndNanos =
        reading.computeProvenAgeNanos(reading.requestedAtNanos()).stream()
            .map(ageNanos -> startNanos - ageNanos)
            .findFirst();
    // Read second: two nodes have a cut's topology before any watermark contains that cut.
    return new SavedHistory(reading.watermark(), catalog.getTopology(), earliestEndNanos);
  }

  /**
   * Returns whether cut {@code epoch} is proven to have ended after the {@link System#nanoTime}
   * {@code timeNanos}.
   */
  public boolean provesCutAfter(long epoch, long timeNanos) {
    return epoch == watermark.epoch()
        && earliestEndNanos.isPresent()
        && earliestEndNanos.getAsLong() - timeNanos >= 0;
  }

  /** Returns whether a committed promotion has ended {@code timeline}. */
  public boolean hasEnded(int timeline) {
    return watermark.timeline() > timeline;
  }

  /** Returns whether these standbys started to back up only after {@code timeline} had ended. */
  public boolean startsAfter(int timeline) {
    return hasEnded(timeline)
        && (topology.sources().isEmpty() || topology.sources().getFirst().timeline() > timeline);
  }

  /**
   * Returns the newest cut that {@code timeline} itself has added, or 0. Promoted services count
   * epochs from 1 until their agents start, so an inherited cut says nothing about their writes.
   */
  public long findNewestEpoch(int timeline) {
    return topology.sources().stream()
        .filter(source -> source.timeline() == timeline)
        .findFirst()
        .map(source -> watermark.savedEpochs().intersect(topology.getEpochsOf(source)).getLast())
        .orElse(0L);
  }
}
