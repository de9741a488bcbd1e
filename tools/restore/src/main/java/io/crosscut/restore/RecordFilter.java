package io.crosscut.restore;

import io.crosscut.connector.source.MutationVisitor;

/** Selects the mutations of one source that a partial restore stores. Thread-safe. */
@FunctionalInterface
interface RecordFilter {
  /** Returns a visitor that passes the selected mutations of one stream to {@code output}. */
  MutationVisitor createVisitor(int streamIndex, MutationVisitor output);
}
