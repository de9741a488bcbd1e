package io.crosscut.protocol.config;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The line numbers of the keys in a TOML text, for error messages; Jackson keeps none. It covers
 * table headers and the bare keys that start a line, and never affects the values that are read.
 */
final class KeyLineIndex {
  /** A key that is set a second time. */
  record Duplicate(String key, int firstLineNumber, int lineNumber) {}

  static final Pattern TABLE_HEADER =
      Pattern.compile("\\s*+\\[(\\[)?\\s*+([\\w.-]++)\\s*+]]?\\s*+(#.*)?");
  private static final Pattern ASSIGNMENT = Pattern.compile("\\s*+([\\w.-]++)\\s*+=");

  private final Map<String, Integer> lineNumbersByKey = new HashMap<>();
  private @Nullable Duplicate firstDuplicate;

  KeyLineIndex(List<String> lines) {
    Map<String, Integer> lastIndexesByArray = new HashMap<>();
    String prefix = "";
    for (int lineNumber = 1; lineNumber <= lines.size(); lineNumber++) {
      Matcher header = TABLE_HEADER.matcher(lines.get(lineNumber - 1));
      Matcher assignment = ASSIGNMENT.matcher(lines.get(lineNumber - 1));
      if (header.matches()) {
        String table = resolveParentArray(header.group(2), lastIndexesByArray);
        lineNumbersByKey.putIfAbsent(table, lineNumber);
        if (header.group(1) != null) {
          table += "[" + lastIndexesByArray.merge(table, 0, (index, _) -> index + 1) + "]";
          lineNumbersByKey.put(table, lineNumber);
        }
        prefix = table + ".";
      } else if (assignment.lookingAt()) {
        String key = prefix + assignment.group(1);
        Integer firstLineNumber = lineNumbersByKey.putIfAbsent(key, lineNumber);
        if (firstLineNumber != null && firstDuplicate == null) {
          firstDuplicate = new Duplicate(key, firstLineNumber, lineNumber);
        }
      }
    }
  }

  /** Returns the line of {@code key}, or else of the nearest key or table that encloses it. */
  Optional<Integer> findLineNumber(String key) {
    String enclosingKey = key;
    while (!enclosingKey.isEmpty() && !lineNumbersByKey.containsKey(enclosingKey)) {
      int endIndex = Math.max(enclosingKey.lastIndexOf('.'), enclosingKey.lastIndexOf('['));
      enclosingKey = enclosingKey.substring(0, Math.max(endIndex, 0));
    }
    return Optional.ofNullable(lineNumbersByKey.get(enclosingKey));
  }

  /** Returns the keys that start with {@code tablePrefix}, without it. */
  List<String> listNames(String tablePrefix) {
    return lineNumbersByKey.keySet().stream()
        .filter(key -> key.startsWith(tablePrefix))
        .map(key -> key.substring(tablePrefix.length()))
        .sorted()
        .toList();
  }

  Optional<Duplicate> findDuplicate() {
    return Optional.ofNullable(firstDuplicate);
  }

  /** Turns {@code chain.steps} into {@code chain[1].steps} after the second {@code [[chain]]}. */
  private static String resolveParentArray(String table, Map<String, Integer> lastIndexesByArray) {
    String parent = table.substring(0, Math.max(table.indexOf('.'), 0));
    Integer index = lastIndexesByArray.get(parent);
    return index == null ? table : parent + "[" + index + "]" + table.substring(parent.length());
  }
}
