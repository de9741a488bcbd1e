package io.crosscut.agent.generation;

import io.crosscut.agent.seeding.OpenSnapshot;
import io.crosscut.protocol.topology.Generation;
import org.jspecify.annotations.Nullable;

/**
 * The states of a {@link GenerationController}. The legal transitions are:
 *
 * <pre>
 * Idle             -> Preparing        the topology has a generation
 *                  -> NeedsSnapshot    an operator has requested a reseed
 *                  -> Following        the journal lacks the generation of an external source
 * Following        -> Preparing        this process is the writer, and has the committed markers
 *                  -> NeedsSnapshot    it is the writer, and an operator has requested a reseed
 * Preparing        -> Running          the marker journal continues or starts the generation
 *                  -> NeedsSnapshot    it can do neither
 *                  -> Requesting       the source has failed; the snapshot stays open for a retry
 *                  -> Idle             likewise without a snapshot, or the topology has changed
 * Running          -> NeedsSnapshot    the generation cannot continue, or a reseed is requested
 *                  -> Preparing        the topology has a newer generation
 * NeedsSnapshot    -> OpeningSnapshot  this process is elected, and two standbys have acknowledged
 *                  -> Preparing        the topology has a newer generation
 * OpeningSnapshot  -> Requesting       the snapshot is open
 *                  -> NeedsSnapshot    the source has failed or has diverged
 * Requesting       -> Preparing        the topology has the snapshot's generation
 * Diverged         -> NeedsSnapshot    an operator has requested a reseed
 *                  -> Preparing        the break is withdrawn
 * </pre>
 *
 * <p>{@link Preparing} and {@link OpeningSnapshot} wait for a task on the source thread, and only
 * its result ends them. {@link Refused} is terminal. Every other state can also go to {@link
 * Refused}, to {@link Diverged}, to {@link Following} if another agent is the writer, and to {@link
 * Idle} if the topology assigns another source.
 */
sealed interface GenerationState {
  /** The initial state. The agent places no marker. */
  record Idle() implements GenerationState {}

  /** The agent of an external source only journals the committed markers of a generation. */
  record Following(long firstEpoch) implements GenerationState {}

  /** The source thread prepares the marker journal, with {@code seed} as the base if present. */
  record Preparing(@Nullable OpenSnapshot seed) implements GenerationState {}

  record Running(RunningGeneration generation) implements GenerationState {}

  /** The generation that starts at {@code firstEpoch} must be replaced. */
  record NeedsSnapshot(long firstEpoch, Generation.Cause cause) implements GenerationState {}

  /** The source thread compares the source with the standbys' markers, and opens a snapshot. */
  record OpeningSnapshot() implements GenerationState {}

  /** The agent asks the coordinators to commit a generation whose base is {@code snapshot}. */
  record Requesting(OpenSnapshot snapshot) implements GenerationState {}

  /** The source has lost acknowledged writes. The agent reports the break, and awaits a reseed. */
  record Diverged() implements GenerationState {}

  /** This process is a copy that can never become the writer (rule 18). */
  record Refused() implements GenerationState {}

  /** Returns whether the class comment lists the transition from this state to {@code next}. */
  default boolean canTransitionTo(GenerationState next) {
    boolean stops =
        next instanceof Idle
            || next instanceof Following
            || next instanceof Diverged
            || next instanceof Refused;
    return switch (this) {
      case Idle _, Following _, Running _, Diverged _ ->
          stops || next instanceof Preparing || next instanceof NeedsSnapshot;
      case Preparing _ ->
          next instanceof Running
              || next instanceof NeedsSnapshot
              || next instanceof Requesting
              || next instanceof Idle;
      case NeedsSnapshot _ ->
          stops
              || next instanceof OpeningSnapshot
              || next instanceof Preparing
              || next instanceof NeedsSnapshot;
      case OpeningSnapshot _ -> next instanceof Requesting || next instanceof NeedsSnapshot;
      case Requesting _ -> stops || next instanceof Preparing;
      case Refused _ -> next instanceof Refused;
    };
  }

  /** Returns the snapshot that this state must close, unless the next state takes it over. */
  default @Nullable OpenSnapshot getOwnedSnapshot() {
    return switch (this) {
      case Preparing preparing -> preparing.seed();
      case Requesting requesting -> requesting.snapshot();
      default -> null;
    };
  }
}
