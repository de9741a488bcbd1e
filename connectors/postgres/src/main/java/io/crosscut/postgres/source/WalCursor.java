package io.crosscut.postgres.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.RecordSink;
import io.crosscut.connector.source.SourceCursor;
import io.crosscut.postgres.base.BackupKeys;
import io.crosscut.postgres.base.BaseChanges;
import io.crosscut.postgres.wal.BaseState;
import io.crosscut.postgres.wal.Lsn;
import io.crosscut.postgres.wal.UnloggedSequence;
import io.crosscut.postgres.wal.WalCopier;
import io.crosscut.postgres.wal.WalPosition;
import java.io.IOException;
import java.util.List;
import java.util.function.LongPredicate;

/**
 * Reads WAL entries. A delta that ends on a new timeline ends with that timeline's history, and
 * then with the changes of its base backups and unlogged sequences.
 */
final class WalCursor implements SourceCursor {
  private final LiveHistory history;
  private final LongPredicate isEpochProposed;
  private final WalCopier copier;
  private final RecordEncoder encoder = new RecordEncoder();
  private long markerTimeline;
  private BaseState markerBases;
  private List<UnloggedSequence> markerSequences;

  /** Covers all that the cursor has read, so a later session must have it too. */
  private WalPosition.Probe coveringProbe;

  WalCursor(LiveHistory history, WalPosition start, LongPredicate isEpochProposed)
      throws IOException {
    this.history = history;
    this.isEpochProposed = isEpochProposed;
    history.verifyProbe(start.probe());
    copier = new WalCopier(history, history.getSession().getFormat(), start.lsn(), start.lsn());
    markerTimeline = start.probe().timeline();
    markerBases = start.bases();
    markerSequences = start.sequences();
    coveringProbe = start.probe();
    history.setUnshippedLsn(start.lsn());
  }

  @Override
  public void readOpenEpoch(long epoch, int maxBytes, RecordSink sink) throws IOException {
    // The last probe can be beyond a proposal that becomes the marker.
    if (isEpochProposed.test(epoch)) {
      return;
    }
    WalPosition.Probe probe = history.getSession().getLastProbe();
    long endLsn = probe.endLsn() - probe.endLsn() % WalCopier.BLOCK_BYTES;
    if (copier.getLsn() < endLsn) {
      copyWal(probe, endLsn, maxBytes, sink);
    }
  }

  @Override
  public boolean readToMarker(Marker marker, int maxBytes, RecordSink sink) throws IOException {
    WalPosition end = WalPosition.decodeMarker(marker);
    if (copier.getLsn() > end.lsn()) {
      throw new IOException(
          "the cursor at %s has passed marker %d at %s"
              .formatted(Lsn.formatLsn(copier.getLsn()), marker.epoch(), end));
    }
    history.verifyProbe(end.probe());
    copyWal(end.probe(), end.lsn(), maxBytes, sink);
    if (copier.getLsn() < end.lsn()) {
      return false;
    }
    if (end.probe().timeline() != markerTimeline) {
      markerTimeline = end.probe().timeline();
      String text = history.getSession().getHistory().truncateAt(markerTimeline).encodeText();
      encoder.writeRecord(
          visitor -> visitor.put(UTF_8.encode(BackupKeys.TIMELINES), UTF_8.encode(text)), sink);
    }
    for (BaseChanges.Mutations change : BaseChanges.listChanges(markerBases, end.bases())) {
      encoder.writeRecord(change, sink);
    }
    markerBases = end.bases();
    if (!end.sequences().equals(markerSequences)) {
      markerSequences = end.sequences();
      String text = UnloggedSequence.encodeText(markerSequences);
      encoder.writeRecord(
          visitor -> visitor.put(UTF_8.encode(BackupKeys.SEQUENCES), UTF_8.encode(text)), sink);
    }
    return true;
  }

  private void copyWal(WalPosition.Probe probe, long endLsn, int maxBytes, RecordSink sink)
      throws IOException {
    history.verifyProbe(coveringProbe);
    coveringProbe = probe;
    for (long byteCount = 0; copier.getLsn() < endLsn && byteCount < maxBytes; ) {
      byteCount += encoder.writeRecord(visitor -> copier.copyEntry(endLsn, visitor), sink);
    }
    history.setUnshippedLsn(copier.getLsn());
  }
}
