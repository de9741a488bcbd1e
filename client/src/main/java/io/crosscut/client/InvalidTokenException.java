package io.crosscut.client;

/** A causal token is corrupt, or belongs to another cluster or timeline. */
public sealed class InvalidTokenException extends IllegalArgumentException
    permits EndedTimelineException {
  public InvalidTokenException(String message) {
    super(message);
  }

  public InvalidTokenException(String message, Throwable cause) {
    super(message, cause);
  }
}
