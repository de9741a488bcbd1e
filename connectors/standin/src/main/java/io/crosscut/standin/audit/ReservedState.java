package io.crosscut.standin.audit;

import io.crosscut.connector.source.SourceTopology;
import io.crosscut.standin.service.Prepare;
import io.crosscut.standin.service.ReservedKey;
import io.crosscut.standin.store.StateStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The keys that no service lists: consumer groups, prepares and decisions.
 *
 * @param entriesByStream each stream's entries in key order
 */
record ReservedState(Map<String, List<Entry>> entriesByStream) {
  /** A reserved key, whose {@code name} is a consumer group or a transaction id. */
  record Entry(ReservedKey kind, String name, ByteBuffer key, ByteBuffer value) {}

  /** A row of a transaction in progress, which a restore must insert if it {@code isDecided}. */
  record PreparedRow(String transactionId, String key, ByteBuffer value, boolean isDecided) {}

  private static final byte[] FIRST_RESERVED_KEY = {(byte) 0xFF};

  /** Reads the stores of {@code sources} in {@code copyDirectory}, which must not be in use. */
  static ReservedState readFrom(Path copyDirectory, List<SourceTopology> sources)
      throws IOException {
    Map<String, List<Entry>> entriesByStream = new TreeMap<>();
    for (SourceTopology source : sources) {
      try (StateStore store = StateStore.open(copyDirectory.resolve(source.name()), false)) {
        for (int index = 0; index < source.streams().size(); index++) {
          List<Entry> entries = new ArrayList<>();
          store.scanKeys(
              index,
              FIRST_RESERVED_KEY,
              (key, value) ->
                  entries.add(
                      new Entry(
                          ReservedKey.findKind(key).orElseThrow(),
                          ReservedKey.decodeSuffix(key),
                          key,
                          value.getContent())));
          entriesByStream.put(source.streams().get(index), entries);
        }
      }
    }
    return new ReservedState(entriesByStream);
  }

  Set<String> listNames(ReservedKey kind) {
    return entriesByStream.values().stream()
        .flatMap(List::stream)
        .filter(entry -> entry.kind() == kind)
        .map(Entry::name)
        .collect(Collectors.toSet());
  }

  /** Returns the prepared rows by stream. It shares no logic with the resolver that it checks. */
  Map<String, List<PreparedRow>> listPreparedRows() throws IOException {
    Set<String> decidedIds = listNames(ReservedKey.DECISION);
    Map<String, List<PreparedRow>> rowsByStream = new TreeMap<>();
    for (Map.Entry<String, List<Entry>> stream : entriesByStream.entrySet()) {
      for (Entry entry : stream.getValue()) {
        if (entry.kind() == ReservedKey.PREPARE) {
          List<PreparedRow> rows =
              rowsByStream.computeIfAbsent(stream.getKey(), _ -> new ArrayList<>());
          Prepare.decode(entry.value())
              .rows()
              .forEach(
                  (key, value) ->
                      rows.add(
                          new PreparedRow(
                              entry.name(), key, value, decidedIds.contains(entry.name()))));
        }
      }
    }
    return rowsByStream;
  }
}
