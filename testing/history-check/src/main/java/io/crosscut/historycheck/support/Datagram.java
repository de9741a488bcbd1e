package io.crosscut.historycheck.support;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.crosscut.historycheck.history.PhaseKind;
import java.util.List;

/** A UDP message between the checker's processes. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
public sealed interface Datagram {
  /** Asks for the observer's clock. {@code sentUs} is on the sender's clock. */
  record ClockQuery(long sentUs) implements Datagram {}

  /** Asks the observer to record the start of a phase. */
  record PhaseNotice(
      String name, PhaseKind kind, List<String> blockedStreams, List<String> brokenStreams)
      implements Datagram {}

  /** The observer's answer to a query or a notice. */
  record ObserverAnswer(String runId, long sentUs, long observerUs) implements Datagram {}

  /** Continues a causal chain in another recorder, after operation {@code operationId}. */
  record Handoff(String runId, String operationId, String token) implements Datagram {}
}
