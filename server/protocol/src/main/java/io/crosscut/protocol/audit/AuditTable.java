package io.crosscut.protocol.audit;

import static java.util.Objects.requireNonNull;

import io.crosscut.protocol.message.AuditEntry;
import io.crosscut.protocol.message.AuditEntry.AuditKind;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * A bounded set of audit entries. Above the limit, it removes the oldest entry of the operator and
 * kind with the most entries, so that one key cannot displace the few entries of another.
 */
public final class AuditTable {
  public static final int MAX_ENTRY_COUNT = 10_000;
  public static final Comparator<AuditEntry> TIME_ORDER =
      Comparator.comparingLong(AuditEntry::timeMs).thenComparingLong(AuditEntry::id);

  private record GroupKey(String operator, AuditKind kind) {}

  private static final Comparator<NavigableSet<AuditEntry>> REMOVAL_ORDER =
      Comparator.<NavigableSet<AuditEntry>>comparingInt(group -> -group.size())
          .thenComparing(NavigableSet::first, TIME_ORDER);

  private final Map<Long, AuditEntry> entriesById = new HashMap<>();
  private final Map<GroupKey, NavigableSet<AuditEntry>> groups = new HashMap<>();

  /** Adds {@code entry} or its newer result, and returns whether the content has changed. */
  public boolean addEntry(AuditEntry entry) {
    AuditEntry known = entriesById.get(entry.id());
    AuditEntry newer = known == null ? entry : known.selectNewer(entry);
    if (newer.equals(known)) {
      return false;
    }
    entriesById.put(newer.id(), newer);
    NavigableSet<AuditEntry> group =
        groups.computeIfAbsent(
            new GroupKey(newer.operator(), newer.kind()), _ -> new TreeSet<>(TIME_ORDER));
    group.remove(newer);
    group.add(newer);
    if (entriesById.size() > MAX_ENTRY_COUNT) {
      NavigableSet<AuditEntry> largest = Collections.min(groups.values(), REMOVAL_ORDER);
      AuditEntry removed = requireNonNull(largest.pollFirst());
      entriesById.remove(removed.id());
      if (largest.isEmpty()) {
        groups.remove(new GroupKey(removed.operator(), removed.kind()));
      }
    }
    return entriesById.containsKey(newer.id());
  }

  Optional<AuditEntry> findEntry(long id) {
    return Optional.ofNullable(entriesById.get(id));
  }

  /** Returns the entries, oldest first. */
  public List<AuditEntry> listEntries() {
    return entriesById.values().stream().sorted(TIME_ORDER).toList();
  }

  Stream<AuditEntry> streamNewestFirst(String operator, AuditKind kind) {
    NavigableSet<AuditEntry> group = groups.get(new GroupKey(operator, kind));
    return group == null ? Stream.empty() : group.descendingSet().stream();
  }
}
