package io.crosscut.client.wait;

/** The writes that a causal token covers are not confirmed to survive a failover. */
public final class NotSavedException extends Exception {
  /** Why there is no confirmation. */
  public enum Reason {
    /** No standby confirmed the token in time. A later attempt may succeed. */
    TIMEOUT,
    /** A promotion ended the token's timeline before the token's epoch. This is final. */
    LOST,
    /**
     * The token does not name all its writes, or the standbys no longer have their fingerprints, or
     * they may depend on lost writes. They may be saved: read them in a new scope, and wait for its
     * token.
     */
    UNPROVEN,
    /** A service lost acknowledged writes, possibly some that the token covers. This is final. */
    HISTORY_BREAK
  }

  /** The result of {@link #getReason}. */
  private final Reason reason;

  NotSavedException(Reason reason, String message) {
    super(message);
    this.reason = reason;
  }

  /** {@return why there is no confirmation} */
  public Reason getReason() {
    return reason;
  }
}
