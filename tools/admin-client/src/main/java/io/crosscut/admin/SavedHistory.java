package io.crosscut.admin;

import io.crosscut.protocol.message.CutFlags;
import io.crosscut.protocol.message.DecisionProtocol.Promotion;
import io.crosscut.protocol.message.DecisionProtocol.Rewind;
import io.crosscut.protocol.message.LostCuts;
import io.crosscut.protocol.message.Retention;
import io.crosscut.protocol.message.Watermark;
import io.crosscut.protocol.topology.Topology;
import java.io.IOException;
import java.util.Optional;
import java.util.stream.Stream;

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

  /** Returns a promotion that has dropped the writes of {@code timeline} in {@code epoch}. */
  public Optional<Rewind> findRewindBefore(int timeline, long epoch) {
    return new RewindHistory(streamRewinds().toList())
        .listEffectiveRewinds().stream()
            // Promoted services count epochs from 1 until their first cut.
            .filter(
                rewind ->
                    rewind.timeline() > timeline
                        && rewind.epoch() < Math.max(epoch, findFirstEpoch(timeline)))
            .findFirst();
  }

  /**
   * Returns whether a promotion has ended {@code timeline}, and {@link #retention} lacks the record
   * of the newest one, which may be a rewind. A reader can give a node the watermark alone.
   */
  public boolean lacksPromotionAfter(int timeline) {
    Promotion promotion = retention.getPolicy().promotion();
    return hasEnded(timeline) && (promotion == null || promotion.timeline() < watermark.timeline());
  }

  /**
   * Returns the promotion to {@code timeline}, if that continues an earlier cut than the final one.
   */
  public Optional<Rewind> findRewindTo(int timeline) {
    return streamRewinds().filter(rewind -> rewind.timeline() == timeline).findFirst();
  }

  private Stream<Rewind> streamRewinds() {
    return Stream.ofNullable(retention.getPolicy().promotion())
        .flatMap(promotion -> promotion.rewinds().stream());
  }

  private long findFirstEpoch(int timeline) {
    return topology.sources().stream()
        .filter(source -> source.timeline() == timeline)
        .findFirst()
        .map(source -> watermark.savedEpochs().findFirstPresent(source.getFirstEpoch()))
        .orElse(0L);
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
