package io.crosscut.protocol.message;

import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.frame.SequenceId;
import java.util.List;

/**
 * What one index of an archive describes, after the archive has returned it (rule 33).
 *
 * @param timeline that of the index's watermark, because a promotion can reuse epochs
 * @param indexNumber increases with every change of the archive; 0 before the first
 * @param epochs the cuts that the archive alone restores
 * @param baseEpochs the held cuts that it restores without a delta, and whose base it has verified
 * @param stubs of each generation, the newest base that the standbys leave to the archive
 */
public record ArchiveContent(
    long archiveId,
    int timeline,
    long indexNumber,
    IntervalSet epochs,
    List<Long> baseEpochs,
    List<SequenceId> stubs) {
  /** Creates a content without stubs. */
  public ArchiveContent(
      long archiveId, int timeline, long indexNumber, IntervalSet epochs, List<Long> baseEpochs) {
    this(archiveId, timeline, indexNumber, epochs, baseEpochs, List.of());
  }

  /** Returns this content after a promotion to {@code newTimeline} from cut {@code finalEpoch}. */
  public ArchiveContent moveToTimeline(int newTimeline, long finalEpoch) {
    return timeline >= newTimeline
        ? this
        : new ArchiveContent(
            archiveId,
            newTimeline,
            indexNumber,
            epochs.intersect(IntervalSet.ofRange(1, finalEpoch)),
            baseEpochs.stream().filter(epoch -> epoch <= finalEpoch).toList(),
            stubs);
  }
}
