package io.crosscut.connector.source;

import java.util.List;

/**
 * What the standbys need to check proofs across a snapshot, which has only data. Each list may lack
 * its oldest elements.
 *
 * @param commits what {@link RecordSink#acceptCommit} would have received, without a gap up to the
 *     snapshot's position
 * @param dependencies those of the snapshot's records; the greatest of each run suffices
 * @param hasUntrackedWrites {@code dependencies} may lack one of the snapshot's records (rule 22)
 */
public record EarlierHistory(
    List<LogPosition> commits, List<Dependency> dependencies, boolean hasUntrackedWrites) {
  public static final EarlierHistory NONE = new EarlierHistory(List.of(), List.of());

  /** Creates a history whose {@code dependencies} may be incomplete. */
  public EarlierHistory(List<LogPosition> commits, List<Dependency> dependencies) {
    this(commits, dependencies, /* hasUntrackedWrites= */ true);
  }
}
