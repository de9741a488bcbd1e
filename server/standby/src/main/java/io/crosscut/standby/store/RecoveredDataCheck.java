package io.crosscut.standby.store;

import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.frame.SequenceId;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds at a start the data that a checkpoint lists and the log has lost, because the replay reads
 * nothing before the checkpoint. The node would otherwise count that data towards new cuts.
 */
final class RecoveredDataCheck {
  /** How many of a sequence's newest deltas, and of its unassembled frames, every start reads. */
  private static final int SAMPLE_COUNT = 16;

  private final StoreReader reader;
  private final Map<SequenceId, DeltaAssembler> assemblers;
  private final long savedEpoch;

  RecoveredDataCheck(
      StoreReader reader, Map<SequenceId, DeltaAssembler> assemblers, long savedEpoch) {
    this.reader = reader;
    this.assemblers = assemblers;
    this.savedEpoch = savedEpoch;
  }

  /**
   * Makes the assemblers forget what is unreadable, and returns whether there was any. All unsaved
   * data is checked if {@code isLogDamaged} or if a part of the newest is unreadable.
   */
  boolean discardUnreadableData(boolean isLogDamaged) throws IOException {
    boolean hasDiscarded = checkSequences(isLogDamaged);
    if (hasDiscarded && !isLogDamaged) {
      checkSequences(/* includesAllUnsaved= */ true);
    }
    return hasDiscarded;
  }

  private boolean checkSequences(boolean includesAllUnsaved) throws IOException {
    boolean hasDiscarded = false;
    for (Map.Entry<SequenceId, DeltaAssembler> entry : assemblers.entrySet()) {
      try (reader) {
        hasDiscarded |= checkFrames(entry.getKey(), entry.getValue(), includesAllUnsaved);
        hasDiscarded |= checkDeltas(entry.getKey(), entry.getValue(), includesAllUnsaved);
      }
    }
    return hasDiscarded;
  }

  private boolean checkFrames(SequenceId sequence, DeltaAssembler assembler, boolean includesAll)
      throws IOException {
    List<Long> positions = assembler.listFramePositions().reversed();
    Set<Long> unreadablePositions = new HashSet<>();
    for (long position :
        includesAll ? positions : positions.stream().limit(SAMPLE_COUNT).toList()) {
      if (!reader.isFrameReadable(sequence, position)) {
        unreadablePositions.add(position);
      }
    }
    assembler.retainFrames(position -> !unreadablePositions.contains(position));
    return !unreadablePositions.isEmpty();
  }

  /** A delta's entry follows its frames, so an erased end of the log includes the entry. */
  private boolean checkDeltas(
      SequenceId sequence, DeltaAssembler assembler, boolean includesAllUnsaved)
      throws IOException {
    boolean hasDiscarded = false;
    long checkedCount = 0;
    for (IntervalSet.Range range :
        assembler.createSnapshot().getStoredEpochs().listRanges().reversed()) {
      for (long epoch = range.last();
          epoch >= range.first()
              && (checkedCount < SAMPLE_COUNT || (includesAllUnsaved && epoch > savedEpoch));
          epoch--, checkedCount++) {
        if (!reader.isDeltaEntryReadable(sequence, epoch)) {
          assembler.reopenDelta(reader.checkDelta(sequence, epoch));
          hasDiscarded = true;
        }
      }
    }
    return hasDiscarded;
  }
}
