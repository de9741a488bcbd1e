package io.crosscut.standby.compaction;

import java.io.IOException;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** Merges runs. Of entries with equal sort keys, the one from the latest run remains. */
final class MergingCursor implements EntryCursor {
  private record Head(SortEntry entry, int runIndex) implements Comparable<Head> {
    @Override
    public int compareTo(Head other) {
      int order = entry.compareKeys(other.entry);
      return order != 0 ? order : Integer.compare(other.runIndex, runIndex);
    }
  }

  private final List<EntryCursor> runs;
  private final PriorityQueue<Head> heads = new PriorityQueue<>();

  /** {@code runs} are ordered from oldest to latest. */
  MergingCursor(List<EntryCursor> runs) throws IOException {
    this.runs = runs;
    for (int index = 0; index < runs.size(); index++) {
      advanceRun(index);
    }
  }

  @Override
  public @Nullable SortEntry readEntry() throws IOException {
    Head latest = heads.poll();
    if (latest == null) {
      return null;
    }
    while (!heads.isEmpty() && heads.element().entry().compareKeys(latest.entry()) == 0) {
      advanceRun(heads.remove().runIndex());
    }
    advanceRun(latest.runIndex());
    return latest.entry();
  }

  private void advanceRun(int index) throws IOException {
    SortEntry entry = runs.get(index).readEntry();
    if (entry != null) {
      heads.add(new Head(entry, index));
    }
  }
}
