package io.crosscut.simulation;

import io.crosscut.platform.Disk;
import io.crosscut.platform.DiskFile;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.ReadOnlyFileSystemException;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads the synced names and bytes of a {@link SimulatedDisk}, without copying them. */
final class DurableView implements Disk {
  private final Supplier<DirectoryNode> root;

  DurableView(Supplier<DirectoryNode> root) {
    this.root = root;
  }

  @Override
  public DiskFile openForReading(Path file) throws IOException {
    if (findNode(file) instanceof FileNode node) {
      return new DurableFile(node);
    }
    throw new NoSuchFileException(file.toString());
  }

  @Override
  public boolean exists(Path path) {
    return findNode(path) != null;
  }

  @Override
  public List<String> listNames(Path directory) {
    return findNode(directory) instanceof DirectoryNode node
        ? List.copyOf(node.durableEntries.keySet())
        : List.of();
  }

  @Override
  public DiskFile openForWriting(Path file) {
    throw new ReadOnlyFileSystemException();
  }

  @Override
  public void createDirectories(Path directory) {
    throw new ReadOnlyFileSystemException();
  }

  @Override
  public void rename(Path source, Path target) {
    throw new ReadOnlyFileSystemException();
  }

  @Override
  public void delete(Path file) {
    throw new ReadOnlyFileSystemException();
  }

  @Override
  public void syncDirectory(Path directory) {
    throw new ReadOnlyFileSystemException();
  }

  @Override
  public long getFreeBytes(Path directory) {
    return 0;
  }

  @Override
  public Optional<Closeable> tryLock(Path file) {
    throw new ReadOnlyFileSystemException();
  }

  @Nullable DiskNode findNode(Path path) {
    DiskNode node = root.get();
    for (Path name : path) {
      node =
          node instanceof DirectoryNode directory
              ? directory.durableEntries.get(name.toString())
              : null;
    }
    return node;
  }

  private record DurableFile(FileNode file) implements DiskFile {
    @Override
    public void read(ByteBuffer destination, long offset) throws IOException {
      file.readDurable(destination, offset);
    }

    @Override
    public long getSize() {
      return file.getDurableSize();
    }

    @Override
    public void write(ByteBuffer source, long offset) {
      throw new ReadOnlyFileSystemException();
    }

    @Override
    public void truncate(long size) {
      throw new ReadOnlyFileSystemException();
    }

    @Override
    public void sync() {
      throw new ReadOnlyFileSystemException();
    }

    @Override
    public void evictCache(long endOffset) {}

    @Override
    public void close() {}
  }
}
