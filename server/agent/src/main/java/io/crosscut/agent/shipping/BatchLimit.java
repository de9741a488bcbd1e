package io.crosscut.agent.shipping;

import io.crosscut.protocol.frame.Frames;

/**
 * The size of the next read of a source. Each read waits for the event loop and for the syncs of
 * the markers, so with a fixed size a slow disk or a saturated CPU would limit the rate to less
 * than the service commits. Measurements: journal/slow-disk.md.
 */
final class BatchLimit {
  /** Small, so that the first frames of an epoch are sent while the next are compressed. */
  static final long MIN_BYTES = 2L * Frames.TARGET_BYTES;

  /** A backlog needs fewer hand-offs between the threads more than it needs early frames. */
  static final long MIN_BACKLOG_BYTES = 12L * Frames.TARGET_BYTES;

  static final long MAX_BYTES = 8 * MIN_BACKLOG_BYTES;

  private long limitBytes = MIN_BYTES;
  private long previousBacklogEpochs = Long.MAX_VALUE;

  /**
   * Returns the limit of the read that starts now.
   *
   * @param backlogEpochs the number of journaled markers after that of the epoch which is read
   * @param isLinkSaturated whether the link limits the rate, so that a larger read gains nothing
   */
  long startBatch(long backlogEpochs, boolean isLinkSaturated) {
    if (isLinkSaturated) {
      limitBytes = MIN_BYTES;
    } else if (backlogEpochs > 0 && backlogEpochs >= previousBacklogEpochs) {
      limitBytes = Math.min(MAX_BYTES, 2 * limitBytes);
    }
    previousBacklogEpochs = backlogEpochs;
    limitBytes = Math.max(limitBytes, backlogEpochs > 0 ? MIN_BACKLOG_BYTES : MIN_BYTES);
    return limitBytes;
  }

  void finishBatch(long readBytes) {
    if (readBytes < limitBytes / 4) {
      limitBytes /= 2;
    }
  }
}
