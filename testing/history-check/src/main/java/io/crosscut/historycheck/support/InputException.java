package io.crosscut.historycheck.support;

/** Wrong usage or an unusable history. The message names the cause and the remedy. */
public final class InputException extends RuntimeException {
  public InputException(String message) {
    super(message);
  }

  public InputException(String message, Throwable cause) {
    super(message, cause);
  }
}
