package io.crosscut.protocol.message;

import io.crosscut.connector.source.EpochKey;
import io.crosscut.connector.source.Proof;
import io.crosscut.protocol.marker.MarkerEntry;
import java.util.List;

/** Messages with which standbys recognize a lost write without the source's writer. */
public sealed interface EvidenceProtocol extends ProtocolMessage {
  /** From an agent to its standbys, every second, so that they can verify proofs. */
  record ShareEpochKey(EpochKey key) implements EvidenceProtocol {}

  /**
   * From a standby to an agent of an ended timeline, before the refusal: its source's marker in the
   * final cut.
   */
  record FinalMarker(MarkerEntry entry) implements EvidenceProtocol {}

  /**
   * From an agent that has received a {@link FinalMarker}, at the start of each later connection.
   * Those of {@code proofs} that the final cut lacks raise an alert with {@code detail}. They need
   * no MAC.
   */
  record LateEvidence(List<Proof> proofs, String detail) implements EvidenceProtocol {}

  /**
   * How release 2.0.0 stored the finding that a cut lacks the writes of an authentic proof.
   *
   * @param proofEpoch the proof's epoch, or that of the cut if it is lower
   * @param detectionEpoch only an acknowledgement of a later cut ends the flag
   */
  record ProvenLoss(
      int timeline, String source, long lastClosedEpoch, long proofEpoch, long detectionEpoch) {}
}
