package io.crosscut.bench.emulation;

import io.crosscut.bench.emulation.UndoRecord.DirectorySynced;
import io.crosscut.bench.emulation.UndoRecord.FileSynced;
import io.crosscut.bench.emulation.UndoRecord.Modified;
import io.crosscut.bench.emulation.UndoRecord.Relinked;
import io.crosscut.bench.local.Directories;
import io.crosscut.platform.Disk;
import io.crosscut.platform.DiskFile;
import io.crosscut.platform.system.SystemDisk;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Changes the disk of a stopped node from its {@link UndoJournal}. */
public final class DiskRollback implements Closeable {
  private final Path journalDirectory;
  private final @Nullable UndoJournal journal;
  private final Disk disk;

  /**
   * If {@code isJournaled}, the changes can be undone in turn; otherwise closing deletes the
   * journal.
   */
  public DiskRollback(Path journalDirectory, boolean isJournaled) throws IOException {
    this.journalDirectory = journalDirectory;
    journal = isJournaled ? new UndoJournal(journalDirectory) : null;
    disk = journal == null ? new SystemDisk() : new JournalingDisk(new SystemDisk(), journal);
  }

  /** Deletes {@code directory} with its content. */
  public void deleteDirectory(Path directory) throws IOException {
    disk.deleteRecursively(directory);
  }

  @Override
  public void close() throws IOException {
    if (journal == null) {
      Directories.deleteRecursively(journalDirectory);
    } else {
      journal.close();
    }
  }

  /** Undoes each change that no sync followed, as power loss does, and returns their count. */
  public int undoUnsyncedChanges() throws IOException {
    List<UndoRecord> records = UndoJournal.readRecords(journalDirectory);
    Set<Long> syncedInodes = new HashSet<>();
    Set<Path> syncedDirectories = new HashSet<>();
    List<UndoRecord> changes = new ArrayList<>();
    for (UndoRecord undoRecord :
        records.reversed().stream()
            .takeWhile(entry -> !(entry instanceof UndoRecord.DiskSynced))
            .toList()) {
      switch (undoRecord) {
        case UndoRecord.DiskSynced _ -> {}
        case FileSynced sync -> syncedInodes.add(sync.inode());
        case DirectorySynced sync -> syncedDirectories.add(Path.of(sync.path()));
        case Modified change -> {
          if (!syncedInodes.contains(change.inode())) {
            changes.add(change);
          }
        }
        case Relinked change -> {
          if (!syncedDirectories.contains(Path.of(change.path()).getParent())) {
            boolean isSourceRemovalSynced =
                change.source() != null
                    && syncedDirectories.contains(Path.of(change.source()).getParent());
            changes.add(
                isSourceRemovalSynced
                    ? new Relinked(change.startNanos(), change.path(), change.oldFileLink(), null)
                    : change);
          }
        }
      }
    }
    return undoChanges(changes, records);
  }

  /**
   * Undoes each change after the {@link System#nanoTime} {@code nanos}, and returns their count.
   */
  public int undoChangesAfter(long nanos) throws IOException {
    List<UndoRecord> records = UndoJournal.readRecords(journalDirectory);
    return undoChanges(
        records.reversed().stream()
            .filter(
                change ->
                    change.startNanos() > nanos
                        && (change instanceof Modified || change instanceof Relinked))
            .toList(),
        records);
  }

  /** Names come first, so that a file whose deletion is undone is found again. */
  private int undoChanges(List<UndoRecord> newestFirst, List<UndoRecord> allRecords)
      throws IOException {
    Set<String> candidatePaths = new HashSet<>();
    for (UndoRecord undoRecord : allRecords) {
      if (undoRecord instanceof Relinked change && change.source() != null) {
        candidatePaths.add(change.path());
      }
    }
    for (UndoRecord undoRecord : newestFirst) {
      if (undoRecord instanceof Relinked change) {
        undoRelink(change);
      } else if (undoRecord instanceof Modified change) {
        candidatePaths.add(change.path());
      }
    }
    Map<Long, Path> pathsByInode = new HashMap<>();
    for (String path : candidatePaths) {
      if (Files.exists(Path.of(path))) {
        pathsByInode.put(UndoJournal.readInode(Path.of(path)), Path.of(path));
      }
    }
    for (UndoRecord undoRecord : newestFirst) {
      if (undoRecord instanceof Modified change && pathsByInode.containsKey(change.inode())) {
        try (DiskFile file = disk.openForWriting(pathsByInode.get(change.inode()))) {
          file.write(ByteBuffer.wrap(change.oldBytes()), change.offset());
          file.truncate(change.oldSize());
        }
      }
    }
    if (journal != null) {
      journal.appendRecord(new UndoRecord.DiskSynced(System.nanoTime()));
    }
    return newestFirst.size();
  }

  /** Also correct if the process was killed before it made the recorded change. */
  private void undoRelink(Relinked change) throws IOException {
    Path path = Path.of(change.path());
    if (change.source() != null && Files.isDirectory(path) && !disk.listNames(path).isEmpty()) {
      // The journal omits the creation of directories, so a later one can still have this name.
      disk.deleteRecursively(Path.of(change.source()));
    }
    if (change.source() != null
        && Files.notExists(Path.of(change.source()))
        && Files.exists(path)) {
      Files.createDirectories(Path.of(change.source()).getParent());
      disk.rename(path, Path.of(change.source()));
    }
    if (Files.exists(path)) {
      disk.deleteRecursively(path);
    }
    if (change.oldFileLink() != null) {
      if (journal != null) {
        journal.appendRecord(new Relinked(System.nanoTime(), change.path(), null, null));
      }
      Files.createDirectories(path.getParent());
      Files.createLink(path, Path.of(change.oldFileLink()));
    }
  }
}
