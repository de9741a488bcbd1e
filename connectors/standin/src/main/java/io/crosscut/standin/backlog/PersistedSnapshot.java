package io.crosscut.standin.backlog;

import java.util.List;

/**
 * What a later agent process needs to read the files of a {@link SnapshotPin} with the same result.
 *
 * @param fingerprint the log's fingerprint at {@code position}
 * @param topologyIndexes the stream mapping with which the snapshot was opened
 */
public record PersistedSnapshot(
    long snapshotId,
    long position,
    long fingerprint,
    int streamCount,
    List<Integer> topologyIndexes) {}
