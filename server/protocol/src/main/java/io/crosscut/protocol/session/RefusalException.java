package io.crosscut.protocol.session;

/** Refuses a peer. The peer receives the message, so it must contain no secret. */
public final class RefusalException extends Exception {
  /** {@code reason} completes "refused, because", for example "it is on timeline 2, not 1". */
  public RefusalException(String reason) {
    super(reason);
  }
}
