package io.crosscut.standby.dependency;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.connector.source.LogPosition;
import io.crosscut.connector.source.Proof;
import io.crosscut.protocol.frame.DeltaManifest;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.marker.MarkerEntry;
import io.crosscut.protocol.message.CatalogProtocol.Verdict;
import io.crosscut.standby.store.SequenceSnapshot;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A promoted service has data at position 0, and an empty one has none. */
class PositionZeroProofTest {
  private static final SequenceId SEQUENCE = new SequenceId("db", 2, 1, 0);
  private static final LogPosition PROMOTED_START = new LogPosition(0, -1L << Integer.SIZE);

  @Test
  void readOfPromotedDataNeedsACutWithThatData() throws IOException {
    assertThat(checkProof(PROMOTED_START, PROMOTED_START)).isEqualTo(Verdict.MATCHES);
    assertThat(checkProof(PROMOTED_START, LogPosition.START)).isEqualTo(Verdict.ABSENT);
    assertThat(checkProof(PROMOTED_START, new LogPosition(100, 7))).isEqualTo(Verdict.UNKNOWN);
  }

  @Test
  void readOfAnEmptyServiceMatchesEveryCut() throws IOException {
    assertThat(checkProof(LogPosition.START, new LogPosition(100, 7))).isEqualTo(Verdict.MATCHES);
  }

  /** No delta of the cut is stored, so only its marker is evidence, and no reader is needed. */
  private static Verdict checkProof(LogPosition read, LogPosition cutPosition) throws IOException {
    DeltaManifest cut =
        new DeltaManifest(
            new MarkerEntry(1, cutPosition.toMarker(5, 1), null, 0),
            1,
            0,
            0,
            List.of(),
            0,
            new long[1],
            DeltaManifest.Context.NONE,
            null);
    return new ProofChecker(
            null, SEQUENCE, SequenceSnapshot.createEmpty(SEQUENCE), cut, SEQUENCE, 0)
        .checkProofs(List.of(new Proof(read.offset(), read.fingerprint(), 0, 0, 0)))
        .getFirst();
  }
}
