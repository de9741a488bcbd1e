package io.crosscut.platform.storage;

import io.crosscut.platform.codec.CorruptDataException;
import java.nio.file.Path;

/** Entries of a {@link RecordLog} that must have been durable are damaged or absent. */
public final class DamagedLogException extends CorruptDataException {
  private final long position;

  public DamagedLogException(Path directory, long position) {
    super("log " + directory + " is damaged or incomplete at position " + position);
    this.position = position;
  }

  /** Returns the position of the first entry that cannot be read. */
  public long getPosition() {
    return position;
  }
}
