package io.crosscut.platform;

/** Wrong usage or configuration. The message names the cause and the remedy; the exit code is 2. */
public sealed class UsageException extends RuntimeException permits InvalidKeyException {
  public UsageException(String message) {
    super(message);
  }

  public UsageException(String message, Throwable cause) {
    super(message, cause);
  }
}
