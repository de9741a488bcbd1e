package io.crosscut.platform;

/**
 * Checks that run in production, before a backup node persists, deletes or announces anything. A
 * violation is a bug, and stops the node like any exception on its {@link EventLoop}. Never use
 * them on a peer's input, for each record, or inside a production service.
 */
public final class Invariants {
  /** No handler of a connector's unchecked exceptions may catch this one. */
  public static final class ViolationException extends IllegalStateException {
    private static final long serialVersionUID = 1;

    private ViolationException(String message) {
      super(message);
    }
  }

  private Invariants() {}

  /** Throws {@link ViolationException} with the formatted message unless {@code condition}. */
  @SuppressWarnings("AnnotateFormatMethod") // The annotation would be a new dependency.
  public static void checkInvariant(boolean condition, String format, Object... arguments) {
    if (!condition) {
      throw new ViolationException(
          "invariant violated, which is a bug in Crosscut: " + format.formatted(arguments));
    }
  }
}
