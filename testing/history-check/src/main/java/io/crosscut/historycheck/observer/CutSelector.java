package io.crosscut.historycheck.observer;

import io.crosscut.historycheck.history.Event;
import io.crosscut.historycheck.history.Event.CutListing;
import io.crosscut.historycheck.history.Event.Phase;
import io.crosscut.historycheck.history.Event.Restore;
import io.crosscut.historycheck.history.Event.StatusReading;
import io.crosscut.historycheck.support.InputException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/** Chooses cuts to restore among those that the observer saw announced. */
final class CutSelector {
  private final CutListing listing;
  private final Map<String, List<Long>> epochsByPhase = new HashMap<>();
  private final List<Long> restoredEpochs = new ArrayList<>();
  private long newestEpoch;

  /** Draws only cuts that {@code listing} retains. The verdict checks what the listing omits. */
  CutSelector(List<Event> events, CutListing listing) {
    this.listing = listing;
    List<Long> phaseEpochs = new ArrayList<>();
    for (Event event : events) {
      switch (event) {
        case Phase phase ->
            phaseEpochs = epochsByPhase.computeIfAbsent(phase.name(), _ -> new ArrayList<>());
        case StatusReading reading -> {
          while (newestEpoch < reading.savedEpoch()) {
            phaseEpochs.add(++newestEpoch);
          }
        }
        case Restore restore -> restoredEpochs.add(restore.epoch());
        default -> {}
      }
    }
  }

  List<Long> selectEpochs(String selector) {
    String argument = selector.substring(selector.indexOf(':') + 1);
    List<Long> epochs;
    if (selector.equals("newest")) {
      epochs = newestEpoch > 0 ? List.of(newestEpoch) : List.of();
    } else if (selector.matches("random:[0-9]{1,6}")) {
      epochs =
          drawEpochs(
              LongStream.rangeClosed(1, newestEpoch).boxed().toList(), Integer.parseInt(argument));
    } else if (selector.matches("again:[0-9]{1,6}")) {
      epochs = drawEpochs(restoredEpochs, Integer.parseInt(argument));
    } else if (selector.matches("epoch:[0-9]{1,18}")) {
      epochs = List.of(Long.parseLong(argument));
    } else if (selector.startsWith("phase:")) {
      epochs = drawEpochs(epochsByPhase.getOrDefault(argument, List.of()), 1);
    } else {
      throw new InputException(
          "--cut '"
              + selector
              + "' is invalid; use newest, random:COUNT, again:COUNT, epoch:NUMBER or phase:NAME");
    }
    if (epochs.isEmpty()) {
      throw new InputException(
          "--cut '"
              + selector
              + "' matches no retained cut in the history; choose another selector");
    }
    return epochs;
  }

  private List<Long> drawEpochs(List<Long> epochs, int count) {
    List<Long> shuffled = new ArrayList<>(epochs);
    Collections.shuffle(shuffled);
    return shuffled.stream()
        .filter(epoch -> epoch >= listing.range().first() && !listing.isInGap(epoch))
        .distinct()
        .limit(count)
        .toList();
  }
}
