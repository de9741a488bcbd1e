package io.crosscut.externalclient;

/** The text or bytes are not a {@link DependencyToken} that this library can read. */
public final class InvalidDependencyTokenException extends IllegalArgumentException {
  public InvalidDependencyTokenException(String reason) {
    super("invalid dependency token: " + reason);
  }
}
