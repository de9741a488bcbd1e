package io.crosscut.standin.log;

import io.crosscut.platform.Disk;
import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.platform.storage.FileFormat;
import io.crosscut.platform.storage.MirroredFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The streams that a data directory serves without waiting for backup (rule 1).
 *
 * @param epoch at least the first epoch of each of the first {@code streamCount} streams
 */
record Admission(int streamCount, long epoch, boolean agentReadsDependencies) {
  Admission(int streamCount, long epoch) {
    this(streamCount, epoch, false);
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(Admission.class);
  private static final FileFormat FORMAT = new FileFormat("XADM", 2, 1);
  private static final String FILE_NAME = "admission";

  /** Reads the admission, and rewrites a lost file from the other one. */
  static Admission recover(Disk disk, Path dataDirectory) throws IOException {
    MirroredFile<Admission> file = getFile(disk, dataDirectory);
    try {
      Optional<Admission> stored = file.readValue();
      if (stored.isPresent()) {
        file.repairFiles(stored.get());
        return stored.get();
      }
    } catch (CorruptDataException e) {
      LOGGER.warn("{}; the agent must admit the streams again", e.getMessage());
    }
    return new Admission(0, 0);
  }

  void write(Disk disk, Path dataDirectory) throws IOException {
    getFile(disk, dataDirectory).writeValue(this);
  }

  private static MirroredFile<Admission> getFile(Disk disk, Path dataDirectory) {
    return new MirroredFile<>(disk, dataDirectory.resolve(FILE_NAME), FORMAT, Admission.class);
  }
}
