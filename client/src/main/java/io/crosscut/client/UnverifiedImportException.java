package io.crosscut.client;

/**
 * A context has refused a token, because it can order its later writes after that token only with a
 * verdict of the services, which it did not get. The context is unchanged. Repeat the import later.
 */
public final class UnverifiedImportException extends IllegalStateException {
  private static final long serialVersionUID = 1L;

  public UnverifiedImportException(String message) {
    super(message);
  }
}
