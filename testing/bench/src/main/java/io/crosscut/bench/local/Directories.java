package io.crosscut.bench.local;

import io.crosscut.platform.UsageException;
import io.crosscut.platform.system.SystemDisk;
import java.io.IOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Operations on directory trees. */
public final class Directories {
  /** The names that a run creates, replaces or deletes in its directory. */
  private static final Pattern RESERVED_NAME =
      Pattern.compile("data|restores|logs|tls|no-backup|(crosscut|standins)\\.toml(\\.tmp)?");

  private Directories() {}

  /** Deletes {@code root} if it exists, without following symbolic links. */
  public static void deleteRecursively(Path root) throws IOException {
    new SystemDisk().deleteRecursively(root);
  }

  /**
   * Requires that a new cluster in {@code directory} would overwrite and adopt nothing. Plain
   * files, such as a workload, may be there.
   */
  public static void requireUnused(Path directory) throws IOException {
    if (!Files.exists(directory)) {
      return;
    }
    if (!Files.isDirectory(directory)) {
      throw new UsageException(
          "--dir " + directory + " is not a directory; name a new or empty one");
    }
    try (Stream<Path> entries = Files.list(directory)) {
      Optional<Path> conflict =
          entries
              .filter(
                  entry ->
                      Files.isDirectory(entry)
                          ? !entry.endsWith("lost+found")
                          : RESERVED_NAME.matcher(String.valueOf(entry.getFileName())).matches())
              .findFirst();
      if (conflict.isPresent()) {
        throw new UsageException(
            "--dir "
                + directory
                + " already contains "
                + conflict.get().getFileName()
                + "; name a new or empty directory");
      }
    }
  }

  /** Returns the size of each file under {@code directory}, which may be changing or absent. */
  public static Map<Path, Long> readFileSizes(Path directory) throws IOException {
    Map<Path, Long> sizes = new TreeMap<>();
    Files.walkFileTree(
        directory,
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
            sizes.put(file, attributes.size());
            return FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFileFailed(Path file, IOException error) throws IOException {
            return error instanceof NoSuchFileException
                ? FileVisitResult.CONTINUE
                : super.visitFileFailed(file, error);
          }
        });
    return sizes;
  }

  /** Returns the sum of {@link #readFileSizes}. */
  public static long measureBytes(Path directory) throws IOException {
    return readFileSizes(directory).values().stream().mapToLong(size -> size).sum();
  }
}
