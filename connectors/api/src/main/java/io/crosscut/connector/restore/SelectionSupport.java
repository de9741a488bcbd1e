package io.crosscut.connector.restore;

import io.crosscut.connector.source.MutationVisitor;
import io.crosscut.connector.source.SourceTopology;

/**
 * A connector that can restore some streams or keys of its sources. Without it, {@code restore
 * --stream} takes only all streams of a source.
 */
public interface SelectionSupport {
  /** Returns whether the keys of {@code stream} can be restored without its other keys. */
  boolean supportsKeyPrefix(String stream);

  /**
   * Returns whether the records of {@code other} are needed to complete {@code selected}, for
   * example to resolve its transactions. Both are sources of this connector.
   */
  boolean needsSource(SourceTopology selected, SourceTopology other);

  /**
   * Returns a visitor that passes to {@code output} the data of a selected stream whose key starts
   * with {@code keyPrefix}, which can be empty, and the bookkeeping that the completion needs.
   */
  MutationVisitor createKeyFilter(String keyPrefix, MutationVisitor output);

  /** Acts like {@link #createKeyFilter} for a stream that is not selected, so without data. */
  MutationVisitor createBookkeepingFilter(MutationVisitor output);
}
