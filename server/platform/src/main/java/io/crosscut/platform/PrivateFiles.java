package io.crosscut.platform;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/** Files and directories that only their owner can access, from the moment of their creation. */
public final class PrivateFiles {
  private static final Set<PosixFilePermission> DIRECTORY_MODE =
      PosixFilePermissions.fromString("rwx------");
  private static final Set<PosixFilePermission> FILE_MODE =
      PosixFilePermissions.fromString("rw-------");

  private PrivateFiles() {}

  /** Creates {@code directory} and its missing ancestors. Existing directories keep their mode. */
  public static Path createDirectories(Path directory) throws IOException {
    return Files.createDirectories(directory, PosixFilePermissions.asFileAttribute(DIRECTORY_MODE));
  }

  /**
   * Replaces {@code file} atomically and durably.
   *
   * @param template if it exists and the caller is root, the result gets its owner and group
   * @param isSecret if false, the result also gets the mode of an existing {@code template}
   */
  public static void replaceFile(Path file, String content, Path template, boolean isSecret)
      throws IOException {
    Path directory = requireNonNull(file.toAbsolutePath().getParent());
    Path temporaryFile =
        Files.createTempFile(
            directory, ".", ".tmp", PosixFilePermissions.asFileAttribute(FILE_MODE));
    try {
      if (Files.exists(template)) {
        copyAccess(template, temporaryFile, isSecret);
      }
      Files.writeString(temporaryFile, content, WRITE, SYNC, LinkOption.NOFOLLOW_LINKS);
      Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
    try (FileChannel channel = FileChannel.open(directory, READ)) {
      channel.force(true);
    }
  }

  private static void copyAccess(Path template, Path createdFile, boolean isSecret)
      throws IOException {
    if (!isSecret) {
      Set<PosixFilePermission> mode = EnumSet.copyOf(FILE_MODE);
      mode.addAll(Files.getPosixFilePermissions(template));
      Files.setPosixFilePermissions(createdFile, mode);
    }
    if (Files.getAttribute(createdFile, "unix:uid").equals(0)) {
      for (String attribute : List.of("unix:gid", "unix:uid")) {
        Files.setAttribute(
            createdFile,
            attribute,
            Files.getAttribute(template, attribute),
            LinkOption.NOFOLLOW_LINKS);
      }
    }
  }

  /** Throws a {@link UsageException} if the mode of {@code path} gives another user any access. */
  public static void requirePrivate(Path path) throws IOException {
    Set<PosixFilePermission> mode = Files.getPosixFilePermissions(path);
    if (!DIRECTORY_MODE.containsAll(mode)) {
      throw new UsageException(
          path
              + " is accessible to other users (mode "
              + PosixFilePermissions.toString(mode)
              + "); run: chmod go= "
              + path);
    }
  }
}
