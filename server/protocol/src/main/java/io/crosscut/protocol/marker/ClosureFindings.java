package io.crosscut.protocol.marker;

/**
 * Why one source's share of a cut is not known to be closed.
 *
 * @param untrackedWriteCount its writes without a complete token, and their dependencies on streams
 *     that no source has (rule 22)
 * @param missingDependencyCount the dependencies on this source that its service lacks (rule 28)
 * @param firstMissingDependency describes one of those; empty if there is none
 */
public record ClosureFindings(
    long untrackedWriteCount, long missingDependencyCount, String firstMissingDependency) {
  public static final ClosureFindings NONE = new ClosureFindings(0, 0, "");

  public ClosureFindings addUntrackedWrites(long count) {
    return new ClosureFindings(
        untrackedWriteCount + count, missingDependencyCount, firstMissingDependency);
  }

  public ClosureFindings addMissingDependency(String description) {
    return new ClosureFindings(
        untrackedWriteCount,
        missingDependencyCount + 1,
        missingDependencyCount == 0 ? description : firstMissingDependency);
  }
}
