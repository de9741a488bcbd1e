package io.crosscut.promisecheck.observer;

import io.crosscut.promisecheck.history.Event;
import io.crosscut.promisecheck.history.Event.Phase;
import io.crosscut.promisecheck.history.Event.Restore;
import io.crosscut.promisecheck.history.Event.StatusReading;
import io.crosscut.promisecheck.support.InputException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/** Chooses cuts to restore among those that the observer saw announced. */
final class CutSelector {
  private final NavigableSet<Long> announcedEpochs = new TreeSet<>();
  private final Map<String, List<Long>> epochsByPhase = new HashMap<>();
  private final Set<Long> restoredEpochs = new HashSet<>();

  /**
   * Ignores the cuts before {@code oldestEpoch}; the verdict checks that they were due to expire.
   */
  CutSelector(List<Event> events, long oldestEpoch) {
    List<Long> phaseEpochs = new ArrayList<>();
    for (Event event : events) {
      switch (event) {
        case Phase phase ->
            phaseEpochs = epochsByPhase.computeIfAbsent(phase.name(), _ -> new ArrayList<>());
        case StatusReading reading when reading.savedEpoch() >= Math.max(1, oldestEpoch) -> {
          announcedEpochs.add(reading.savedEpoch());
          phaseEpochs.add(reading.savedEpoch());
        }
        case Restore restore when restore.epoch() >= oldestEpoch ->
            restoredEpochs.add(restore.epoch());
        default -> {}
      }
    }
  }

  List<Long> selectEpochs(String selector) {
    String argument = selector.substring(selector.indexOf(':') + 1);
    List<Long> epochs;
    if (selector.equals("newest")) {
      epochs = announcedEpochs.reversed().stream().limit(1).toList();
    } else if (selector.matches("random:[0-9]{1,6}")) {
      epochs = drawEpochs(announcedEpochs, Integer.parseInt(argument));
    } else if (selector.matches("again:[0-9]{1,6}")) {
      epochs = drawEpochs(restoredEpochs, Integer.parseInt(argument));
    } else if (selector.startsWith("phase:")) {
      epochs = drawEpochs(epochsByPhase.getOrDefault(argument, List.of()), 1);
    } else {
      throw new InputException(
          "--cut '"
              + selector
              + "' is invalid; use newest, random:COUNT, again:COUNT or phase:NAME");
    }
    if (epochs.isEmpty()) {
      throw new InputException(
          "--cut '"
              + selector
              + "' matches no retained cut in the history; choose another selector");
    }
    return epochs;
  }

  private static List<Long> drawEpochs(Collection<Long> epochs, int count) {
    List<Long> shuffled = new ArrayList<>(new HashSet<>(epochs));
    Collections.shuffle(shuffled);
    return shuffled.stream().limit(count).toList();
  }
}
