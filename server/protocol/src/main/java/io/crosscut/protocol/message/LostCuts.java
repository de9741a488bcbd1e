package io.crosscut.protocol.message;

import io.crosscut.protocol.frame.IntervalSet;
import java.util.Map;
import java.util.TreeMap;

/**
 * Saved cuts of which no reachable standby has an intact copy.
 *
 * @param epochsBySource the cuts that lack each source; no value is empty
 */
public record LostCuts(Map<String, IntervalSet> epochsBySource) {
  public static final LostCuts NONE = new LostCuts(Map.of());

  public LostCuts {
    epochsBySource = new TreeMap<>(epochsBySource);
    epochsBySource.values().removeIf(IntervalSet::isEmpty);
  }

  public IntervalSet getEpochs() {
    return epochsBySource.values().stream().reduce(IntervalSet.EMPTY, IntervalSet::unite);
  }

  public LostCuts unite(LostCuts other) {
    Map<String, IntervalSet> united = new TreeMap<>(epochsBySource);
    other.epochsBySource.forEach(
        (source, epochs) -> united.merge(source, epochs, IntervalSet::unite));
    return new LostCuts(united);
  }

  public LostCuts intersect(LostCuts other) {
    Map<String, IntervalSet> common = new TreeMap<>(epochsBySource);
    common.replaceAll(
        (source, epochs) ->
            epochs.intersect(other.epochsBySource.getOrDefault(source, IntervalSet.EMPTY)));
    return new LostCuts(common);
  }

  public LostCuts subtract(Map<String, IntervalSet> intactEpochsBySource) {
    Map<String, IntervalSet> remaining = new TreeMap<>(epochsBySource);
    remaining.replaceAll(
        (source, epochs) ->
            epochs.subtract(intactEpochsBySource.getOrDefault(source, IntervalSet.EMPTY)));
    return new LostCuts(remaining);
  }

  public LostCuts retainEpochs(IntervalSet retained) {
    Map<String, IntervalSet> remaining = new TreeMap<>(epochsBySource);
    remaining.replaceAll((_, epochs) -> epochs.intersect(retained));
    return new LostCuts(remaining);
  }

  /** Names the sources that cut {@code epoch} lacks. */
  public String formatSourcesAt(long epoch) {
    return String.join(
        ", ", retainEpochs(IntervalSet.ofRange(epoch, epoch)).epochsBySource.keySet());
  }
}
