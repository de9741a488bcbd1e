package io.crosscut.postgres.source;

import io.crosscut.connector.source.BlobReference;
import io.crosscut.platform.Address;
import io.crosscut.platform.Clock;
import io.crosscut.platform.Disk;
import io.crosscut.postgres.PostgresConfig;
import io.crosscut.postgres.base.PartSpool;
import io.crosscut.postgres.server.BaseBackupReader;
import io.crosscut.postgres.server.PrimarySession;
import io.crosscut.postgres.server.ReplicationConnection;
import io.crosscut.postgres.wal.BaseState.Base;
import io.crosscut.postgres.wal.WalPosition.Probe;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies one base backup into {@code spool_directory} on its own thread, and deletes it there. */
final class BaseCopy {
  private static final Logger LOGGER = LoggerFactory.getLogger(BaseCopy.class);

  /**
   * A finished copy.
   *
   * @param endProbe follows the end of the backup, so any cut with it can start from these files
   */
  record Result(Base base, List<BlobReference> parts, PartSpool spool, Probe endProbe) {}

  private final long baseId = new SecureRandom().nextLong(1, Long.MAX_VALUE);
  private final CompletableFuture<Result> result = new CompletableFuture<>();
  private final CompletableFuture<Boolean> discarded = new CompletableFuture<>();

  private final String label;

  private BaseCopy(String label) {
    this.label = label;
  }

  static BaseCopy startCopy(
      PostgresConfig config, String label, Address primary, Clock clock, Disk disk) {
    BaseCopy copy = new BaseCopy(label);
    Thread.ofPlatform()
        .name("postgres-base")
        .daemon()
        .start(() -> copy.runCopy(config, primary, clock, disk));
    return copy;
  }

  /** Deletes the copies that killed processes have left. */
  static void deleteCopies(PostgresConfig config, Disk disk) throws IOException {
    for (String name : disk.listNames(config.spoolDirectory())) {
      if (name.startsWith(getDirectoryPrefix(config))) {
        Path directory = config.spoolDirectory().resolve(name);
        try (Closeable lock = SpoolLocks.tryLockDirectory(disk, directory).orElse(null)) {
          if (lock != null) {
            disk.deleteRecursively(directory);
          }
        }
      }
    }
  }

  long getBaseId() {
    return baseId;
  }

  CompletableFuture<Result> getResult() {
    return result;
  }

  /** Ends the copying, and deletes the files, soon after this call. */
  void discardCopy() {
    discarded.complete(true);
  }

  private static String getDirectoryPrefix(PostgresConfig config) {
    return "crosscut-next." + config.name() + ".";
  }

  private void runCopy(PostgresConfig config, Address primary, Clock clock, Disk disk) {
    Path directory = config.spoolDirectory().resolve(getDirectoryPrefix(config) + baseId);
    try {
      deleteCopies(config, disk);
      try (Closeable _ = SpoolLocks.createLockedDirectory(disk, directory)) {
        try {
          result.complete(
              copyServer(config, primary, clock, disk, new PartSpool(disk, directory, baseId)));
          var _ = discarded.join();
        } finally {
          disk.deleteRecursively(directory);
        }
      }
    } catch (IOException | RuntimeException e) {
      if (!result.completeExceptionally(e)) {
        LOGGER.warn("cannot delete {}: {}", directory, e.toString());
      }
    }
  }

  private Result copyServer(
      PostgresConfig config, Address primary, Clock clock, Disk disk, PartSpool spool)
      throws IOException {
    try (PrimarySession session = PrimarySession.openSession(config, primary, clock, disk)) {
      if (discarded.isDone()) {
        throw new IOException(
            "the copy is discarded, and must not end its successor's base backup");
      }
      String options = BaseBackupReader.prepareCopy(config, session, label, spool);
      return copyServer(session, options, spool);
    }
  }

  private Result copyServer(PrimarySession session, String options, PartSpool spool)
      throws IOException {
    spool.describeServer(BaseBackupReader.describeServer(session));
    long startLsn;
    try (ReplicationConnection connection = session.openReplicationConnection()) {
      var _ = discarded.thenRun(connection::close);
      startLsn =
          BaseBackupReader.copyFiles(
              connection, label, options, BaseBackupReader.Checkpoint.SPREAD, spool);
    }
    List<BlobReference> parts = spool.finishParts();
    Base base =
        new Base(
            baseId,
            parts.size(),
            session.getFormat().getSegmentStart(startLsn),
            parts.stream().mapToLong(BlobReference::size).sum());
    // Only this session is certain to continue the history of the copied files.
    return new Result(base, parts, spool, session.commitProbe());
  }
}
