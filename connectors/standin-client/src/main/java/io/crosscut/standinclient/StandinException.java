package io.crosscut.standinclient;

/** The failure of an operation. It changed nothing unless {@link #isOutcomeUnknown}. */
public final class StandinException extends RuntimeException {
  /** The cause. The name is the wire code. */
  public enum Code {
    /** The server refused an argument, or belongs to another cluster or timeline. */
    INVALID_REQUEST,
    /**
     * A transfer's key exists, or a transfer in progress has locked the key. Also the answer to a
     * resent write, other than a transfer, that the server had refused before it applied a later
     * write of the client, if it has restarted since.
     */
    CONFLICT,
    /**
     * Too many requests of the client, or too many waiting reads or transfers of the server, are
     * unfinished.
     */
    OVERLOADED,
    /** The server discarded an upload, because its connection ended. */
    UPLOAD_LOST,
    /** The content of an object was deleted during its download. Get the object again. */
    DOWNLOAD_LOST,
    /** The stream is new, and the backup has not admitted it yet. A retry succeeds once it has. */
    NOT_ADMITTED,
    /** The server refuses writes, because it was sealed for a switchover to the standby region. */
    SEALED,
    /** The server could not read or write a file. */
    STORAGE_FAILURE,
    /**
     * The server did not answer within the outage timeout, or its address now leads to a server
     * that cannot tell the outcome of a resent write. A write may have been applied. Also a read
     * that has waited that long for a transfer.
     */
    UNAVAILABLE,
    /**
     * A resent write arrived after the server had deleted the session's results. It may have been
     * applied.
     */
    SESSION_EXPIRED,
    /** The client was closed. A write may have been applied. */
    CLOSED;

    /**
     * Returns whether a server sends this code only after it has searched the session's results.
     * Any other refusal does not exclude that an earlier attempt of the same write was applied.
     */
    boolean coversEarlierAttempts() {
      return this == CONFLICT || this == OVERLOADED || this == UPLOAD_LOST || this == SEALED;
    }
  }

  private final Code code;
  private final boolean isTokenForged;

  public StandinException(Code code, String message) {
    this(code, message, false);
  }

  private StandinException(Code code, String message, boolean isTokenForged) {
    super(message);
    this.code = code;
    this.isTokenForged = isTokenForged;
  }

  StandinException withForgedToken() {
    return new StandinException(code, String.valueOf(getMessage()), true);
  }

  /** Returns whether an {@code INVALID_REQUEST} refuses the epoch of an imported token. */
  public boolean isTokenForged() {
    return isTokenForged;
  }

  public Code getCode() {
    return code;
  }

  /** Returns whether a write that failed in this way may have been applied. */
  public boolean isOutcomeUnknown() {
    return code == Code.UNAVAILABLE || code == Code.SESSION_EXPIRED || code == Code.CLOSED;
  }
}
