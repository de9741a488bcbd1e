package io.crosscut.servers.postgres;

import static java.util.Objects.requireNonNull;

import io.crosscut.servers.Commands;
import io.crosscut.servers.ServerProgram;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** The programs of one PostgreSQL installation. */
public record PostgresPrograms(Path binaryDirectory) {
  /** Selects one major version. Without it, any supported one that is installed will do. */
  public static final String VERSION_VARIABLE = "CROSSCUT_POSTGRES_VERSION";

  private static final int OLDEST_VERSION = 15;
  private static final int NEWEST_VERSION = 18;
  private static final Pattern VERSION_OUTPUT = Pattern.compile("\\(PostgreSQL\\) (\\d+)");

  public static PostgresPrograms findOrInstall() throws IOException {
    String selected = System.getenv(VERSION_VARIABLE);
    int minVersion = selected == null ? OLDEST_VERSION : Integer.parseInt(selected);
    int maxVersion = selected == null ? NEWEST_VERSION : minVersion;
    ServerProgram server =
        new ServerProgram(
            "postgres",
            "postgresql=" + maxVersion,
            selected == null ? "postgresql" : "postgresql-" + selected,
            () ->
                IntStream.rangeClosed(minVersion, maxVersion)
                    .mapToObj(version -> Path.of("/usr/lib/postgresql/" + version + "/bin"))
                    .toList()
                    .reversed(),
            executable -> {
              int version = readMajorVersion(executable);
              return version >= minVersion && version <= maxVersion;
            });
    return new PostgresPrograms(requireNonNull(server.findOrInstall().toRealPath().getParent()));
  }

  public String getProgram(String name) {
    return binaryDirectory.resolve(name).toString();
  }

  /** Returns 0 for an executable that does not run. */
  private static int readMajorVersion(Path executable) {
    try {
      Matcher matcher =
          VERSION_OUTPUT.matcher(
              Commands.runCommand(
                  new ProcessBuilder(executable.toString(), "--version"), Duration.ofMinutes(1)));
      return matcher.find() ? Integer.parseInt(matcher.group(1)) : 0;
    } catch (IOException e) {
      return 0;
    }
  }
}
