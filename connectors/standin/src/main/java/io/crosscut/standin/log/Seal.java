package io.crosscut.standin.log;

import io.crosscut.platform.Disk;
import io.crosscut.standin.log.ControlBlock.Field;
import java.io.IOException;
import java.nio.file.Path;

/**
 * Stops a service's writes at a known position. The agent stores {@code SEALED} and then loads
 * {@code WRITING}; the service stores {@code WRITING} and then loads {@code SEALED}. So the agent
 * sees each commit that has not seen the seal. A file carries the seal across reboots.
 */
final class Seal {
  private final Disk disk;
  private final Path dataDirectory;
  private final Path file;
  private final ControlBlock control;

  Seal(Disk disk, Path dataDirectory, ControlBlock control) {
    this.disk = disk;
    this.dataDirectory = dataDirectory;
    this.control = control;
    file = dataDirectory.resolve("sealed");
  }

  /** For the agent. The field is set only while the file is durable. */
  void setSealed(boolean sealed) throws IOException {
    if (sealed) {
      // A file in a wiped directory would prevent the service from claiming that directory.
      if (!isDurablySealed() && LogHistory.read(disk, dataDirectory).isPresent()) {
        disk.openForWriting(file).close();
        disk.syncDirectory(dataDirectory);
        control.store(Field.SEALED, 1);
      }
    } else {
      control.store(Field.SEALED, 0);
      if (disk.exists(file)) {
        disk.delete(file);
        disk.syncDirectory(dataDirectory);
      }
    }
  }

  /** Returns whether a committed position that is loaded next is final while the seal lasts. */
  boolean hasStoppedWrites() {
    return isDurablySealed() && control.load(Field.WRITING) == 0;
  }

  /** For the service, before it sets {@code READY} in a new control block. */
  void initializeField() throws IOException {
    if (disk.exists(file)) {
      disk.syncDirectory(dataDirectory);
      control.store(Field.SEALED, 1);
    }
  }

  /** Returns whether the service may append and publish records until {@link #endWrites}. */
  boolean tryBeginWrites() {
    // Refused writes must not keep the field set.
    if (control.load(Field.SEALED) == 0) {
      control.store(Field.WRITING, 1);
      if (control.load(Field.SEALED) == 0) {
        return true;
      }
      endWrites();
    }
    return false;
  }

  void endWrites() {
    control.store(Field.WRITING, 0);
  }

  private boolean isDurablySealed() {
    return control.load(Field.SEALED) != 0 && disk.exists(file);
  }
}
