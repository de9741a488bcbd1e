package io.crosscut.protocol.message;

import java.util.List;

/**
 * The catalog's decisions about the archive.
 *
 * @param periodMs the effective retention of the archive
 * @param floorEpoch archived cuts below it have expired, unless they are held or leased
 * @param alert why cuts are not being archived; empty if they are
 * @param heldEpochs the held cuts that the standbys do not keep
 * @param leasedEpochs the leased cuts that the standbys do not keep
 */
public record ArchiveState(
    long periodMs,
    long floorEpoch,
    ArchiveContent content,
    String alert,
    List<Long> heldEpochs,
    List<Long> leasedEpochs) {
  /**
   * Returns the random id that binds an archive to one catalog, so that no other deletes from it.
   */
  public long archiveId() {
    return content.archiveId();
  }

  public ArchiveState withProtectedCuts(List<Long> newHeldEpochs, List<Long> newLeasedEpochs) {
    return new ArchiveState(periodMs, floorEpoch, content, alert, newHeldEpochs, newLeasedEpochs);
  }

  public ArchiveState withContent(ArchiveContent newContent) {
    return new ArchiveState(periodMs, floorEpoch, newContent, alert, heldEpochs, leasedEpochs);
  }

  public ArchiveState withPeriod(long newPeriodMs) {
    return new ArchiveState(newPeriodMs, floorEpoch, content, alert, heldEpochs, leasedEpochs);
  }
}
