package io.crosscut.simulation;

import io.crosscut.platform.Disk;
import io.crosscut.platform.DiskFile;
import io.crosscut.simulation.SimulatedDisk.Entry;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.NonWritableChannelException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One process's access to a {@link SimulatedDisk}. It modifies nothing after the process stops. */
final class ProcessDisk implements Disk {
  private final SimulatedDisk disk;
  private final @Nullable SimulatedProcess process;

  ProcessDisk(SimulatedDisk disk, @Nullable SimulatedProcess process) {
    this.disk = disk;
    this.process = process;
  }

  boolean isOpen() {
    return process == null || process.isRunning();
  }

  @Override
  public DiskFile openForReading(Path file) throws IOException {
    return new OpenFile(getNode(file, FileNode.class), false);
  }

  @Override
  public DiskFile openForWriting(Path file) throws IOException {
    return new OpenFile(getOrCreateFile(file), true);
  }

  @Override
  public boolean exists(Path path) {
    return disk.findNode(path) != null;
  }

  @Override
  public List<String> listNames(Path directory) {
    return disk.findNode(directory) instanceof DirectoryNode node
        ? List.copyOf(node.entries.keySet())
        : List.of();
  }

  @Override
  public void createDirectories(Path directory) throws IOException {
    if (exists(directory)) {
      return;
    }
    Path parent = directory.getParent();
    if (parent != null) {
      createDirectories(parent);
    }
    Entry entry = getEntry(directory);
    beginModification();
    disk.changeName(new DirectoryNode(), null, entry);
    disk.syncDirectory(entry.directory());
  }

  @Override
  public void rename(Path source, Path target) throws IOException {
    beginModification();
    disk.changeName(getNode(source, DiskNode.class), getEntry(source), getEntry(target));
  }

  @Override
  public void delete(Path file) throws IOException {
    DiskNode node = disk.findNode(file);
    if (node instanceof DirectoryNode directory && !directory.entries.isEmpty()) {
      throw new DirectoryNotEmptyException(file.toString());
    }
    if (node != null) {
      beginModification();
      disk.changeName(node, getEntry(file), null);
    }
  }

  @Override
  public void syncDirectory(Path directory) throws IOException {
    beginModification();
    disk.syncDirectory(getNode(directory, DirectoryNode.class));
  }

  @Override
  public long getFreeBytes(Path directory) {
    return disk.getFreeBytes();
  }

  @Override
  public Optional<Closeable> tryLock(Path file) throws IOException {
    return disk.tryLock(getOrCreateFile(file), this);
  }

  private FileNode getOrCreateFile(Path file) throws IOException {
    Entry entry = getEntry(file);
    if (entry.findNode() == null) {
      beginModification();
      disk.changeName(new FileNode(), null, entry);
    }
    return getNode(file, FileNode.class);
  }

  private Entry getEntry(Path path) throws IOException {
    return new Entry(
        getNode(path.getParent(), DirectoryNode.class), String.valueOf(path.getFileName()));
  }

  private <T extends DiskNode> T getNode(@Nullable Path path, Class<T> type) throws IOException {
    DiskNode node = disk.findNode(path);
    if (!type.isInstance(node)) {
      throw new NoSuchFileException(String.valueOf(path));
    }
    return type.cast(node);
  }

  private void offerPreemption() {
    if (process != null) {
      process.getSimulation().offerPreemption();
    }
  }

  private void beginModification() {
    if (process != null && process.isRunning()) {
      disk.countModification();
    }
    if (!isOpen()) {
      throw new SimulatedProcess.TerminationError();
    }
  }

  private final class OpenFile implements DiskFile {
    private final FileNode file;
    private final boolean writable;
    private boolean closed;

    OpenFile(FileNode file, boolean writable) {
      this.file = file;
      this.writable = writable;
    }

    @Override
    public void read(ByteBuffer destination, long offset) throws IOException {
      getFile().read(destination, offset);
    }

    @Override
    public void write(ByteBuffer source, long offset) throws IOException {
      beginWrite();
      disk.checkCapacity(getFile().countAddedBytes(offset, source.remaining()));
      getFile().write(source, offset);
    }

    @Override
    public long getSize() throws IOException {
      return getFile().getSize();
    }

    @Override
    public void truncate(long size) throws IOException {
      beginWrite();
      getFile().truncate(size);
    }

    @Override
    public void sync() throws IOException {
      offerPreemption();
      beginModification();
      disk.syncFile(getFile(), process != null);
    }

    @Override
    public void evictCache(long endOffset) {}

    @Override
    public void bypassCache(int bufferBytes) {
      file.mergeAppends();
    }

    @Override
    public void close() {
      closed = true;
    }

    private void beginWrite() {
      if (!writable) {
        throw new NonWritableChannelException();
      }
      offerPreemption();
      beginModification();
    }

    private FileNode getFile() throws ClosedChannelException {
      if (closed) {
        throw new ClosedChannelException();
      }
      return file;
    }
  }
}
