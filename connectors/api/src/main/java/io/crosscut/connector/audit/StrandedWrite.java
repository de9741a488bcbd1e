package io.crosscut.connector.audit;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.EnumNamingStrategies;
import tools.jackson.databind.annotation.EnumNaming;

/**
 * One line of {@code writes.jsonl}: one change of one log record. docs/reference/reports.md has the
 * fields.
 *
 * @param effect {@link Effect#UNKNOWN} until {@link StrandedWriteReader#classifyWrite} has decided
 *     it
 */
public record StrandedWrite(
    @JsonUnwrapped Origin origin,
    @JsonUnwrapped Change change,
    @Nullable Transaction transaction,
    Effect effect) {
  /**
   * The log record. Lines with an equal source and position were committed atomically.
   *
   * @param position see {@link io.crosscut.connector.Connector#describePosition}
   */
  public record Origin(
      String source,
      String service,
      String stream,
      Object position,
      long epoch,
      Instant timestamp,
      int logicalCounter) {}

  /** What the record does to one key or offset. */
  public record Change(
      Operation operation,
      @Nullable String key,
      @Nullable Long offset,
      long size,
      @Nullable String sha256,
      @JsonInclude(JsonInclude.Include.NON_NULL) byte @Nullable [] value,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String valueFile) {
    /** Creates a change without content. */
    public Change(Operation operation, @Nullable String key, @Nullable Long offset) {
      this(operation, key, offset, 0, null, null, null);
    }
  }

  /**
   * The two-phase commit that a record belongs to.
   *
   * @param onDecisionShard on a prepare, whether its shard decides the transaction
   * @param shardCount on a decision, the number of participating shards
   */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public record Transaction(
      String id,
      @Nullable Boolean onDecisionShard,
      @Nullable Integer shardCount,
      Outcome production,
      Outcome promotion) {
    /** Creates a transaction whose outcomes are not yet known. */
    public Transaction(String id, @Nullable Boolean onDecisionShard, @Nullable Integer shardCount) {
      this(id, onDecisionShard, shardCount, Outcome.UNKNOWN, Outcome.UNKNOWN);
    }
  }

  @EnumNaming(EnumNamingStrategies.SnakeCaseStrategy.class)
  public enum Operation {
    PUT,
    DELETE,
    PUBLISH,
    COMMIT_OFFSET,
    EXPIRE,
    PREPARE,
    /** A row that was prepared inside the final cut, and that its shard never resolved. */
    OPEN_PREPARE,
    DECIDE,
    ABORT,
    DELETE_DECISION
  }

  /** What the failover did to a change. */
  @EnumNaming(EnumNamingStrategies.SnakeCaseStrategy.class)
  public enum Effect {
    /** The old primary committed this write, and the promoted services lack it. */
    LOST,
    /** The line is bookkeeping, was never committed, repeats another, or was also promoted. */
    NONE,
    /** The effect depends on a source that is not completely listed. */
    UNKNOWN
  }

  @EnumNaming(EnumNamingStrategies.SnakeCaseStrategy.class)
  public enum Outcome {
    COMMITTED,
    ABORTED,
    /** Production stopped before the decision, so no client was told of a commit. */
    UNDECIDED,
    /** The promoted services have none of the rows, and no prepare is known to be in the cut. */
    ABSENT,
    UNKNOWN
  }
}
