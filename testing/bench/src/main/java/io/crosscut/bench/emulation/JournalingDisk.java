package io.crosscut.bench.emulation;

import io.crosscut.platform.Disk;
import io.crosscut.platform.DiskFile;
import io.crosscut.platform.ForwardingDisk;
import io.crosscut.platform.ForwardingDisk.ForwardingFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Records every change and sync in an {@link UndoJournal}, for {@link DiskRollback}. */
final class JournalingDisk extends ForwardingDisk {
  private final UndoJournal journal;

  JournalingDisk(Disk disk, UndoJournal journal) {
    super(disk);
    this.journal = journal;
  }

  @Override
  public DiskFile openForWriting(Path path) throws IOException {
    if (!exists(path)) {
      recordRelink(path, null, null);
    }
    return new JournalingFile(super.openForWriting(path), path);
  }

  /**
   * The journal links each file that is deleted, which costs less than copying overwritten bytes.
   */
  @Override
  public boolean hasOtherLinks(Path file) {
    return true;
  }

  @Override
  public void rename(Path source, Path target) throws IOException {
    recordRelink(target, journal.retainFile(target), formatPath(source));
    super.rename(source, target);
  }

  @Override
  public void delete(Path file) throws IOException {
    String link = journal.retainFile(file);
    if (link != null) {
      recordRelink(file, link, null);
    }
    super.delete(file);
  }

  @Override
  public void syncDirectory(Path directory) throws IOException {
    long startNanos = System.nanoTime();
    super.syncDirectory(directory);
    journal.appendRecord(new UndoRecord.DirectorySynced(startNanos, formatPath(directory)));
  }

  private void recordRelink(Path path, @Nullable String oldFileLink, @Nullable String source)
      throws IOException {
    journal.appendRecord(
        new UndoRecord.Relinked(System.nanoTime(), formatPath(path), oldFileLink, source));
  }

  private static String formatPath(Path path) {
    return path.toAbsolutePath().normalize().toString();
  }

  private final class JournalingFile extends ForwardingFile {
    private final String path;
    private final long inode;

    JournalingFile(DiskFile file, Path path) throws IOException {
      super(file);
      this.path = formatPath(path);
      inode = UndoJournal.readInode(path);
    }

    @Override
    public void write(ByteBuffer source, long offset) throws IOException {
      recordOldContent(offset, offset + source.remaining());
      super.write(source, offset);
    }

    @Override
    public void truncate(long size) throws IOException {
      recordOldContent(size, Long.MAX_VALUE);
      super.truncate(size);
    }

    @Override
    public void sync() throws IOException {
      long startNanos = System.nanoTime();
      super.sync();
      journal.appendRecord(new UndoRecord.FileSynced(startNanos, inode));
    }

    private void recordOldContent(long offset, long endOffset) throws IOException {
      long oldSize = getSize();
      byte[] oldBytes =
          new byte[Math.toIntExact(Math.max(0, Math.min(endOffset, oldSize) - offset))];
      read(ByteBuffer.wrap(oldBytes), offset);
      journal.appendRecord(
          new UndoRecord.Modified(System.nanoTime(), path, inode, oldSize, offset, oldBytes));
    }
  }
}
