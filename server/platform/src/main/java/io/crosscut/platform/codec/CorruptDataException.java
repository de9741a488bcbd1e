package io.crosscut.platform.codec;

import java.io.IOException;

/** Stored or received bytes fail their checksum or do not follow their format. */
public class CorruptDataException extends IOException {
  public CorruptDataException(String message) {
    super(message);
  }

  public CorruptDataException(String message, Throwable cause) {
    super(message, cause);
  }
}
