package io.crosscut.standby.scrub;

import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.message.ReplicationProtocol.MissingCuts;
import io.crosscut.protocol.message.ReplicationProtocol.PeerState;
import io.crosscut.protocol.topology.Topology;
import io.crosscut.standby.ingest.StoreWriter;
import io.crosscut.standby.store.DurableState;
import io.crosscut.standby.store.SequenceSnapshot;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces the deltas of a history that the peers have not saved. A node has such deltas if the
 * peers have recovered without it, and a rolled-back source has shipped their epochs again.
 *
 * <p>Its hash chain is then broken where the two histories meet. It discards the deltas on both
 * sides of that link, and repair fetches them. That moves the link until no foreign delta is left.
 * See journal/kb18-two-copies-one-epoch.md.
 */
final class ChainRepairer {
  private static final Logger LOGGER = LoggerFactory.getLogger(ChainRepairer.class);

  private final StoreWriter writer;
  private int runningCount;

  ChainRepairer(StoreWriter writer) {
    this.writer = writer;
  }

  /**
   * Discards the first broken link of each sequence, if a peer stores a saved cut that needs both
   * deltas. This node cannot have confirmed that cut, so it was saved by both peers.
   */
  void discardBrokenLinks(Map<String, MissingCuts> reportsByNode) {
    if (runningCount > 0) {
      return;
    }
    DurableState state = writer.getDurableState();
    for (Map.Entry<SequenceId, SequenceSnapshot> entry : state.deltas().sequences().entrySet()) {
      IntervalSet brokenEpochs = entry.getValue().brokenEpochs();
      if (!brokenEpochs.isEmpty()) {
        SequenceId sequence = entry.getKey();
        long epoch = brokenEpochs.findFirstPresent(0);
        IntervalSet dependentEpochs =
            state
                .view()
                .getShare(sequence)
                .assignedEpochs()
                .intersect(IntervalSet.ofRange(epoch, Topology.MAX_EPOCH));
        if (writer.getCutSaver().getPeerStates().entrySet().stream()
            .map(
                peer -> listStoredCuts(peer.getValue(), reportsByNode.get(peer.getKey()), sequence))
            .anyMatch(stored -> !stored.intersect(dependentEpochs).isEmpty())) {
          discardBrokenLink(sequence, epoch);
        }
      }
    }
  }

  /** Returns the restorable cuts for which {@code peer} has the source of {@code sequence}. */
  private static IntervalSet listStoredCuts(
      PeerState peer, @Nullable MissingCuts report, SequenceId sequence) {
    return report == null
        ? IntervalSet.EMPTY
        : peer.retention()
            .selectRestorable(peer.watermark().savedEpochs())
            .subtract(
                report.cuts().epochsBySource().getOrDefault(sequence.source(), IntervalSet.EMPTY));
  }

  private void discardBrokenLink(SequenceId sequence, long epoch) {
    runningCount++;
    writer.discardBrokenLink(
        sequence,
        epoch,
        isDiscarded -> {
          runningCount--;
          if (isDiscarded) {
            LOGGER.warn(
                "{} does not continue the preceding delta; both will be fetched from a peer",
                sequence.describeDelta(epoch));
          }
        });
  }
}
