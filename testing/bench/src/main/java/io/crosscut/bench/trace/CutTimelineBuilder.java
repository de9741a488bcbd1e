package io.crosscut.bench.trace;

import static java.util.Comparator.comparingDouble;
import static java.util.Comparator.comparingInt;
import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summarizingDouble;

import io.crosscut.bench.trace.CutTimeline.Quantiles;
import io.crosscut.protocol.CutTrace.Stage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;

/** Joins the traces of all processes into a {@link CutTimeline}. */
public final class CutTimelineBuilder {
  private static final double SLOW_CUT_SHARE = 0.05;
  private static final int MAX_STRAGGLER_COUNT = 10;

  private record SeriesKey(Stage stage, String source) {}

  private record Series(String node, NavigableMap<Long, Long> nanosByEpoch) {}

  private record PhaseEnd(String node, double ms) {}

  /** The end of each phase of one source's delta. */
  private record DeltaTimes(String source, List<CutPhase> phases, List<PhaseEnd> ends) {
    PhaseEnd getEnd(CutPhase phase) {
      return ends.get(phases.indexOf(phase));
    }

    double getDurationMs(CutPhase phase) {
      int index = phases.indexOf(phase);
      return ends.get(index).ms() - (index == 0 ? 0 : ends.get(index - 1).ms());
    }
  }

  private record Cause(String source, CutPhase phase, String node) {}

  private final Map<SeriesKey, List<Series>> series = new HashMap<>();
  private final SortedSet<String> sources = new TreeSet<>();
  private final List<CutPhase> phases;

  /** The deltas of each cut, in the order in which they were stored. */
  private final List<List<DeltaTimes>> cuts = new ArrayList<>();

  private CutTimelineBuilder(List<NodeTrace> traces) {
    for (NodeTrace trace : traces) {
      trace
          .nanos()
          .forEach(
              (stage, bySource) ->
                  bySource.forEach(
                      (source, nanosByEpoch) ->
                          series
                              .computeIfAbsent(new SeriesKey(stage, source), _ -> new ArrayList<>())
                              .add(new Series(trace.node(), nanosByEpoch))));
      sources.addAll(trace.nanos().getOrDefault(Stage.STORED, Map.of()).keySet());
    }
    boolean hasClosures = series.keySet().stream().anyMatch(key -> key.stage() == Stage.CLOSED);
    phases =
        Stream.of(CutPhase.values())
            .filter(phase -> hasClosures || !phase.isClosurePhase())
            .toList();
  }

  /** Covers the saved cuts that were proposed in the interval, and is empty if there are none. */
  public static Optional<CutTimeline> buildTimeline(
      List<NodeTrace> traces, long fromNanos, long toNanos) {
    CutTimelineBuilder builder = new CutTimelineBuilder(traces);
    NavigableMap<Long, Long> proposals = new TreeMap<>();
    builder
        .streamSeries(Stage.PROPOSED, "")
        .forEach(own -> own.nanosByEpoch().forEach((e, t) -> proposals.merge(e, t, Math::min)));
    proposals.forEach(
        (epoch, nanos) -> {
          if (fromNanos <= nanos && nanos < toNanos) {
            builder.addCut(epoch, nanos);
          }
        });
    return builder.cuts.isEmpty()
        ? Optional.empty()
        : Optional.of(
            new CutTimeline(
                builder.cuts.size(),
                builder.phases.stream().map(builder::summarizePhase).toList(),
                builder.findStragglers()));
  }

  private Stream<Series> streamSeries(Stage stage, String source) {
    return series.getOrDefault(new SeriesKey(stage, source), List.of()).stream();
  }

  private void addCut(long epoch, long proposedAtNanos) {
    List<DeltaTimes> deltas =
        sources.stream()
            .map(
                source ->
                    new DeltaTimes(
                        source,
                        phases,
                        phases.stream()
                            .flatMap(
                                phase -> findEnd(phase, source, epoch, proposedAtNanos).stream())
                            .toList()))
            .filter(delta -> delta.ends().size() == phases.size())
            .sorted(comparingDouble(delta -> delta.getEnd(CutPhase.STORE).ms()))
            .toList();
    if (!deltas.isEmpty()) {
      cuts.add(deltas);
    }
  }

  private Optional<PhaseEnd> findEnd(CutPhase phase, String source, long epoch, long startNanos) {
    // One announcement, closure, sync of markers or watermark covers all earlier cuts.
    boolean isCumulative = phase.compareTo(CutPhase.JOURNAL) <= 0 || phase == CutPhase.SAVE;
    return streamSeries(phase.lastStage, phase == CutPhase.SAVE ? "" : source)
        .flatMap(
            own ->
                Stream.ofNullable(own.nanosByEpoch().ceilingEntry(epoch))
                    .filter(entry -> isCumulative || entry.getKey() == epoch)
                    .map(entry -> Map.entry(own.node(), entry.getValue())))
        .sorted(comparingLong(Map.Entry::getValue))
        .skip(phase.nodeCount - 1)
        .findFirst()
        .map(entry -> new PhaseEnd(entry.getKey(), (entry.getValue() - startNanos) / 1e6));
  }

  private CutTimeline.Phase summarizePhase(CutPhase phase) {
    return new CutTimeline.Phase(
        phase,
        phase.activity,
        computeEndTimes(phase, 0.5),
        computeEndTimes(phase, 0.9),
        computeEndTimes(phase, 1),
        cuts.stream()
            .flatMap(deltas -> deltas.stream().limit(computeRank(deltas.size(), 0.9)))
            .mapToDouble(delta -> delta.getDurationMs(phase))
            .average()
            .orElseThrow());
  }

  private Quantiles computeEndTimes(CutPhase phase, double sourceShare) {
    double[] endMs =
        cuts.stream()
            .mapToDouble(
                deltas ->
                    computeQuantile(
                        deltas.stream().mapToDouble(delta -> delta.getEnd(phase).ms()),
                        sourceShare))
            .toArray();
    return new Quantiles(
        computeQuantile(DoubleStream.of(endMs), 0.5),
        computeQuantile(DoubleStream.of(endMs), 0.99));
  }

  private List<CutTimeline.Straggler> findStragglers() {
    Map<CutPhase, Double> medianMs = new LinkedHashMap<>();
    for (CutPhase phase : phases) {
      medianMs.put(
          phase,
          computeQuantile(
              cuts.stream().map(List::getLast).mapToDouble(delta -> delta.getDurationMs(phase)),
              0.5));
    }
    Comparator<DeltaTimes> bySavingTime =
        comparingDouble(delta -> delta.getEnd(CutPhase.SAVE).ms());
    return cuts.stream()
        .map(List::getLast)
        .sorted(bySavingTime.reversed())
        .limit(computeRank(cuts.size(), SLOW_CUT_SHARE))
        .map(delta -> findCause(delta, medianMs))
        .collect(
            groupingBy(
                Map.Entry::getKey, LinkedHashMap::new, summarizingDouble(Map.Entry::getValue)))
        .entrySet()
        .stream()
        .map(
            entry ->
                new CutTimeline.Straggler(
                    entry.getKey().source(),
                    entry.getKey().phase(),
                    entry.getKey().node(),
                    (int) entry.getValue().getCount(),
                    entry.getValue().getAverage()))
        .sorted(comparingInt(CutTimeline.Straggler::cutCount).reversed())
        .limit(MAX_STRAGGLER_COUNT)
        .toList();
  }

  /** Returns the phase that exceeded its median most, and that excess in milliseconds. */
  private static Map.Entry<Cause, Double> findCause(
      DeltaTimes delta, Map<CutPhase, Double> medianMs) {
    List<Map.Entry<Cause, Double>> excesses = new ArrayList<>();
    medianMs.forEach(
        (phase, ms) ->
            excesses.add(
                Map.entry(
                    new Cause(delta.source(), phase, delta.getEnd(phase).node()),
                    delta.getDurationMs(phase) - ms)));
    return Collections.max(excesses, Map.Entry.comparingByValue());
  }

  private static double computeQuantile(DoubleStream values, double share) {
    double[] sorted = values.sorted().toArray();
    return sorted[computeRank(sorted.length, share) - 1];
  }

  /** Returns the nearest rank, from 1. */
  private static int computeRank(int count, double share) {
    return (int) Math.ceil(count * share);
  }
}
