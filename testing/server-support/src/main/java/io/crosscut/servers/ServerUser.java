package io.crosscut.servers;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The user that runs servers: the current one, or {@code nobody} in place of root. */
public final class ServerUser {
  private static final int NOBODY_ID = 65_534;

  private ServerUser() {}

  public static boolean isRoot() {
    return System.getProperty("user.name").equals("root");
  }

  /**
   * Returns a command that runs as this user, in {@code /} unless the caller changes that: the
   * current directory may be closed to it.
   */
  public static ProcessBuilder createCommand(List<String> arguments) {
    List<String> command = new ArrayList<>();
    if (isRoot()) {
      command.addAll(
          List.of("setpriv", "--reuid=" + NOBODY_ID, "--regid=" + NOBODY_ID, "--clear-groups"));
    }
    command.addAll(arguments);
    return new ProcessBuilder(command).directory(Path.of("/").toFile());
  }

  /**
   * Makes this user the owner of {@code path} and of everything below it. The user must also be
   * able to search each parent directory, which a {@code @TempDir} allows only if it is itself
   * passed to this method.
   */
  public static void transferOwnership(Path path) throws IOException {
    if (!isRoot()) {
      return;
    }
    try (Stream<Path> files = Files.walk(path)) {
      for (Path file : files.toList()) {
        Files.setAttribute(file, "unix:uid", NOBODY_ID, LinkOption.NOFOLLOW_LINKS);
        Files.setAttribute(file, "unix:gid", NOBODY_ID, LinkOption.NOFOLLOW_LINKS);
      }
    }
  }
}
