package io.crosscut.standin.log;

/**
 * Identifies the request that wrote a record, so that a retry is recognized after a crash.
 *
 * @param firstPendingSequence the client will never retry a request below this sequence
 */
public record RequestIdentity(long sessionId, long sequence, long firstPendingSequence) {
  /** Marks a record that the server wrote on its own. */
  public static final RequestIdentity NONE = new RequestIdentity(0, 0, 0);
}
