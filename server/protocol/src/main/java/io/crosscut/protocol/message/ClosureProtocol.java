package io.crosscut.protocol.message;

import io.crosscut.connector.source.Marker;
import io.crosscut.externalclient.DependencyAccumulator;
import io.crosscut.externalclient.DependencyToken;
import io.crosscut.externalclient.ExternalDependency;
import io.crosscut.protocol.marker.ClosedMarker;
import io.crosscut.protocol.marker.ClosureFindings;
import java.util.List;
import java.util.Queue;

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
   */
  record JoinClosure(long joinId, long generation, long markerEpoch) implements ClosureProtocol {}

  /** From an agent that cannot continue its generation. */
  record LeaveClosure() implements ClosureProtocol {}

  /**
   * From the leader: asks for the ends of the source's streams, as the markers of {@code
   * firstEpoch} to {@code lastEpoch}. It follows every {@link MarkersClosed} that the leader has
   * for the source.
   *
   * @param includesAllItems whether this is the first cut after a seeding
   */
  record ProposeMarker(
      long joinId, long closureId, long firstEpoch, long lastEpoch, boolean includesAllItems)
      implements ClosureProtocol {}

  /** From the leader: asks to include {@code required}, and to report further dependencies. */
  record ExtendMarker(long closureId, byte[] required) implements ClosureProtocol {}

  /**
   * The one reply to each {@link ProposeMarker} and {@link ExtendMarker}.
   *
   * @param streamIds the source's streams in the first reply, and empty in later ones
   * @param dependencies those of the writes before {@code marker} that no earlier reply has covered
   * @param isComplete whether the replies have covered all those writes
   * @param findings the total of this closure
   * @param savedEpoch the newest cut that the agent knows to be saved
   */
  record MarkerProposal(
      long closureId,
      Marker marker,
      List<Long> streamIds,
      byte[] dependencies,
      boolean isComplete,
      ClosureFindings findings,
      long savedEpoch)
      implements ClosureProtocol {}

  /** From any coordinator: committed markers of the agent's source, in epoch order. */
  record MarkersClosed(List<ClosedMarker> markers) implements ClosureProtocol {}
}
