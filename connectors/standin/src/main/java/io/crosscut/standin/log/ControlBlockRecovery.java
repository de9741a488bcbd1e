package io.crosscut.standin.log;

import io.crosscut.platform.Disk;
import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.platform.storage.LogReader;
import io.crosscut.standin.log.ControlBlock.Field;
import java.io.IOException;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares the control block that an earlier run has left with the recovered log of stand-in {@code
 * name}.
 *
 * @param endPosition the end of the recovered log, which {@code reader} reads
 */
record ControlBlockRecovery(
    String name,
    Disk disk,
    Path dataDirectory,
    LogReader reader,
    long trimPosition,
    long endPosition) {
  private static final Logger LOGGER = LoggerFactory.getLogger(ControlBlockRecovery.class);

  /**
   * Returns this boot's block. Replaces one that a run with another control directory has left
   * outdated, and keeps one that proves a loss.
   */
  ControlBlock openBlock(ControlBlockDirectory controlBlocks, String blockName) throws IOException {
    ControlBlock block = controlBlocks.openOrCreateBlock(blockName);
    if (block.load(Field.READY) == 0) {
      return block;
    }
    boolean isIntact = containsPublishedHistory(block);
    boolean isOutdated = !LogHistory.isLastRunOf(disk, dataDirectory, block);
    if (isOutdated
        && block.load(Field.HISTORY_VERSION) == block.load(Field.ACCEPTED_HISTORY_VERSION)
        && (isIntact || block.load(Field.COMMITTED_POSITION) < trimPosition)) {
      controlBlocks.deleteBlock(blockName);
      return controlBlocks.openOrCreateBlock(blockName);
    }
    if (isOutdated || !isIntact) {
      LOGGER.error("{} has lost records that it had acknowledged; its backup has diverged", name);
      block.store(Field.HISTORY_VERSION, block.load(Field.HISTORY_VERSION) | 1);
    }
    return block;
  }

  /** Also leaves the matching fingerprint in the field that the next publication preserves. */
  private boolean containsPublishedHistory(ControlBlock block) throws IOException {
    long position = block.load(Field.COMMITTED_POSITION);
    if (position > endPosition) {
      return false;
    }
    try {
      long fingerprint = reader.readFingerprint(position);
      boolean isMatch =
          fingerprint == block.load(Field.FINGERPRINT)
              || fingerprint == block.load(Field.PREVIOUS_FINGERPRINT);
      if (isMatch) {
        block.store(Field.FINGERPRINT, fingerprint);
      }
      return isMatch || reader.isFingerprintDamaged(position);
    } catch (CorruptDataException absent) {
      return false;
    }
  }
}
