package io.crosscut.standby.coordination;

import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.message.CutFlags;
import io.crosscut.protocol.message.Retention;
import io.crosscut.protocol.message.Watermark;
import io.crosscut.protocol.topology.CatalogDecisions;
import io.crosscut.protocol.topology.CatalogDecisions.TimelineEnd;
import io.crosscut.protocol.topology.HistoryBreak;
import io.crosscut.protocol.topology.LossAlert;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.protocol.topology.Topology;
import java.util.List;
import java.util.stream.Stream;

/** Finds the {@link CatalogDecisions} in the durable state of a catalog node. */
final class DecisionCollector {
  private DecisionCollector() {}

  /**
   * Returns none until {@code watermark} and {@code topology} have the same timeline, because a
   * promotion can drop an acknowledged cut.
   *
   * @param standbyAlerts the alerts that this node has beside those of {@code topology}
   */
  static CatalogDecisions collectDecisions(
      Topology topology, Retention retention, Watermark watermark, List<LossAlert> standbyAlerts) {
    if (watermark.timeline() != topology.timeline()) {
      return CatalogDecisions.NONE;
    }
    List<Long> acknowledgedEpochs =
        retention.getPolicy().acknowledgedEpochs().stream()
            .filter(watermark.savedEpochs()::contains)
            .toList();
    // A final cut matters only to flags, and most promotions then need no further topology.
    boolean needsEnds =
        !acknowledgedEpochs.isEmpty()
            || !topology.decisions().acknowledgedEpochs().isEmpty()
            || !topology.listAlerts().isEmpty()
            || !topology.listBreaksBefore(Topology.MAX_EPOCH).isEmpty();
    return new CatalogDecisions(
        acknowledgedEpochs,
        topology.sources().stream()
            .filter(source -> needsEnds && source.timeline() < topology.timeline())
            .map(source -> findTimelineEnd(topology, watermark, source))
            // Standbys that replaced others after that timeline have none of its cuts.
            .filter(end -> end.finalEpoch() > 0)
            .distinct()
            .toList(),
        listEndedBreaks(topology, retention, watermark, standbyAlerts));
  }

  private static TimelineEnd findTimelineEnd(
      Topology topology, Watermark watermark, SourceHistory source) {
    IntervalSet epochs = IntervalSet.ofRange(1, topology.getEpochsOf(source).getLast());
    return new TimelineEnd(source.timeline(), watermark.savedEpochs().intersect(epochs).getLast());
  }

  /**
   * An alert of the current timeline needs no break: empty standbys start with a seeded base or the
   * whole log, so they have its untracked writes.
   */
  private static List<HistoryBreak> listEndedBreaks(
      Topology topology, Retention retention, Watermark watermark, List<LossAlert> standbyAlerts) {
    List<LossAlert> alerts =
        Stream.concat(topology.listAlerts().stream(), standbyAlerts.stream())
            .filter(alert -> alert.timeline() < topology.timeline())
            .filter(alert -> alert.reportEpoch() < Topology.MAX_EPOCH)
            .toList();
    CutFlags committed =
        CutFlags.create(topology, retention).removeDroppedBreaks(topology, watermark);
    return Stream.concat(
            retention.getPolicy().unreportedBreaks().stream(),
            committed.addAlerts(topology, retention, watermark, alerts).flags().stream()
                .skip(committed.flags().size())
                .map(CutFlags.Flag::historyBreak))
        .toList();
  }
}
