package io.crosscut.historycheck.verdict;

import static java.util.Objects.requireNonNull;

import io.crosscut.historycheck.history.Event;
import io.crosscut.historycheck.history.Event.Phase;
import io.crosscut.historycheck.history.Event.RequestKind;
import io.crosscut.historycheck.history.Event.StatusReading;
import io.crosscut.historycheck.history.HistoryDirectory;
import io.crosscut.historycheck.history.PhaseKind;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The status readings and the single-record writes of one phase. */
record PhaseSamples(Phase phase, List<StatusReading> readings, List<Operation> writes) {
  /** Assigns each reading to the phase of its arrival, and each write to one that it overlaps. */
  static List<PhaseSamples> groupByPhase(List<Event> events, CausalGraph graph) {
    NavigableMap<Long, PhaseSamples> phases = new TreeMap<>();
    Stream.concat(
            Stream.of(new Phase(Long.MIN_VALUE, "start", PhaseKind.OTHER, List.of(), null)),
            HistoryDirectory.selectEvents(events, Phase.class).stream())
        .forEach(
            phase ->
                phases.put(
                    phase.timeUs(), new PhaseSamples(phase, new ArrayList<>(), new ArrayList<>())));
    for (StatusReading reading : HistoryDirectory.selectEvents(events, StatusReading.class)) {
      requireNonNull(phases.floorEntry(reading.receivedUs())).getValue().readings().add(reading);
    }
    for (Operation write : graph.getOperations()) {
      if (!write.refused && write.request.kind() == RequestKind.WRITE) {
        long startUs =
            requireNonNull(phases.floorKey(write.clock.getEarliestUs(write.request.timeUs())));
        Collection<PhaseSamples> overlapped =
            phases.subMap(startUs, true, write.clock.getLatestUs(write.getEndUs()), true).values();
        Collections.max(overlapped, Comparator.comparingInt(PhaseSamples::getPrecedence))
            .writes()
            .add(write);
      }
    }
    return List.copyOf(phases.values());
  }

  /**
   * A write that overlaps several phases is excused by a fault of a service, and is never part of
   * the baseline if a backup fault can have delayed it.
   */
  private int getPrecedence() {
    if (phase.kind() == PhaseKind.NORMAL) {
      return 0;
    }
    return phase.kind().affectsOnlyBackup() ? 1 : 2;
  }
}
