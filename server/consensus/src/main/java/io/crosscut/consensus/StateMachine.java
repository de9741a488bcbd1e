package io.crosscut.consensus;

import java.io.IOException;

/**
 * Deterministic transitions between immutable states of type {@code S}. The methods run on the
 * consensus thread, and an exception from one stops the node.
 */
public interface StateMachine<S> {
  S createInitialState();

  S applyCommand(S state, byte[] command) throws IOException;

  /** Returns a snapshot, which must fit in one message. Commits wait while it is written. */
  byte[] encodeState(S state);

  S decodeState(byte[] snapshot) throws IOException;
}
