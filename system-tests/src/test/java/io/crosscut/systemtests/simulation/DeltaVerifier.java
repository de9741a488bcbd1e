package io.crosscut.systemtests.simulation;

import static io.crosscut.systemtests.simulation.Checks.requireTrue;

import io.crosscut.catalog.DeltaRange;
import io.crosscut.core.frame.DeltaManifest;
import io.crosscut.core.frame.SequenceId;
import io.crosscut.core.protocol.ShippingProtocol.Frame;
import java.io.IOException;
import java.util.List;

/** Restores one source's deltas in order, and compares each record with the expected one. */
final class DeltaVerifier {
  private final SourceHistory history;
  private final RecordRestorer restorer = new RecordRestorer(this::checkRecord);
  private long verifiedEpoch;
  private int recordCount;

  DeltaVerifier(SourceHistory history) {
    this.history = history;
  }

  long getVerifiedEpoch() {
    return verifiedEpoch;
  }

  /** Verifies the next delta. */
  void verifyDelta(DeltaManifest manifest, List<Frame> frames) throws IOException {
    SequenceId sequence = new SequenceId(history.topology.name(), 1, 1, 0);
    restorer.applyLastDelta(
        history.topology,
        new DeltaRange(sequence, 1, verifiedEpoch + 1, new long[0]),
        manifest,
        frames);
    history.checkDelta(manifest, recordCount);
    verifiedEpoch++;
  }

  private void checkRecord(int streamIndex, byte[] bytes, int offset, int length) {
    List<Write> expected = history.getWrites();
    requireTrue(
        recordCount < expected.size()
            && expected.get(recordCount).hasContent(streamIndex, bytes, offset, length),
        "P3: record %d of %s in delta %d differs from the source's history",
        recordCount,
        history.topology.name(),
        verifiedEpoch + 1);
    recordCount++;
  }
}
