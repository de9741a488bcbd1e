package io.crosscut.postgresclient;

import io.crosscut.externalclient.StreamIds;

/** What the wrapper and the connector agree on. docs/reference/postgres.md specifies it. */
public final class PostgresTokens {
  /**
   * The prefix of a logical decoding message with a token. Its content is the id of the transaction
   * that the token belongs to, in {@link #TRANSACTION_ID_BYTES} big-endian bytes, and the token.
   */
  public static final String MESSAGE_PREFIX = "crosscut";

  public static final int TRANSACTION_ID_BYTES = Integer.BYTES;

  private PostgresTokens() {}

  /** Returns the stream id of the servers whose {@code pg_control_system()} has this identifier. */
  public static long computeStreamId(long systemIdentifier) {
    return StreamIds.computeStreamId("postgres", Long.toString(systemIdentifier));
  }
}
