package io.crosscut.bench.trace;

import io.crosscut.protocol.CutTrace.Stage;

/** The time from one stage of a source's delta to the next. */
public enum CutPhase {
  ANNOUNCE(Stage.ANNOUNCED, 1, "waiting for the coordinators"),
  QUEUE(Stage.STARTED, 1, "waiting for the previous closure"),
  OBSERVE(Stage.OBSERVED, 1, "waiting for the servers"),
  PROPOSE(Stage.REPLIED, 1, "waiting for the server, and computing"),
  EXTEND(Stage.CLOSED, 1, "waiting for the other sources, then further rounds"),
  JOURNAL(Stage.JOURNALED, 1, "disk"),
  ENCODE(Stage.ENCODED, 1, "computing"),
  CROSS_LINK(Stage.RECEIVED, 1, "sending"),
  FORWARD(Stage.WRITING, 2, "sending, and waiting for the previous write"),
  STORE(Stage.STORED, 2, "disk"),
  SAVE(Stage.SAVED, 2, "waiting for the other sources, then disk");

  final Stage lastStage;

  /** The number of nodes that must reach {@link #lastStage}. */
  final int nodeCount;

  final String activity;

  CutPhase(Stage lastStage, int nodeCount, String activity) {
    this.lastStage = lastStage;
    this.nodeCount = nodeCount;
    this.activity = activity;
  }

  /** Returns whether only external sources have this phase. */
  boolean isClosurePhase() {
    return this == QUEUE || this == OBSERVE || this == PROPOSE || this == EXTEND;
  }
}
