package io.crosscut.bench.workload.check;

import java.util.Locale;

/**
 * The kinds of violation that the checker distinguishes, each counted under one check of the
 * report.
 */
public enum ViolationType {
  /** A restored payload refers to a write that is absent. */
  DANGLING_REFERENCE(Check.CLOSURE),
  /** A consumer offset is present without the effects of a message below it. */
  OFFSET_BEYOND_EFFECTS(Check.CLOSURE),
  /** Any other write that is present without a predecessor. */
  MISSING_PREDECESSOR(Check.CLOSURE),
  /** A record's bytes, key, stream or offset differ from what its write sent. */
  WRONG_BYTES(Check.CLOSURE),
  /** A record stems from no write that a client completed. */
  INVENTED_RECORD(Check.CLOSURE),
  DUPLICATED_RECORD(Check.CLOSURE),
  /** A write is absent although a later write of its stream is present. */
  HOLE(Check.CLOSURE),
  /** A hole at which the key still has an older value. */
  STALE_VALUE(Check.CLOSURE),
  /** A write has a lower position than one that was acknowledged before it was issued. */
  POSITION_OUT_OF_ORDER(Check.CLOSURE),
  /** A resumed consumer does not receive the message at its restored offset. */
  SKIPPED_MESSAGE(Check.CLOSURE),
  PARTIAL_TRANSFER(Check.ATOMICITY),
  /** The restored content differs from what the cut's marker positions predict. */
  CONTENT_DIFFERS_FROM_MARKERS(Check.DURABILITY),
  /**
   * A cut with a write was announced although two standbys had been down since before that write.
   */
  SAVED_WITHOUT_QUORUM(Check.DURABILITY),
  EPOCH_WENT_BACK(Check.ORDERING),
  EPOCH_DUPLICATED(Check.ORDERING),
  EPOCH_SKIPPED(Check.ORDERING),
  /** A cut does not contain an earlier one. */
  CUT_SHRANK(Check.ORDERING),
  /** Two restores of one cut differ. */
  RESTORES_DIFFER(Check.IMMUTABILITY),
  /** A cut expired within retention. */
  CUT_VANISHED(Check.IMMUTABILITY),
  AGE_UNDERSTATED(Check.AGE_UNDERSTATED);

  /** A field of {@code violations} in the report; {@code toString} returns its name. */
  public enum Check {
    DURABILITY,
    CLOSURE,
    ATOMICITY,
    ORDERING,
    IMMUTABILITY,
    AGE_UNDERSTATED;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  private final Check check;

  ViolationType(Check check) {
    this.check = check;
  }

  public Check getCheck() {
    return check;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
