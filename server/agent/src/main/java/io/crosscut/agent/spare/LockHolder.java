package io.crosscut.agent.spare;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Asks the kernel which other process has the exclusive lock of a file. */
final class LockHolder {
  /** A granted lock in /proc/locks, with its process id and its inode number. */
  private static final Pattern WRITE_LOCK =
      Pattern.compile("\\d+: +POSIX +ADVISORY +WRITE +(\\d+) +\\w+:\\w+:(\\d+) .*");

  private LockHolder() {}

  /** Returns empty if no process has the lock, or /proc does not show it. */
  static Optional<ProcessHandle> findProcess(Path lockFile) {
    try (Stream<String> lines = Files.lines(Path.of("/proc/locks"))) {
      String inode = Files.getAttribute(lockFile, "unix:ino").toString();
      return lines
          .map(WRITE_LOCK::matcher)
          .filter(Matcher::matches)
          .filter(lock -> lock.group(2).equals(inode))
          .map(lock -> Long.parseLong(lock.group(1)))
          // The listed device can differ from the file's, as on btrfs.
          .filter(pid -> pid != ProcessHandle.current().pid() && hasOpenFile(pid, lockFile))
          .findFirst()
          .flatMap(ProcessHandle::of);
    } catch (IOException | UncheckedIOException unavailable) {
      return Optional.empty();
    }
  }

  private static boolean hasOpenFile(long pid, Path file) {
    try (Stream<Path> descriptors = Files.list(Path.of("/proc", Long.toString(pid), "fd"))) {
      return descriptors.anyMatch(descriptor -> refersToFile(descriptor, file));
    } catch (IOException | UncheckedIOException processEnded) {
      return false;
    }
  }

  private static boolean refersToFile(Path descriptor, Path file) {
    try {
      return Files.isSameFile(descriptor, file);
    } catch (IOException closed) {
      return false;
    }
  }
}
