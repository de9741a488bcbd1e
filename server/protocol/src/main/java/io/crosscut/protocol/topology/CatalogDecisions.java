package io.crosscut.protocol.topology;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * What the catalog has decided about flags. It decides without the coordinators, which can be lost,
 * and they then commit it to the {@link Topology}, so that empty standbys receive it (rule 23).
 *
 * @param acknowledgedEpochs increasing. A promotion can have dropped some of these cuts
 * @param timelineEnds in the order of their timelines
 * @param breaks those of ended timelines that only the catalog's alerts and untracked cuts show
 */
public record CatalogDecisions(
    List<Long> acknowledgedEpochs, List<TimelineEnd> timelineEnds, List<HistoryBreak> breaks) {
  public static final CatalogDecisions NONE = new CatalogDecisions(List.of(), List.of(), List.of());

  /** Dropping an older acknowledgement extends its flags to the next one. */
  public static final int MAX_ACKNOWLEDGEMENT_COUNT = 256;

  /** The promotions have kept no cut of {@code timeline} after {@code finalEpoch}. */
  public record TimelineEnd(int timeline, long finalEpoch) {}

  /** Returns the union with {@code other}. The result equals this one if that adds nothing. */
  public CatalogDecisions mergeWith(CatalogDecisions other) {
    List<Long> epochs =
        Stream.concat(acknowledgedEpochs.stream(), other.acknowledgedEpochs.stream())
            .distinct()
            .sorted()
            .toList();
    Map<Integer, Long> finalEpochs = new TreeMap<>();
    Stream.concat(timelineEnds.stream(), other.timelineEnds.stream())
        .forEach(end -> finalEpochs.merge(end.timeline(), end.finalEpoch(), Math::min));
    List<HistoryBreak> allBreaks =
        Stream.concat(breaks.stream(), other.breaks.stream()).distinct().toList();
    return new CatalogDecisions(
        epochs.subList(Math.max(0, epochs.size() - MAX_ACKNOWLEDGEMENT_COUNT), epochs.size()),
        finalEpochs.entrySet().stream()
            .map(end -> new TimelineEnd(end.getKey(), end.getValue()))
            .toList(),
        allBreaks.stream()
            .filter(inner -> allBreaks.stream().noneMatch(outer -> extendsBreak(outer, inner)))
            .toList());
  }

  public Optional<Long> findFinalEpoch(int timeline) {
    return timelineEnds.stream()
        .filter(end -> end.timeline() == timeline)
        .map(TimelineEnd::finalEpoch)
        .min(Comparator.naturalOrder());
  }

  /** Returns whether {@code outer} is a later report of {@code inner} that flags more cuts. */
  private static boolean extendsBreak(HistoryBreak outer, HistoryBreak inner) {
    return outer.source().equals(inner.source())
        && outer.detail().equals(inner.detail())
        && outer.lastClosedEpoch() <= inner.lastClosedEpoch()
        && outer.getReportEpoch() >= inner.getReportEpoch()
        && (outer.lastClosedEpoch() < inner.lastClosedEpoch()
            || outer.getReportEpoch() > inner.getReportEpoch());
  }
}
