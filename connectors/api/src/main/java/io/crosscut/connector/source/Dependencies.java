package io.crosscut.connector.source;

import java.util.List;

/**
 * The dependencies of one or more writes.
 *
 * @param isComplete false if those writes may have a dependency that {@code listed} does not imply,
 *     which makes them untracked (rule 22)
 */
public record Dependencies(List<Dependency> listed, boolean isComplete) {
  public static final Dependencies NONE = new Dependencies(List.of(), /* isComplete= */ true);
}
