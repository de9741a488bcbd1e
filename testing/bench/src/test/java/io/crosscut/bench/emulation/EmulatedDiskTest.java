package io.crosscut.bench.emulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.platform.Disk;
import io.crosscut.platform.DiskFile;
import io.crosscut.platform.storage.AtomicFiles;
import io.crosscut.platform.system.SystemDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EmulatedDiskTest {
  @TempDir Path directory;
  private Path journalDirectory;
  private Path file;
  private Disk disk;

  @BeforeEach
  void createDisk() throws IOException {
    journalDirectory = directory.resolve("journal");
    file = directory.resolve("file");
    disk = new JournalingDisk(new SystemDisk(), new UndoJournal(journalDirectory));
    AtomicFiles.replace(disk, file, UTF_8.encode("synced"));
  }

  @Test
  void powerLossDropsUnsyncedContentOfEarlierProcessesToo() throws IOException {
    writeText(disk, file, "SY", 0);
    Disk restarted = new JournalingDisk(new SystemDisk(), new UndoJournal(journalDirectory));
    try (DiskFile handle = restarted.openForWriting(file)) {
      handle.truncate(4);
    }
    writeText(restarted, file, " and more", 4);
    assertThat(file).hasContent("SYnc and more");

    assertThat(undoUnsyncedChanges()).isEqualTo(3);
    assertThat(file).hasContent("synced");
  }

  @Test
  void powerLossKeepsSyncedChanges() throws IOException {
    writeText(disk, file, " twice", 6);
    syncFile(file);
    assertThat(undoUnsyncedChanges()).isZero();
    assertThat(file).hasContent("synced twice");
  }

  @Test
  void powerLossUndoesNamesWithoutADirectorySync() throws IOException {
    Path deleted = directory.resolve("deleted");
    Path created = directory.resolve("created");
    AtomicFiles.replace(disk, deleted, UTF_8.encode("old"));
    writeText(disk, deleted, "new", 0);
    disk.delete(deleted);
    writeText(disk, created, "replacement", 0);
    syncFile(created);
    disk.rename(created, file);

    undoUnsyncedChanges();
    assertThat(file).hasContent("synced");
    assertThat(deleted).hasContent("old");
    assertThat(created).doesNotExist();
  }

  @Test
  void powerLossEmptiesAFileThatWasRenamedWithoutASync() throws IOException {
    writeText(disk, directory.resolve("temporary"), "replacement", 0);
    disk.rename(directory.resolve("temporary"), file);
    disk.syncDirectory(directory);
    undoUnsyncedChanges();
    assertThat(file).isEmptyFile();
  }

  @Test
  void rollbackUndoesSyncedChanges() throws IOException {
    long nanos = System.nanoTime();
    writeText(disk, file, " later", 6);
    syncFile(file);
    AtomicFiles.replace(disk, file, UTF_8.encode("second"));
    AtomicFiles.replace(disk, file, UTF_8.encode("third"));
    AtomicFiles.replace(disk, directory.resolve("other"), UTF_8.encode("other"));

    undoChangesAfter(nanos);
    assertThat(file).hasContent("synced");
    assertThat(disk.listNames(directory)).containsExactly("file", "journal");
  }

  @Test
  void rollbackUndoesEarlierRollbackAndWipe() throws IOException {
    Path stored = Files.createDirectory(directory.resolve("data")).resolve("stored");
    writeText(disk, stored, "first", 0);
    long firstNanos = System.nanoTime();
    writeText(disk, stored, " second", 5);
    long secondNanos = System.nanoTime();
    undoChangesAfter(firstNanos);
    assertThat(stored).hasContent("first");
    try (DiskRollback rollback = new DiskRollback(journalDirectory, true)) {
      rollback.deleteDirectory(directory.resolve("data"));
    }

    undoChangesAfter(secondNanos);

    assertThat(stored).hasContent("first second");
  }

  @Test
  void powerLossDoesNotRestoreANameWhoseRemovalWasSynced() throws IOException {
    Path base = Files.createDirectories(directory.resolve("bases/base"));
    for (String content : List.of("first", "second")) {
      writeBase(base, content);
      deleteBase(base);
    }

    undoUnsyncedChanges();

    assertThat(base).doesNotExist();
  }

  @Test
  void rollbackRestoresADirectoryWhoseNameWasReused() throws IOException {
    Path base = directory.resolve("bases/base");
    writeBase(base, "first");
    long nanos = System.nanoTime();
    deleteBase(base);
    writeBase(base, "second");

    undoChangesAfter(nanos);

    assertThat(base.resolve("log/segment")).hasContent("first");
  }

  private void writeBase(Path base, String content) throws IOException {
    disk.createDirectories(base.resolve("log"));
    AtomicFiles.replace(disk, base.resolve("log/segment"), UTF_8.encode(content));
  }

  /** Uses the same operations as a standby. */
  private void deleteBase(Path base) throws IOException {
    Path deleted = Files.createDirectories(directory.resolve("scratch")).resolve("deleted");
    disk.rename(base, deleted);
    disk.syncDirectory(directory.resolve("bases"));
    disk.deleteRecursively(deleted);
  }

  @Test
  void fullDiskRefusesOnlyGrowth() throws IOException {
    EffectTable table = new EffectTable(directory.resolve("table"));
    Disk limited = new LimitedDisk(disk, new EffectTable(table.getDirectory()), "host");
    List<HostEffect> effects = List.of(new HostEffect.DiskFull("host"));
    table.addEffects(effects);
    writeText(limited, file, "S", 0);
    assertThatThrownBy(() -> writeText(limited, file, "!", 6))
        .hasMessageContaining(LimitedDisk.NO_SPACE_MESSAGE);
    assertThatThrownBy(() -> limited.openForWriting(directory.resolve("new")))
        .hasMessageContaining(LimitedDisk.NO_SPACE_MESSAGE);
    table.removeEffects(effects);
    writeText(limited, file, "!", 6);
    assertThat(file).hasContent("Synced!");
  }

  @Test
  void syncOfASlowDiskWaitsForItsBytesAndItsOperation() throws IOException {
    EffectTable table = new EffectTable(directory.resolve("table"));
    table.addEffects(List.of(new HostEffect.DiskLimit("host", 10.0, 10.0)));
    long startNanos = System.nanoTime();
    try (DiskFile handle = new LimitedDisk(disk, table, "host").openForWriting(file)) {
      handle.write(ByteBuffer.allocate(1 << 20), 0);
      handle.sync();
    }
    assertThat(System.nanoTime() - startNanos).isGreaterThan(MILLISECONDS.toNanos(199));
  }

  private static void writeText(Disk target, Path path, String text, long offset)
      throws IOException {
    try (DiskFile handle = target.openForWriting(path)) {
      handle.write(UTF_8.encode(text), offset);
    }
  }

  private void syncFile(Path path) throws IOException {
    try (DiskFile handle = disk.openForWriting(path)) {
      handle.sync();
    }
  }

  private int undoUnsyncedChanges() throws IOException {
    try (DiskRollback rollback = new DiskRollback(journalDirectory, false)) {
      return rollback.undoUnsyncedChanges();
    }
  }

  private void undoChangesAfter(long nanos) throws IOException {
    try (DiskRollback rollback = new DiskRollback(journalDirectory, true)) {
      rollback.undoChangesAfter(nanos);
    }
  }
}
