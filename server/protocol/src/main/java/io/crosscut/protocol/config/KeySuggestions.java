package io.crosscut.protocol.config;

import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.IntStream;

/** Matches misspelled keys with valid ones. */
final class KeySuggestions {
  private static final int MAX_EDIT_DISTANCE = 2;
  private static final int MIN_COMMON_PREFIX_LENGTH = 3;

  private KeySuggestions() {}

  /** Accepts typing errors, and other endings as in {@code data_dir} or {@code retention_days}. */
  static Optional<String> findNearestKey(String name, List<String> candidates) {
    String key = name.toLowerCase(Locale.ROOT);
    return candidates.stream()
        .filter(
            candidate ->
                candidate.regionMatches(0, key, 0, MIN_COMMON_PREFIX_LENGTH)
                    || computeEditDistance(key, candidate)
                        <= Math.min(MAX_EDIT_DISTANCE, key.length() / 2))
        .min(Comparator.comparingInt(candidate -> computeEditDistance(key, candidate)));
  }

  /** Returns the Levenshtein distance. */
  private static int computeEditDistance(String first, String second) {
    int[] distances = IntStream.rangeClosed(0, second.length()).toArray();
    for (int row = 0; row < first.length(); row++) {
      int diagonal = distances[0]++;
      for (int column = 0; column < second.length(); column++) {
        int substitution = diagonal + (first.charAt(row) == second.charAt(column) ? 0 : 1);
        diagonal = distances[column + 1];
        distances[column + 1] = Math.min(substitution, Math.min(distances[column], diagonal) + 1);
      }
    }
    return distances[second.length()];
  }
}
