package io.crosscut.restore.listing;

import io.crosscut.admin.DataUnavailableException;
import io.crosscut.admin.DeltaReader;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.topology.Generation;
import io.crosscut.protocol.topology.SourceHistory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * The consecutive deltas that the standbys have of one generation of a source.
 *
 * @param epochs is not empty
 */
public record StoredDeltas(SourceHistory source, SequenceId sequence, IntervalSet.Range epochs) {
  /**
   * Lists the deltas of {@code source} from {@code firstEpoch} to {@code lastEpoch}. A generation
   * that has ended can lack its last ones, which then reached only the base of the next.
   *
   * @param savedEpochs their deltas are listed even if they cannot be read
   */
  public static List<StoredDeltas> listDeltas(
      DeltaReader reader,
      SourceHistory source,
      IntervalSet savedEpochs,
      long firstEpoch,
      long lastEpoch)
      throws IOException {
    List<StoredDeltas> ranges = new ArrayList<>();
    for (Generation generation : source.generations()) {
      SequenceId sequence = source.getSequence(generation);
      long first = Math.max(firstEpoch, generation.firstEpoch());
      long last = Math.min(lastEpoch, source.getEpochsOf(generation).getLast());
      if (last < lastEpoch) {
        long lastSavedEpoch = savedEpochs.intersect(IntervalSet.ofRange(first, last)).getLast();
        last = findLastStoredEpoch(reader, sequence, Math.max(first, lastSavedEpoch + 1), last);
      }
      if (first <= last) {
        ranges.add(new StoredDeltas(source, sequence, new IntervalSet.Range(first, last)));
      }
    }
    return ranges;
  }

  /**
   * Finds the end of the deltas from {@code first} on by binary search; {@code first - 1} without
   * any.
   */
  private static long findLastStoredEpoch(
      DeltaReader reader, SequenceId sequence, long first, long last) throws IOException {
    long storedEpoch = first - 1;
    long absentEpoch = last + 1;
    while (absentEpoch - storedEpoch > 1) {
      long epoch = storedEpoch + (absentEpoch - storedEpoch) / 2;
      try {
        var _ = reader.readDeltas(sequence, epoch, epoch);
        storedEpoch = epoch;
      } catch (DataUnavailableException _) {
        absentEpoch = epoch;
      }
    }
    return storedEpoch;
  }
}
