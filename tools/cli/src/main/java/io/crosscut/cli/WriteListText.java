package io.crosscut.cli;

import io.crosscut.restore.listing.WriteList;
import java.util.Locale;

/** Formats the summary of a {@link WriteList}. */
final class WriteListText {
  private WriteListText() {}

  /** Returns lines that start with the count of the writes, followed by {@code description}. */
  static String formatSummary(WriteList list, String description) {
    StringBuilder text =
        new StringBuilder(
            String.format(
                Locale.ROOT, "%s lists %,d %s.", list.file(), list.writeCount(), description));
    list.problems().forEach(problem -> text.append("\nIncomplete: ").append(problem).append('.'));
    return text.toString();
  }

  static String formatDependents(WriteList list) {
    return formatSummary(list, "writes of other sources that can depend on lost ones");
  }
}
