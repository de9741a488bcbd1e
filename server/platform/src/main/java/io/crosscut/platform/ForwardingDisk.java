package io.crosscut.platform;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** Passes every call to another disk, for decorators to override. */
public abstract class ForwardingDisk implements Disk {
  private final Disk disk;

  protected ForwardingDisk(Disk disk) {
    this.disk = disk;
  }

  @Override
  public DiskFile openForReading(Path file) throws IOException {
    return disk.openForReading(file);
  }

  @Override
  public DiskFile openForWriting(Path file) throws IOException {
    return disk.openForWriting(file);
  }

  @Override
  public boolean exists(Path path) {
    return disk.exists(path);
  }

  @Override
  public boolean hasOtherLinks(Path file) throws IOException {
    return disk.hasOtherLinks(file);
  }

  @Override
  public boolean isSameDevice(Path first, Path second) {
    return disk.isSameDevice(first, second);
  }

  @Override
  public List<String> listNames(Path directory) throws IOException {
    return disk.listNames(directory);
  }

  @Override
  public void createDirectories(Path directory) throws IOException {
    disk.createDirectories(directory);
  }

  @Override
  public void rename(Path source, Path target) throws IOException {
    disk.rename(source, target);
  }

  @Override
  public void delete(Path file) throws IOException {
    disk.delete(file);
  }

  @Override
  public void syncDirectory(Path directory) throws IOException {
    disk.syncDirectory(directory);
  }

  @Override
  public long getFreeBytes(Path directory) throws IOException {
    return disk.getFreeBytes(directory);
  }

  @Override
  public Optional<Closeable> tryLock(Path file) throws IOException {
    return disk.tryLock(file);
  }

  @Override
  public void awaitUnlock(Path file, long timeoutNanos) throws IOException {
    disk.awaitUnlock(file, timeoutNanos);
  }

  /** Passes every call to another file. */
  public abstract static class ForwardingFile implements DiskFile {
    private final DiskFile file;

    protected ForwardingFile(DiskFile file) {
      this.file = file;
    }

    @Override
    public void read(ByteBuffer destination, long offset) throws IOException {
      file.read(destination, offset);
    }

    @Override
    public void write(ByteBuffer source, long offset) throws IOException {
      file.write(source, offset);
    }

    @Override
    public long getSize() throws IOException {
      return file.getSize();
    }

    @Override
    public void truncate(long size) throws IOException {
      file.truncate(size);
    }

    @Override
    public void sync() throws IOException {
      file.sync();
    }

    @Override
    public void bypassCache(int bufferBytes) {
      file.bypassCache(bufferBytes);
    }

    @Override
    public void bypassReadCache(int readAheadBytes) {
      file.bypassReadCache(readAheadBytes);
    }

    @Override
    public void evictCache(long endOffset) {
      file.evictCache(endOffset);
    }

    @Override
    public void close() throws IOException {
      file.close();
    }
  }
}
