package io.crosscut.postgres.source;

import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.Position;
import io.crosscut.connector.source.RecordSink;
import io.crosscut.connector.source.SourceSnapshot;
import io.crosscut.connector.source.SourceTrimmedException;
import io.crosscut.platform.Disk;
import io.crosscut.platform.PrivateFiles;
import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.postgres.PostgresConfig;
import io.crosscut.postgres.base.BackupDirectory;
import io.crosscut.postgres.base.BackupScanner;
import io.crosscut.postgres.base.FileChunker;
import io.crosscut.postgres.server.BaseBackupReader;
import io.crosscut.postgres.server.PrimarySession;
import io.crosscut.postgres.server.ReplicationConnection;
import io.crosscut.postgres.server.SequenceReader;
import io.crosscut.postgres.wal.BaseState;
import io.crosscut.postgres.wal.WalCopier;
import io.crosscut.postgres.wal.WalPosition;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes base backups into {@code spool_directory}. A base backup is consistent only with the WAL up
 * to its end, so the snapshot's position is unknown before all files are copied. See
 * journal/postgres-snapshots.md.
 */
final class SnapshotSpool {
  private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotSpool.class);

  /** An empty file with this name and a snapshot's id marks that snapshot as persisted. */
  private static final String ID_FILE_PREFIX = "snapshot-";

  private final Supplier<PostgresConfig> config;
  private final Supplier<String> backupLabel;
  private final SequenceReader sequences;
  private final Disk disk;
  private final Set<Path> openDirectories = ConcurrentHashMap.newKeySet();

  SnapshotSpool(
      Supplier<PostgresConfig> config,
      Supplier<String> backupLabel,
      SequenceReader sequences,
      Disk disk) {
    this.sequences = sequences;
    this.backupLabel = backupLabel;
    this.config = config;
    this.disk = disk;
  }

  /** The caller has made the server retain its WAL. The snapshot has the runs of {@code start}. */
  SourceSnapshot takeSnapshot(PrimarySession session, WalPosition start) throws IOException {
    deleteUnusedSnapshots();
    PrivateFiles.createDirectories(config.get().spoolDirectory());
    Path root = config.get().spoolDirectory().resolve(getDirectoryPrefix() + UUID.randomUUID());
    Closeable lock = SpoolLocks.createLockedDirectory(disk, root);
    try (BackupDirectory directory = new BackupDirectory(disk, root)) {
      copyServer(session, start, directory);
      directory.syncState();
      return new Snapshot(root, directory, lock);
    } catch (IOException | RuntimeException e) {
      lock.close();
      disk.deleteRecursively(root);
      throw e;
    }
  }

  @Nullable SourceSnapshot reopenSnapshot(long snapshotId) throws IOException {
    SourceSnapshot snapshot = null;
    for (Path root : listSnapshots()) {
      if (disk.exists(root.resolve(ID_FILE_PREFIX + snapshotId))) {
        try (BackupDirectory directory = new BackupDirectory(disk, root)) {
          // The previous writer can be paused, and still hold the lock.
          snapshot =
              new Snapshot(
                  root, directory, SpoolLocks.tryLockDirectory(disk, root).orElse(() -> {}));
        } catch (CorruptDataException e) {
          LOGGER.warn("the base backup is repeated, because {}", e.getMessage());
        }
      }
    }
    deleteUnusedSnapshots();
    return snapshot;
  }

  private void copyServer(PrimarySession session, WalPosition start, BackupDirectory directory)
      throws IOException {
    directory.describeServer(BaseBackupReader.describeServer(session), session.getHistory());
    // The copy can take longer than wal_sender_timeout.
    session.closeStreams();
    FileChunker files = new FileChunker(directory);
    String options = BaseBackupReader.prepareCopy(config.get(), session, backupLabel.get(), files);
    long startLsn;
    try (ReplicationConnection connection = session.openReplicationConnection()) {
      startLsn =
          BaseBackupReader.copyFiles(
              connection, backupLabel.get(), options, BaseBackupReader.Checkpoint.FAST, files);
    }
    files.finishFiles(session.getFormat().getSegmentStart(startLsn));
    // Only this session is certain to continue the history of the copied files.
    WalPosition end =
        start
            .withProbe(session.commitProbe())
            .withSequences(sequences.readAllSequences(session.getSqlConnection()));
    directory.setSequences(end.sequences());
    // Recovery validates the header of the first segment, so the copy starts there.
    WalCopier copier =
        new WalCopier(
            session, session.getFormat(), session.getFormat().getSegmentStart(startLsn), startLsn);
    try {
      while (copier.getLsn() < end.lsn()) {
        copier.copyEntry(end.lsn(), directory);
      }
    } catch (SourceTrimmedException e) {
      throw new IOException("the base backup must be repeated: " + e.getMessage(), e);
    }
    directory.setProgress(end.encodePosition().bytes());
  }

  private String getDirectoryPrefix() {
    return "crosscut-base." + config.get().name() + ".";
  }

  private List<Path> listSnapshots() throws IOException {
    Path spoolDirectory = config.get().spoolDirectory();
    return disk.listNames(spoolDirectory).stream()
        .filter(name -> name.startsWith(getDirectoryPrefix()))
        .map(spoolDirectory::resolve)
        .toList();
  }

  private void deleteUnusedSnapshots() throws IOException {
    for (Path root : listSnapshots()) {
      if (openDirectories.contains(root)) {
        continue;
      }
      try (Closeable lock = SpoolLocks.tryLockDirectory(disk, root).orElse(null)) {
        if (lock != null) {
          deleteSnapshot(root);
        }
      }
    }
  }

  /** Deletes the id first, so that no process reopens a snapshot that lacks some files. */
  private void deleteSnapshot(Path root) throws IOException {
    for (String name : disk.listNames(root)) {
      if (name.startsWith(ID_FILE_PREFIX)) {
        disk.delete(root.resolve(name));
        disk.syncDirectory(root);
      }
    }
    disk.deleteRecursively(root);
  }

  private final class Snapshot implements SourceSnapshot {
    private final Path root;
    private final Closeable lock;
    private final Position position;
    private final BackupScanner scanner;
    private final RecordEncoder encoder = new RecordEncoder();

    Snapshot(Path root, BackupDirectory directory, Closeable lock) throws IOException {
      this.root = root;
      this.lock = lock;
      scanner = directory.openScanner();
      position =
          WalPosition.decodePosition(new Position(Objects.requireNonNull(directory.getProgress())))
              .withBases(
                  BaseState.createSeeded(directory.getWalStartLsn(), scanner.getTotalBytes()))
              .encodePosition();
      openDirectories.add(root);
    }

    @Override
    public Marker getMarker(long epoch) {
      return new Marker(epoch, List.of(position));
    }

    @Override
    public long getEstimatedBytes() {
      return scanner.getTotalBytes();
    }

    @Override
    public boolean readRecords(int maxBytes, RecordSink sink) throws IOException {
      for (long byteCount = 0; scanner.hasNextMutation() && byteCount < maxBytes; ) {
        byteCount += encoder.writeRecord(scanner::visitNextMutation, sink);
      }
      return !scanner.hasNextMutation();
    }

    @Override
    public void persistSnapshot(long snapshotId, int streamCount) throws IOException {
      disk.openForWriting(root.resolve(ID_FILE_PREFIX + snapshotId)).close();
      disk.syncDirectory(root);
    }

    @Override
    public void close() throws IOException {
      openDirectories.remove(root);
      try (lock) {
        deleteSnapshot(root);
      }
    }
  }
}
