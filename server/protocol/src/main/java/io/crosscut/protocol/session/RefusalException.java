package io.crosscut.protocol.session;

/** Refuses a peer. The peer receives the message, so it must contain no secret. */
public final class RefusalException extends Exception {
  private final transient Acceptor.Session session;

  /** {@code reason} completes "refused, because", for example "it is on timeline 2, not 1". */
  public RefusalException(String reason) {
    this(reason, _ -> {});
  }

  /** {@code session} receives the messages that the peer sends before it receives the refusal. */
  public RefusalException(String reason, Acceptor.Session session) {
    super(reason);
    this.session = session;
  }

  Acceptor.Session getSession() {
    return session;
  }
}
