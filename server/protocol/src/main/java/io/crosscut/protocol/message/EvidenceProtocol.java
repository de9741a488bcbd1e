package io.crosscut.protocol.message;

import io.crosscut.connector.source.EpochKey;
import io.crosscut.connector.source.Proof;
import io.crosscut.protocol.marker.MarkerEntry;
import java.util.List;

/**
 * Messages with which standbys prove a loss without the primary region. Nodes of earlier releases
 * skip them. See journal/kb10-refused-wait-flags-nothing.md.
 */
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
   * The proofs need no MAC.
   *
   * @param forkProofs empty if the log and the journal contain the final marker; otherwise log
   *     positions, in increasing order up to its tail. If the cut has all earlier ones, each write
   *     that it lacks follows the proof's {@code savedEpoch}
   * @param lostProofs the proofs of clients that the log lacks
   * @param location see {@link WriterProtocol.Candidate#location}
   */
  record LateEvidence(List<Proof> forkProofs, List<Proof> lostProofs, String location)
      implements EvidenceProtocol {}

  /**
   * A cut lacks writes of {@code source} that an authentic proof names.
   *
   * @param proofEpoch the proof's epoch, or that of the cut if it is lower
   * @param detectionEpoch only an acknowledgement of a later cut ends the flag
   */
  record ProvenLoss(
      int timeline, String source, long lastClosedEpoch, long proofEpoch, long detectionEpoch) {}

  /** From a standby to its peers and the catalog nodes, every second while it has any. */
  record ShareLosses(List<ProvenLoss> losses) implements EvidenceProtocol {}
}
