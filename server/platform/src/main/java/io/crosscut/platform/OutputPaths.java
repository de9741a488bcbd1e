package io.crosscut.platform;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;

/** Functions on the paths that commands write to. */
public final class OutputPaths {
  private static final Pattern PLAIN_WORD = Pattern.compile("[\\w./-]+");

  private OutputPaths() {}

  /** Returns the host and the real path of {@code directory}, which need not exist yet. */
  public static String describeLocation(Path directory) throws IOException {
    Path existingPath = findExistingPath(directory);
    return Files.readAllLines(Path.of("/proc/sys/kernel/hostname")).getFirst()
        + ":"
        + existingPath.toRealPath().resolve(existingPath.relativize(directory.toAbsolutePath()));
  }

  /** Returns {@code path} if it exists, and otherwise its nearest existing ancestor. */
  public static Path findExistingPath(Path path) {
    Path existingPath = path.toAbsolutePath();
    while (!Files.exists(existingPath)) {
      existingPath = requireNonNull(existingPath.getParent());
    }
    return existingPath;
  }

  /** Returns {@code path} as one word of a POSIX shell command. */
  public static String quoteForShell(Path path) {
    String text = path.toString();
    return PLAIN_WORD.matcher(text).matches() ? text : "'" + text.replace("'", "'\\''") + "'";
  }
}
