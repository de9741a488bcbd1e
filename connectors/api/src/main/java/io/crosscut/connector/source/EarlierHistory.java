package io.crosscut.connector.source;

import java.util.List;

/**
 * What the standbys need to check proofs across a snapshot, which has only data. Each list may lack
 * its oldest elements.
 *
 * @param runEnds ascending. After each position, and up to the next, every commit's fingerprint has
 *     the upper 32 bits of that next one's
 * @param commits what {@link RecordSink#acceptCommit} would have received, without a gap up to the
 *     snapshot's position
 * @param dependencies those of the snapshot's records; the greatest of each run suffices
 */
public record EarlierHistory(
    List<LogPosition> runEnds, List<LogPosition> commits, List<Dependency> dependencies) {
  public static final EarlierHistory NONE = new EarlierHistory(List.of(), List.of(), List.of());
}
