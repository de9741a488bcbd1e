package io.crosscut.protocol.message;

import io.crosscut.connector.external.EndObserver;
import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.Position;
import io.crosscut.externalclient.DependencyAccumulator;
import io.crosscut.externalclient.DependencyToken;
import io.crosscut.externalclient.ExternalDependency;
import io.crosscut.protocol.marker.ClosedMarker;
import io.crosscut.protocol.marker.ClosureFindings;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * The rounds in which the coordinators' leader closes a cut of external sources (rules 25 to 28).
 * They use an agent's subscription. Dependencies are encoded as a {@link DependencyToken}.
 */
public sealed interface ClosureProtocol extends ProtocolMessage {
  /** A message has no further dependency once it has this many bytes of them. */
  int DEPENDENCY_PAGE_BYTES = 128 << 10;

  /** Removes the dependencies of one message from {@code pending}, and returns their encoding. */
  static byte[] takePage(Queue<ExternalDependency> pending) {
    DependencyAccumulator page = new DependencyAccumulator();
    while (!pending.isEmpty() && page.getMaxEncodedBytes() < DEPENDENCY_PAGE_BYTES) {
      page.addDependency(pending.remove());
    }
    return DependencyToken.createToken(page.listDependencies()).encodeBytes();
  }

  /**
   * From an agent that needs the markers of {@code generation} after {@code markerEpoch}, on each
   * connection. It replaces the earlier one, and restarts the closure in progress.
   *
   * @param joinId differs from that of this process's earlier messages
   * @param term the writer's term if it proposes markers, and otherwise 0
   * @param hasStandbyVotes the standbys have just confirmed {@code closedEpoch}
   * @param closedEpoch the newest epoch whose marker any agent of the source may have shipped
   * @param observesEnds whether each closure must start with an {@link ObserveEnds}
   */
  record JoinClosure(
      long joinId,
      long generation,
      long markerEpoch,
      long term,
      boolean hasStandbyVotes,
      long closedEpoch,
      boolean observesEnds)
      implements ClosureProtocol {}

  /** From the leader, after all markers that its log has for a {@link JoinClosure}. */
  record JoinConfirmed(long joinId) implements ClosureProtocol {}

  /** From the leader to the candidates of a source whose writer is absent or has not replied. */
  record ClosureDelayed(long delayNanos) implements ClosureProtocol {}

  /**
   * From a writer whose source thread works without a pause or a failure, and then from the leader
   * to the candidates.
   */
  record WriterBusy() implements ClosureProtocol {}

  /** From an agent that cannot continue its generation. */
  record LeaveClosure() implements ClosureProtocol {}

  /** From the leader, before it asks any source for a proposal. See {@link EndObserver}. */
  record ObserveEnds(long joinId, long closureId) implements ClosureProtocol {}

  /** The reply to {@link ObserveEnds}. */
  record EndsObserved(long closureId, Position ends) implements ClosureProtocol {}

  /**
   * From the leader: asks for the ends of the source's streams, as the markers of {@code
   * firstEpoch} to {@code lastEpoch}. It follows every {@link MarkersClosed} that the leader has
   * for the source.
   *
   * @param includesAllItems whether the cut follows writes whose tokens are gone
   * @param committedEpoch the last epoch of the source's newest marker in the leader's log, or 0
   * @param committedBeforeMicros the {@link ClosedMarker#closedBeforeMicros} of that marker
   * @param observedEnds those of this closure's {@link EndsObserved}, if the source has sent one
   * @param leaderTerm the sender's Raft term; 0 from an earlier release
   */
  record ProposeMarker(
      long joinId,
      long closureId,
      long firstEpoch,
      long lastEpoch,
      boolean includesAllItems,
      long committedEpoch,
      long committedBeforeMicros,
      @Nullable Position observedEnds,
      long leaderTerm)
      implements ClosureProtocol {}

  /**
   * From the leader: asks to include {@code required}, and to report further dependencies.
   *
   * @param isAmbiguous whether {@code required} can be on another source with the same stream id,
   *     so that a dependency that this source lacks is no finding
   * @param listsStreams a dependency has no owner, so the reply must have the present streams
   * @param withholdsDependencies the leader has a backlog of them, so the reply must have none
   */
  record ExtendMarker(
      long closureId,
      byte[] required,
      boolean isAmbiguous,
      boolean listsStreams,
      boolean withholdsDependencies)
      implements ClosureProtocol {}

  /**
   * From the leader, every second while it waits for a reply. An agent that has ignored or dropped
   * that closure joins again, which restarts it.
   */
  record ReplyOverdue(long joinId, long closureId) implements ClosureProtocol {}

  /**
   * The one reply to each {@link ProposeMarker} and {@link ExtendMarker}.
   *
   * @param streamIds the source's streams in the first reply and on request; otherwise empty
   * @param dependencies those of the writes before {@code marker} that no earlier reply has covered
   * @param isComplete whether the replies have covered all those writes
   * @param findings the total of this closure
   * @param shippedEpoch the source's newest delta that two standbys have
   * @param previousClosedBeforeMicros see {@link ClosedMarker}, also for {@code snapshotMarker}
   * @param readBeforeMicros the agent's wall clock after it read {@code marker}; 0 from an earlier
   *     release
   */
  record MarkerProposal(
      long closureId,
      Marker marker,
      List<Long> streamIds,
      byte[] dependencies,
      boolean isComplete,
      ClosureFindings findings,
      long shippedEpoch,
      long previousClosedBeforeMicros,
      @Nullable Marker snapshotMarker,
      long readBeforeMicros)
      implements ClosureProtocol {}

  /** From any coordinator: committed markers of the agent's source, in epoch order. */
  record MarkersClosed(List<ClosedMarker> markers) implements ClosureProtocol {}
}
