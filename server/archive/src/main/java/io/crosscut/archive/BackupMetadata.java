package io.crosscut.archive;

import io.crosscut.admin.WatermarkReader;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.ConfigFiles;
import io.crosscut.protocol.message.CutFlags;
import io.crosscut.protocol.message.Retention;
import io.crosscut.protocol.message.Watermark;
import io.crosscut.protocol.topology.LossAlert;
import io.crosscut.protocol.topology.Topology;
import java.util.List;
import java.util.stream.Stream;

/**
 * What a restore needs besides the data, as two standbys have confirmed it.
 *
 * @param configText a {@code crosscut.toml} with only the sources
 * @param alerts those that the standbys know, and {@code topology} lacks
 */
public record BackupMetadata(
    long backupId,
    String configText,
    Watermark watermark,
    Topology topology,
    Retention retention,
    List<LossAlert> alerts) {
  /** Combines a confirmed {@code reading} with a {@code topology} that describes its cuts. */
  public static BackupMetadata create(
      ClusterConfig config, long backupId, WatermarkReader.Reading reading, Topology topology) {
    ClusterConfig sources =
        new ClusterConfig(
            config.clusterId(),
            null,
            config.epochIntervalMs(),
            config.maxClockErrorMs(),
            null,
            null,
            List.of(),
            List.of(),
            config.sources(),
            List.of(),
            null,
            null);
    return new BackupMetadata(
        backupId,
        ConfigFiles.formatText(sources),
        reading.watermark(),
        topology,
        reading.getRetention(),
        reading.reports().stream()
            .flatMap(report -> report.storage().alerts().stream())
            .distinct()
            .toList());
  }

  CutFlags createFlags() {
    return CutFlags.create(topology, retention)
        .removeDroppedBreaks(topology, watermark)
        .addAlerts(topology, retention, watermark, topology.listAlerts())
        .addAlerts(topology, retention, watermark, alerts);
  }

  /**
   * Returns this metadata with whatever is newer in {@code stored}, which a later leader may have
   * written.
   */
  BackupMetadata mergeWith(BackupMetadata stored) {
    boolean isOutdated =
        stored.retention.isNewerThan(retention) || !watermark.includes(stored.watermark);
    return new BackupMetadata(
        backupId,
        configText,
        watermark.getMaximum(stored.watermark),
        topology.getNewest(stored.topology),
        retention.mergeWith(stored.retention),
        isOutdated
            ? Stream.concat(stored.alerts.stream(), alerts.stream()).distinct().toList()
            : alerts);
  }

  /** Returns whether a reader would report anything differently for the same cuts. */
  boolean differsFrom(BackupMetadata other) {
    return watermark.timeline() != other.watermark.timeline()
        || !configText.equals(other.configText)
        || !topology.getVersion().equals(other.topology.getVersion())
        || !createFlags().equals(other.createFlags())
        || !retention.listHolds().equals(other.retention.listHolds())
        || !retention.getPolicy().holdTerms().equals(other.retention.getPolicy().holdTerms());
  }
}
