package io.crosscut.catalog;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.crosscut.core.config.Role;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The answer of {@code status}.
 *
 * @param savedEpoch the newest announced cut; 0 if there is none
 * @param ageMs an upper bound on the time since that cut's epoch ended, valid when this was
 *     returned
 * @param estimatedAgeMs the age by wall clocks, if nothing proves one and {@code ageMs} is null
 * @param ageEvidence which of the two ages is present
 * @param newerCutsMayExist true if only one standby answered
 */
public record ClusterStatus(
    long savedEpoch,
    @Nullable Double ageMs,
    @Nullable Double estimatedAgeMs,
    AgeEvidence ageEvidence,
    State state,
    boolean newerCutsMayExist,
    List<BlockingStream> blockingStreams,
    List<SeedingSource> seeding,
    List<UnopenedEpoch> unopenedEpochs,
    List<NodeStatus> nodes) {

  /** The summary of a status, from best to worst. */
  public enum State {
    /** The newest cut is under one second old, and every node works. */
    @JsonProperty("healthy")
    HEALTHY,
    /** The newest cut is under one second old, but a node is down or catching up. */
    @JsonProperty("degraded")
    DEGRADED,
    /** The newest cut is not proven to be under one second old. */
    @JsonProperty("stale")
    STALE,
    /** No cut is saved yet. */
    @JsonProperty("empty")
    EMPTY,
    /** A source has lost history, so no cut is saved until it is reseeded. */
    @JsonProperty("diverged")
    DIVERGED
  }

  /** The basis of an age. */
  public enum AgeEvidence {
    /** Monotonic clocks and message order prove the age. */
    @JsonProperty("monotonic")
    MONOTONIC,
    /** The age compares two hosts' wall clocks and is an estimate. */
    @JsonProperty("wall_clock")
    WALL_CLOCK,
    @JsonProperty("none")
    NONE
  }

  /** The last epoch that a source showed before it was opened, since its agent started. */
  public record UnopenedEpoch(String source, long epoch) {}

  /** A stream whose marker for the next cut is overdue. */
  public record BlockingStream(String stream, String reason) {}

  /**
   * A source whose snapshot is being shipped. Sizes are before compression, and the total is an
   * estimate.
   */
  public record SeedingSource(String source, long sentBytes, long totalBytes) {}

  /** One node as the standbys see it. Only a standby that answers has the last three values. */
  public record NodeStatus(
      String name,
      Role role,
      String state,
      @Nullable Long diskBytes,
      @Nullable Long diskLimitBytes,
      @Nullable Boolean compacting) {
    public NodeStatus(String name, Role role, String state) {
      this(name, role, state, null, null, null);
    }
  }
}
