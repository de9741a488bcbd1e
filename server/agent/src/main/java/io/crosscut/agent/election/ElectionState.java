package io.crosscut.agent.election;

import io.crosscut.protocol.message.WriterProtocol.Priority;

/**
 * The states of a {@link WriterVoting}. The legal transitions are:
 *
 * <pre>
 * CANDIDATE       -> WRITER           two standbys vote for it, and it lacks nothing
 *                 -> OUTDATED_WRITER  they have voted for it for the grace period, and it is outdated
 * WRITER          -> LAPSED_WRITER    it loses or withdraws its votes, or its source is reassigned
 *                 -> CANDIDATE        an inspection finds it outdated or unconfirmed
 *                 -> OUTDATED_WRITER  it is outdated, and has had the votes for the grace period
 * LAPSED_WRITER   -> WRITER           it has the votes again at its next inspection
 *                 -> OUTDATED_WRITER  likewise, but it is outdated
 *                 -> CANDIDATE        any other result of that inspection
 * OUTDATED_WRITER -> WRITER           a reseed has accepted its history
 *                 -> CANDIDATE        it loses its votes, or releases them to a competitor
 * </pre>
 *
 * <p>Every state can go to {@link #REFUSED}, which is terminal.
 */
enum ElectionState {
  /** The initial state. The process claims, and ships nothing. */
  CANDIDATE,

  /** It continues the source's history. */
  WRITER,

  /**
   * It has lost its votes since the last inspection, which a failing source can delay for any time.
   * It ships nothing, and still claims with {@link Priority#WRITER}.
   */
  LAPSED_WRITER,

  /** It is elected although it lacks part of the history, so it reports a break or reseeds. */
  OUTDATED_WRITER,

  /** It gets no vote until it is restarted. */
  REFUSED;

  boolean isElected() {
    return this == WRITER || this == OUTDATED_WRITER;
  }

  /**
   * Returns whether the last inspection found the process to be the writer, and to lack nothing.
   */
  boolean wasVerifiedAsWriter() {
    return this == WRITER || this == LAPSED_WRITER;
  }

  /**
   * Returns whether {@code next} is this state, or the class comment lists the transition to it.
   */
  boolean canTransitionTo(ElectionState next) {
    return switch (this) {
      case CANDIDATE, OUTDATED_WRITER -> next != LAPSED_WRITER;
      case WRITER, LAPSED_WRITER -> true;
      case REFUSED -> next == REFUSED;
    };
  }
}
