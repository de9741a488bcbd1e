package io.crosscut.standin.log;

import io.crosscut.connector.source.EpochKey;
import io.crosscut.platform.Disk;
import io.crosscut.platform.storage.FileFormat;
import io.crosscut.platform.storage.MirroredFile;
import io.crosscut.standin.log.ControlBlock.Field;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A service's copy of the {@link EpochKey}. The agent stores it in the control block, and the
 * service copies it to a mirrored file, for a reboot after which the agent stays down. Without the
 * key, a service could neither verify a token nor issue one that the others accept.
 */
final class EpochKeyStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(EpochKeyStore.class);
  private static final FileFormat FORMAT = new FileFormat("XKEY", 1);

  /** The calls of {@link #persistKey} between two comparisons of the files with the key. */
  private static final int CALLS_PER_REPAIR = 100;

  private final MirroredFile<EpochKey> file;
  private final ControlBlock control;
  private @Nullable EpochKey durableKey;
  private long callCount;
  private boolean hasWarned;

  /** Fills a new block from the file. The service calls it before it sets {@code READY}. */
  EpochKeyStore(Disk disk, Path dataDirectory, ControlBlock control) {
    file = getFile(disk, dataDirectory);
    this.control = control;
    EpochKey stored = readFile(file);
    durableKey = stored;
    if (stored != null && control.load(Field.READY) == 0) {
      storeFields(control, stored);
    }
  }

  /** The agent's side. Returns whether the service has made the secret of {@code key} durable. */
  static boolean installKey(ControlBlock control, EpochKey key) {
    EpochKey installed = findKey(control);
    // An agent with an old directory must not end the enforcement.
    if (installed == null || key.supersedes(installed)) {
      storeFields(control, key);
    }
    return control.load(Field.DURABLE_EPOCH_SECRET_LOW) == key.secretLow();
  }

  private static void storeFields(ControlBlock control, EpochKey key) {
    control.store(Field.EPOCH_SECRET_HIGH, key.secretHigh());
    control.store(Field.EPOCH_SECRET_LOW, key.secretLow());
    control.store(Field.FIRST_ENFORCED_EPOCH, key.firstEnforcedEpoch());
  }

  @Nullable EpochKey findKey() {
    return findKey(control);
  }

  static @Nullable EpochKey findKey(ControlBlock control) {
    long firstEnforcedEpoch = control.load(Field.FIRST_ENFORCED_EPOCH);
    return firstEnforcedEpoch == 0
        ? null
        : new EpochKey(
            control.load(Field.EPOCH_SECRET_HIGH),
            control.load(Field.EPOCH_SECRET_LOW),
            firstEnforcedEpoch);
  }

  /**
   * Makes the block's key durable, and tells the agent. A failure does not stop the service. One
   * thread calls it.
   */
  void persistKey() {
    EpochKey key = findKey();
    if (key == null) {
      return;
    }
    try {
      if (!key.equals(durableKey)) {
        file.writeValue(key);
        durableKey = key;
      } else if (callCount++ % CALLS_PER_REPAIR == 0) {
        file.repairFiles(key);
      }
      control.store(Field.DURABLE_EPOCH_SECRET_LOW, key.secretLow());
    } catch (IOException e) {
      if (!hasWarned) {
        hasWarned = true;
        LOGGER.warn("cannot write {}, and will keep trying: {}", file.path(), e.getMessage());
      }
    }
  }

  /** Writes {@code key} unless a file has a key. A failure does not stop the service. */
  static void restoreFiles(Disk disk, Path dataDirectory, EpochKey key) {
    MirroredFile<EpochKey> file = getFile(disk, dataDirectory);
    try {
      if (readFile(file) == null) {
        file.writeValue(key);
      }
    } catch (IOException e) {
      LOGGER.warn("cannot rebuild {} before the agent runs: {}", file.path(), e.getMessage());
    }
  }

  static MirroredFile<EpochKey> getFile(Disk disk, Path dataDirectory) {
    return new MirroredFile<>(disk, dataDirectory.resolve("epoch-key"), FORMAT, EpochKey.class);
  }

  private static @Nullable EpochKey readFile(MirroredFile<EpochKey> file) {
    try {
      return file.readValue().orElse(null);
    } catch (IOException e) {
      LOGGER.warn("ignoring {}, because the agent has a copy: {}", file.path(), e.getMessage());
      return null;
    }
  }
}
