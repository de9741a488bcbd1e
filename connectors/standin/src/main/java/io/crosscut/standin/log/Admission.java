package io.crosscut.standin.log;

import io.crosscut.platform.Disk;
import io.crosscut.platform.storage.AtomicFiles;
import io.crosscut.platform.storage.FileFormat;
import java.io.IOException;
import java.nio.file.Path;

/**
 * The streams that a data directory serves without waiting for backup (rule 1).
 *
 * @param epoch at least the first epoch of each of the first {@code streamCount} streams
 */
record Admission(int streamCount, long epoch) {
  private static final FileFormat FORMAT = new FileFormat("XADM", 1);
  private static final String FILE_NAME = "admission";

  static Admission read(Disk disk, Path dataDirectory) throws IOException {
    Admission none = new Admission(0, 0);
    return AtomicFiles.readValueOrReplacement(
            disk, dataDirectory.resolve(FILE_NAME), FORMAT, Admission.class, none)
        .orElse(none);
  }

  void write(Disk disk, Path dataDirectory) throws IOException {
    AtomicFiles.writeValue(disk, dataDirectory.resolve(FILE_NAME), FORMAT, this);
  }
}
