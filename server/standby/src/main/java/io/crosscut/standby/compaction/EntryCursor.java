package io.crosscut.standby.compaction;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Yields entries with distinct, increasing sort keys. */
@FunctionalInterface
interface EntryCursor {
  /** Returns the next entry, or null at the end. */
  @Nullable SortEntry readEntry() throws IOException;
}
