package io.crosscut.historycheck.verdict;

import static java.util.Objects.requireNonNull;

import io.crosscut.historycheck.history.Event.Reply;
import io.crosscut.historycheck.history.Event.Request;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A request with its outcome: a vertex of the happens-before graph. */
final class Operation {
  final int index;
  final Request request;
  final ClockBounds clock;
  final List<Operation> predecessors = new ArrayList<>(2);
  @Nullable Reply reply;
  boolean refused;

  /** The recorder's last time, until which an unanswered request is known to have waited. */
  private final long logEndUs;

  Operation(int index, Request request, ClockBounds clock, long logEndUs) {
    this.logEndUs = logEndUs;
    this.index = index;
    this.request = request;
    this.clock = clock;
  }

  boolean isAcknowledgedWrite() {
    return reply != null && !request.changes().isEmpty();
  }

  long getEndUs() {
    return reply == null ? logEndUs : reply.timeUs();
  }

  long getLatencyUs() {
    return reply == null ? logEndUs - request.timeUs() : reply.latencyUs();
  }

  Reply getReply() {
    return requireNonNull(reply);
  }

  /** Returns the stream of this write's position. */
  String getStream() {
    return request.changes().getFirst().key().stream();
  }

  /** Returns whether both writes are acknowledged, and this one has the lower position. */
  boolean precedesWrite(Operation other) {
    return reply != null && other.reply != null && reply.position() < other.reply.position();
  }

  @Override
  public String toString() {
    return isAcknowledgedWrite()
        ? "%s (%s position %d)".formatted(request.id(), getStream(), getReply().position())
        : request.id();
  }
}
