package io.crosscut.kafka.source;

import io.crosscut.connector.source.Position;
import io.crosscut.kafka.cut.CutCodec;
import io.crosscut.kafka.cut.CutState;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * The last few states with their positions. Each step of a closure, and each read of a delta, is
 * given a marker, and decoding a large one takes milliseconds. Not thread-safe.
 */
final class RecentStates {
  private record Entry(CutState state, Position position) {}

  /** The previous marker, the proposal, its extension, and the marker that is being shipped. */
  private static final int MAX_ENTRY_COUNT = 4;

  private final Deque<Entry> entriesByLastUse = new ArrayDeque<>();

  CutState decodeState(Position position) throws IOException {
    Optional<Entry> known = removeEntry(entry -> entry.position.equals(position));
    return addEntry(
            known.isPresent()
                ? known.get()
                : new Entry(CutCodec.decodeState(position.bytes()), position))
        .state;
  }

  Position encodeState(CutState state) throws IOException {
    Optional<Entry> known = removeEntry(entry -> entry.state.equals(state));
    return addEntry(
            known.isPresent()
                ? known.get()
                : new Entry(state, new Position(CutCodec.encodeState(state))))
        .position;
  }

  private Optional<Entry> removeEntry(Predicate<Entry> isMatch) {
    for (var entries = entriesByLastUse.iterator(); entries.hasNext(); ) {
      Entry entry = entries.next();
      if (isMatch.test(entry)) {
        entries.remove();
        return Optional.of(entry);
      }
    }
    return Optional.empty();
  }

  private Entry addEntry(Entry entry) {
    entriesByLastUse.addFirst(entry);
    if (entriesByLastUse.size() > MAX_ENTRY_COUNT) {
      entriesByLastUse.removeLast();
    }
    return entry;
  }
}
