package io.crosscut.coordinator;

import io.crosscut.platform.Connection;
import io.crosscut.protocol.marker.ClosedMarker;
import io.crosscut.protocol.message.ClosureProtocol;
import io.crosscut.protocol.message.ClosureProtocol.JoinClosure;
import io.crosscut.protocol.message.ClosureProtocol.LeaveClosure;
import io.crosscut.protocol.message.ClosureProtocol.MarkerProposal;
import io.crosscut.protocol.message.ClosureProtocol.MarkersClosed;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The part of one agent's subscription that serves the {@link ClosureProtocol}. */
final class ClosureMember {
  private static final int MAX_MARKERS_PER_MESSAGE = 32;

  private final Connection connection;
  private @Nullable JoinClosure join;
  private @Nullable MarkerProposal proposal;
  private long sentEpoch;

  ClosureMember(Connection connection) {
    this.connection = connection;
  }

  void acceptMessage(ClosureProtocol message) {
    switch (message) {
      case JoinClosure request -> {
        join = request;
        sentEpoch = request.markerEpoch();
      }
      case LeaveClosure() -> join = null;
      case MarkerProposal reply -> proposal = reply;
      default -> {}
    }
  }

  /**
   * Returns the agent's standing request; null unless it runs a generation of an external source.
   */
  @Nullable JoinClosure getJoin() {
    return join;
  }

  /** Returns whether the agent runs {@code generation}, and has no marker of {@code openEpoch}. */
  boolean hasJoined(long generation, long openEpoch) {
    return join != null && join.generation() == generation && join.markerEpoch() < openEpoch;
  }

  /** Returns the unread reply of closure {@code closureId}, if there is one. */
  @Nullable MarkerProposal takeProposal(long closureId) {
    MarkerProposal reply = proposal;
    proposal = null;
    return reply != null && reply.closureId() == closureId ? reply : null;
  }

  void sendRequest(ClosureProtocol request) {
    connection.send(request);
  }

  /** Sends the markers of {@code source} that this connection has not carried yet. */
  void pushMarkers(String source, ClosedCuts closedCuts) {
    if (join == null) {
      return;
    }
    List<ClosedMarker> markers = closedCuts.listMarkers(source, join.generation(), sentEpoch);
    for (int start = 0; start < markers.size(); start += MAX_MARKERS_PER_MESSAGE) {
      List<ClosedMarker> batch =
          List.copyOf(
              markers.subList(start, Math.min(markers.size(), start + MAX_MARKERS_PER_MESSAGE)));
      connection.send(new MarkersClosed(batch));
      sentEpoch = batch.getLast().getLastEpoch();
    }
  }
}
