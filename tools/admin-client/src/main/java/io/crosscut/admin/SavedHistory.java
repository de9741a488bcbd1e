package io.crosscut.admin;

import io.crosscut.protocol.message.CutFlags;
import io.crosscut.protocol.message.LostCuts;
import io.crosscut.protocol.message.Retention;
import io.crosscut.protocol.message.Watermark;
import io.crosscut.protocol.topology.Topology;
import java.io.IOException;

/**
 * The announced cuts, and the timeline that each belongs to.
 *
 * @param topology describes at least every cut of {@code watermark}
 */
public record SavedHistory(
    Watermark watermark, Topology topology, Retention retention, LostCuts lost, CutFlags flags) {
  /** Reads the history, or throws an {@link IOException} unless two standbys confirm it. */
  public static SavedHistory readFrom(CatalogClient catalog) throws IOException {
    return readFrom(catalog, catalog.readWatermark());
  }

  /** Acts like {@link #readFrom(CatalogClient)}, for a {@code reading} that the caller has. */
  public static SavedHistory readFrom(CatalogClient catalog, WatermarkReader.Reading reading)
      throws IOException {
    if (!reading.confirmed()) {
      throw new IOException(
          "only one standby answers, or the others are recovering, and a cut counts only if two"
              + " confirm it");
    }
    // Read second: two nodes have a cut's topology before any watermark contains that cut.
    return create(reading, catalog.getTopology(reading));
  }

  /** Combines a confirmed {@code reading} with the newest {@code topology} that it reports. */
  public static SavedHistory create(WatermarkReader.Reading reading, Topology topology) {
    return new SavedHistory(
        reading.watermark(),
        topology,
        reading.getRetention(),
        reading.getLostCuts(),
        reading.createFlags(topology));
  }

  /** Returns whether the saved cut {@code epoch} has expired. */
  public boolean hasExpired(long epoch) {
    return !retention.selectRestorable(watermark.savedEpochs()).contains(epoch);
  }

  /** Returns whether a committed promotion has ended {@code timeline}. */
  public boolean hasEnded(int timeline) {
    return watermark.timeline() > timeline;
  }

  /**
   * Returns whether these standbys started to back up only after {@code timeline} had ended. Their
   * topology can still name that timeline, because the coordinators supply it.
   */
  public boolean startsAfter(int timeline) {
    return hasEnded(timeline)
        && topology.sources().stream()
            .mapToInt(source -> source.timeline())
            .filter(earlier -> earlier <= timeline)
            .distinct()
            .allMatch(earlier -> findNewestEpoch(earlier) == 0);
  }

  /**
   * Returns the newest cut that {@code timeline} itself has added, or 0. Promoted services count
   * epochs from 1 until their agents start, so the epoch of an inherited cut is not comparable with
   * those of their writes.
   */
  public long findNewestEpoch(int timeline) {
    return topology.sources().stream()
        .filter(source -> source.timeline() == timeline)
        .findFirst()
        .map(source -> watermark.savedEpochs().intersect(topology.getEpochsOf(source)).getLast())
        .orElse(0L);
  }
}
