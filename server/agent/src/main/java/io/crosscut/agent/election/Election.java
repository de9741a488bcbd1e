package io.crosscut.agent.election;

import io.crosscut.connector.source.Proof;
import io.crosscut.protocol.message.ShippingProtocol.RefusedCopy;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.protocol.topology.TopologyChange;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether this process is its source's one writer (rule 18). Only the writer ships frames,
 * changes the topology and unseals the source.
 */
public interface Election {
  /** Takes the source's entry in a newer topology; null if this agent must not back it up. */
  void followSource(@Nullable SourceHistory source);

  boolean isElected();

  /** Returns whether this process runs its generation, instead of following another agent. */
  boolean runsGeneration();

  /**
   * Returns whether the coordinators may take this process for the writer. Unlike {@link
   * #isElected}, this needs no topology on the standbys, which may depend on the result.
   */
  boolean representsSource();

  default boolean mayUnseal() {
    return isElected();
  }

  /** Returns whether this process can never become the writer. */
  default boolean isRefused() {
    return false;
  }

  /** Returns why another process keeps this one from being the writer, and the remedy. */
  default Optional<String> findRefusal() {
    return Optional.empty();
  }

  /** Returns the remedy for a competitor that waits to replace this writer. */
  default Optional<String> findWaitingReplacement() {
    return Optional.empty();
  }

  default List<RefusedCopy> listRefusedCopies() {
    return List.of();
  }

  /** Returns null unless the source is diverged, and was inspected since. */
  @Nullable Boolean isSourceEmpty();

  /** See {@link LossFindings#listChanges}. */
  List<TopologyChange> listChanges();

  /**
   * Returns the last cut up to {@code savedEpoch} at which this diverged source is known to have
   * been intact.
   */
  long limitIntactEpoch(long savedEpoch);

  /** Returns the ends of the earlier writers' logs that this source lacks. */
  List<Proof> listLostTails();
}
