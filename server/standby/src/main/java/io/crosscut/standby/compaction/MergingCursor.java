package io.crosscut.standby.compaction;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Merges cursors. Of entries with equal sort keys, the newest remains. */
final class MergingCursor implements EntryCursor {
  private final EntryCursor left;
  private final EntryCursor right;
  private @Nullable SortEntry leftEntry;
  private @Nullable SortEntry rightEntry;

  MergingCursor(EntryCursor left, EntryCursor right) throws IOException {
    this.left = left;
    this.right = right;
    leftEntry = left.readEntry();
    rightEntry = right.readEntry();
  }

  /** Merges one or more {@code cursors} in a balanced tree. */
  static EntryCursor mergeCursors(List<? extends EntryCursor> cursors) throws IOException {
    int middle = cursors.size() / 2;
    return middle == 0
        ? cursors.getFirst()
        : new MergingCursor(
            mergeCursors(cursors.subList(0, middle)),
            mergeCursors(cursors.subList(middle, cursors.size())));
  }

  @Override
  public @Nullable SortEntry readEntry() throws IOException {
    SortEntry first = leftEntry;
    SortEntry second = rightEntry;
    int order = first == null ? 1 : second == null ? -1 : first.compareKeys(second);
    if (order <= 0) {
      leftEntry = left.readEntry();
    }
    if (order >= 0) {
      rightEntry = right.readEntry();
    }
    return order < 0 || (order == 0 && requireNonNull(first).isNewerThan(requireNonNull(second)))
        ? first
        : second;
  }
}
