package io.crosscut.agent;

import io.crosscut.protocol.topology.SourceHistory;
import java.util.List;

/**
 * Lets the service accept writes on the streams that the topology lists (rule 1). A source with an
 * empty marker journal is new or has lost its disk, and with it any seal. Its streams are therefore
 * admitted only when the standbys have shown whether a switchover requests the seal (rule 16).
 */
final class StreamAdmission {
  private final SourceContext context;
  private final SealController seal;
  private boolean awaitingSealState;

  /** The source thread must not use the journal yet. */
  StreamAdmission(SourceContext context, SealController seal) {
    this.context = context;
    this.seal = seal;
    awaitingSealState = context.journal().getLastEpoch() == 0;
  }

  boolean isAwaitingSealState() {
    return awaitingSealState;
  }

  /** Admits the streams of {@code source}, unless {@link #isAwaitingSealState}. */
  void followSource(SourceHistory source) {
    if (!awaitingSealState) {
      List<Long> firstEpochs = source.streamFirstEpochs();
      context
          .access()
          .submitDespiteDivergence(
              () -> {
                context.source().admitStreams(firstEpochs.size(), firstEpochs.getLast());
                return true;
              },
              _ -> {},
              () -> {});
    }
  }

  /** Ends {@link #isAwaitingSealState} if the standbys have shown it. Only the writer calls it. */
  void pollSealState(SourceHistory source) {
    if (awaitingSealState && (seal.sealIfRequested() || seal.isKnownUnrequested())) {
      awaitingSealState = false;
      followSource(source);
    }
  }
}
