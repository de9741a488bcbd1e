package io.crosscut.platform.codec;

import java.io.IOException;

/**
 * Intact data that only another release understands. Unlike after a {@link CorruptDataException},
 * recovery must never truncate, replace or rebuild it.
 */
public class UnsupportedFormatException extends IOException {
  public UnsupportedFormatException(String message) {
    super(message);
  }

  /** The outermost value is a variant that the schema lacks, such as a new message. */
  public static final class UnknownRootVariantException extends UnsupportedFormatException {
    UnknownRootVariantException(String message) {
      super(message);
    }
  }
}
