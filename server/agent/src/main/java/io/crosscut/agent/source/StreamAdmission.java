package io.crosscut.agent.source;

import io.crosscut.agent.shipping.ReplicaGroup;
import io.crosscut.protocol.marker.MarkerEntry;
import io.crosscut.protocol.message.ShippingProtocol.Acknowledgement;
import io.crosscut.protocol.topology.SourceHistory;
import java.util.List;

/**
 * Lets the service accept writes on the streams that the topology lists (rule 1). A source with an
 * empty marker journal is new or has lost its disk, and with it any seal. Its streams are therefore
 * admitted only when the standbys have shown whether a switchover requests the seal (rule 16).
 *
 * <p>An added stream also waits until two standbys store a topology with it. Otherwise the loss of
 * the coordinators' and the agent's directories would leave records in a stream that no topology
 * has.
 */
public final class StreamAdmission {
  private final SourceContext context;
  private final SealController seal;

  /** The number of streams in the journal's last marker at the start of this process. */
  private final int journaledCount;

  private boolean awaitingSealState;
  private int admittedCount;

  /** The source thread must not use the journal yet. */
  public StreamAdmission(SourceContext context, SealController seal) {
    MarkerEntry lastEntry = context.journal().getLastEntry();
    journaledCount = lastEntry == null ? 0 : lastEntry.marker().positions().size();
    this.context = context;
    this.seal = seal;
    awaitingSealState =
        context.journal().getLastEpoch() == 0 && context.source().getClosure() == null;
  }

  public boolean isAwaitingSealState() {
    return awaitingSealState;
  }

  /** Admits the streams of {@code source} that are due, unless {@link #isAwaitingSealState}. */
  public void admitStreams(SourceHistory source, ReplicaGroup group) {
    List<Long> firstEpochs = source.streamFirstEpochs();
    if (awaitingSealState || admittedCount == firstEpochs.size()) {
      return;
    }
    int streamCount = countDueStreams(source, group);
    if (streamCount > admittedCount) {
      admittedCount = streamCount;
      context
          .access()
          .submitDespiteDivergence(
              () -> {
                context.source().admitStreams(streamCount, firstEpochs.get(streamCount - 1));
                return true;
              },
              _ -> {},
              () -> {});
    }
  }

  private int countDueStreams(SourceHistory source, ReplicaGroup group) {
    long storedEpoch = group.findQuorumValue(Acknowledgement::topologyEpoch).orElse(0);
    int storedCount =
        source.getDefinitionAt(Math.max(source.getFirstEpoch(), storedEpoch)).streams().size();
    if (!context.source().sizesMarkersByAdmission()) {
      return storedCount;
    }
    int committedCount = source.streamFirstEpochs().size();
    // An earlier process has admitted the streams of its markers.
    return Math.clamp(journaledCount, storedCount, committedCount);
  }

  /** Returns the last epoch whose marker the source can place before a further admission. */
  public long getMaxMarkerEpoch(SourceHistory source) {
    List<Long> firstEpochs = source.streamFirstEpochs();
    return context.source().sizesMarkersByAdmission() && admittedCount < firstEpochs.size()
        ? firstEpochs.get(admittedCount) - 1
        : Long.MAX_VALUE;
  }

  /** Ends {@link #isAwaitingSealState} if the standbys have shown it. Only the writer calls it. */
  public void pollSealState() {
    if (awaitingSealState && (seal.sealIfRequested() || seal.isKnownUnrequested())) {
      awaitingSealState = false;
    }
  }
}
