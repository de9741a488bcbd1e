package io.crosscut.standins;

import io.crosscut.core.platform.Disk;
import io.crosscut.core.platform.DiskFile;
import io.crosscut.core.system.SystemDisk;
import java.io.Closeable;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * The real disk, with actions that run before each sync of a log segment and deletion of a blob.
 */
final class FaultyDisk implements Disk {
  /** May block or fail. */
  interface SyncAction {
    void run() throws IOException;
  }

  private final Disk disk = new SystemDisk();
  volatile SyncAction beforeLogSync = () -> {};
  volatile SyncAction beforeBlobDeletion = () -> {};

  @Override
  public DiskFile openForWriting(Path path) throws IOException {
    DiskFile file = disk.openForWriting(path);
    return (DiskFile)
        Proxy.newProxyInstance(
            DiskFile.class.getClassLoader(),
            new Class<?>[] {DiskFile.class},
            (_, method, arguments) -> {
              if (method.getName().equals("sync") && path.toString().endsWith(".log")) {
                beforeLogSync.run();
              }
              try {
                return method.invoke(file, arguments);
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            });
  }

  @Override
  public DiskFile openForReading(Path file) throws IOException {
    return disk.openForReading(file);
  }

  @Override
  public boolean exists(Path path) {
    return disk.exists(path);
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
    if (file.getParent().endsWith("blobs")) {
      beforeBlobDeletion.run();
    }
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
}
