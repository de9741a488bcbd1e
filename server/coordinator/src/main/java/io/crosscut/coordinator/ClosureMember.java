package io.crosscut.coordinator;

import io.crosscut.connector.source.Position;
import io.crosscut.platform.Connection;
import io.crosscut.protocol.marker.ClosedMarker;
import io.crosscut.protocol.message.ClosureProtocol;
import io.crosscut.protocol.message.ClosureProtocol.EndsObserved;
import io.crosscut.protocol.message.ClosureProtocol.JoinClosure;
import io.crosscut.protocol.message.ClosureProtocol.JoinConfirmed;
import io.crosscut.protocol.message.ClosureProtocol.LeaveClosure;
import io.crosscut.protocol.message.ClosureProtocol.MarkerProposal;
import io.crosscut.protocol.message.ClosureProtocol.MarkersClosed;
import io.crosscut.protocol.message.ClosureProtocol.ReplyOverdue;
import io.crosscut.protocol.message.ClosureProtocol.WriterBusy;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The part of one agent's subscription that serves the {@link ClosureProtocol}. */
final class ClosureMember {
  private static final int MAX_MARKERS_PER_MESSAGE = 32;

  private final Connection connection;
  private @Nullable JoinClosure join;
  private @Nullable MarkerProposal proposal;
  private @Nullable EndsObserved observation;
  private long sentEpoch;
  private long messageCount;
  private long requestedClosureId;
  private boolean isJoinConfirmed;
  private boolean isBusy;

  ClosureMember(Connection connection) {
    this.connection = connection;
  }

  long getMessageCount() {
    return messageCount;
  }

  void acceptMessage(ClosureProtocol message) {
    if (message instanceof WriterBusy) {
      // It is no reply, so the source can still become absent.
      isBusy = true;
      return;
    }
    messageCount++;
    switch (message) {
      case JoinClosure request -> {
        join = request;
        isJoinConfirmed = false;
        sentEpoch = request.markerEpoch();
      }
      case LeaveClosure() -> join = null;
      case MarkerProposal reply -> proposal = reply;
      case EndsObserved reply -> observation = reply;
      default -> {}
    }
  }

  /**
   * Returns the agent's standing request; null unless it follows a generation of an external
   * source.
   */
  @Nullable JoinClosure getJoin() {
    return join;
  }

  /**
   * Returns whether the agent follows {@code generation}, and knows no marker of {@code openEpoch}.
   */
  boolean hasJoined(long generation, long openEpoch) {
    return join != null && join.generation() == generation && join.closedEpoch() < openEpoch;
  }

  /** Returns the unread reply of closure {@code closureId}, if there is one. */
  @Nullable MarkerProposal takeProposal(long closureId) {
    MarkerProposal reply = proposal;
    proposal = null;
    return reply != null && reply.closureId() == closureId ? reply : null;
  }

  /** Returns the ends that the agent has observed for closure {@code closureId}, if it has. */
  @Nullable Position findObservedEnds(long closureId) {
    return observation != null && observation.closureId() == closureId ? observation.ends() : null;
  }

  void sendRequest(long closureId, ClosureProtocol request) {
    requestedClosureId = closureId;
    connection.send(request);
  }

  /** Tells an agent that reads its connection that the last request is still unanswered. */
  void reportOverdueReply() {
    if (join != null && connection.getQueuedBytes() == 0) {
      connection.send(new ReplyOverdue(join.joinId(), requestedClosureId));
    }
  }

  /** Tells the agent, once for each request, that it has all markers of the leader's log. */
  void confirmJoin(String source, ClosedCuts closedCuts) {
    if (join != null && !isJoinConfirmed) {
      isJoinConfirmed = true;
      pushMarkers(source, closedCuts);
      connection.send(new JoinConfirmed(join.joinId()));
    }
  }

  /** Returns whether a {@link WriterBusy} has arrived since the last call. */
  boolean takeBusyReport() {
    boolean wasBusy = isBusy;
    isBusy = false;
    return wasBusy;
  }

  /** Sends {@code report} only to a candidate that reads its connection. */
  void informCandidate(ClosureProtocol report) {
    if (join != null && join.term() == 0 && connection.getQueuedBytes() == 0) {
      connection.send(report);
    }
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
