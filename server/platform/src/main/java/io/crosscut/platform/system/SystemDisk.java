package io.crosscut.platform.system;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.crosscut.platform.Disk;
import io.crosscut.platform.DiskFile;
import io.crosscut.platform.PrivateFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;

/** The operating system's file system. */
public final class SystemDisk implements Disk {
  @Override
  public DiskFile openForReading(Path file) throws IOException {
    return new SystemFile(file, FileChannel.open(file, READ));
  }

  @Override
  public DiskFile openForWriting(Path file) throws IOException {
    return new SystemFile(file, FileChannel.open(file, READ, WRITE, CREATE));
  }

  @Override
  public boolean exists(Path path) {
    return Files.exists(path);
  }

  @Override
  public boolean hasOtherLinks(Path file) throws IOException {
    return (int) Files.getAttribute(file, "unix:nlink") > 1;
  }

  @Override
  public boolean isSameDevice(Path first, Path second) {
    try {
      return Files.getAttribute(first, "unix:dev").equals(Files.getAttribute(second, "unix:dev"));
    } catch (IOException absentOrInaccessible) {
      return false;
    }
  }

  @Override
  public List<String> listNames(Path directory) throws IOException {
    try (Stream<Path> entries = Files.list(directory)) {
      return entries.map(entry -> String.valueOf(entry.getFileName())).sorted().toList();
    } catch (NoSuchFileException absent) {
      return List.of();
    }
  }

  @Override
  public void createDirectories(Path directory) throws IOException {
    Path parent = directory.toAbsolutePath().getParent();
    if (parent != null && !Files.isDirectory(directory)) {
      createDirectories(parent);
      PrivateFiles.createDirectories(directory);
      syncDirectory(parent);
    }
  }

  @Override
  public void rename(Path source, Path target) throws IOException {
    Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
  }

  @Override
  public void delete(Path file) throws IOException {
    Files.deleteIfExists(file);
  }

  @Override
  public void syncDirectory(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory, READ)) {
      channel.force(true);
    }
  }

  @Override
  public long getFreeBytes(Path directory) throws IOException {
    // Files.getFileStore parses the mount table, but only it distinguishes an error from 0.
    long freeBytes = directory.toFile().getUsableSpace();
    return freeBytes > 0 ? freeBytes : Files.getFileStore(directory).getUsableSpace();
  }

  @Override
  public Optional<Closeable> tryLock(Path file) throws IOException {
    return ProcessLocks.tryLock(file);
  }

  @Override
  public void awaitUnlock(Path file, long timeoutNanos) throws IOException {
    if (ProcessLocks.hasLock(file)) {
      return;
    }
    // close() returns only when the descriptor is closed, even if the timer has begun that. A later
    // close of it would release a lock that the caller has taken meanwhile.
    try (FileChannel channel = FileChannel.open(file, WRITE, CREATE)) {
      CompletableFuture.delayedExecutor(timeoutNanos, NANOSECONDS, Runnable::run)
          .execute(new FutureTask<>(() -> closeChannel(channel)));
      var _ = channel.lock();
    } catch (ClosedChannelException | OverlappingFileLockException timedOutOrOwnLock) {
      // The caller tests the lock in any case.
    }
  }

  private static boolean closeChannel(FileChannel channel) throws IOException {
    channel.close();
    return true;
  }
}
