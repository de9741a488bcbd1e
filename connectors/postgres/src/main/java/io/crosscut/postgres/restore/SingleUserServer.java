package io.crosscut.postgres.restore;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Runs SQL on a drill's data directory with {@code postgres --single}, which opens no socket, needs
 * no password and starts no background worker.
 */
final class SingleUserServer {
  /** PostgreSQL refuses to run as root. */
  private static final int NOBODY_ID = 65_534;

  private static final int QUOTED_LOG_LINE_COUNT = 6;
  private static final Pattern ERROR_PATTERN = Pattern.compile("\\b(ERROR|FATAL|PANIC): ");
  private static final int STOP_TIMEOUT_S = 10;

  private final Path dataDirectory;
  private final List<String> commandPrefix = new ArrayList<>();

  /**
   * As root, gives {@code dataDirectory} to the user {@code nobody}, who can then search its
   * parent. {@code searchPath} has the form of {@code PATH}.
   */
  SingleUserServer(Path dataDirectory, String searchPath) throws IOException {
    this.dataDirectory = dataDirectory;
    Path program =
        findProgram(Files.readString(dataDirectory.resolve("PG_VERSION")).strip(), searchPath);
    if (Files.getAttribute(dataDirectory, "unix:uid").equals(0)) {
      try (Stream<Path> files = Files.walk(dataDirectory)) {
        for (Path file : files.toList()) {
          Files.setAttribute(file, "unix:uid", NOBODY_ID, LinkOption.NOFOLLOW_LINKS);
        }
      }
      Path parent = dataDirectory.resolve("..");
      Files.setAttribute(parent, "unix:gid", NOBODY_ID);
      Files.setPosixFilePermissions(parent, PosixFilePermissions.fromString("rwx--x---"));
      commandPrefix.addAll(
          List.of("setpriv", "--reuid=" + NOBODY_ID, "--regid=" + NOBODY_ID, "--clear-groups"));
    }
    commandPrefix.addAll(
        List.of(
            program.toString(),
            "--single",
            "-j",
            "-D",
            dataDirectory.toString(),
            "--exit_on_error=on",
            "--search_path=pg_catalog",
            // A prepared transaction keeps its locks.
            "--lock_timeout=10s",
            "--"));
  }

  /**
   * Commits {@code statements} in {@code database}, and then returns the rows of {@code query},
   * with tabs between the columns. Neither may contain an empty line.
   */
  List<String> runQuery(String database, String statements, String query)
      throws IOException, InterruptedException {
    Path script = dataDirectory.resolveSibling(dataDirectory.getFileName() + ".sql");
    Path log = dataDirectory.resolveSibling(dataDirectory.getFileName() + ".log");
    Path result = dataDirectory.resolve("crosscut-drill.tsv");
    Files.deleteIfExists(result);
    Files.writeString(
        script,
        """
        %s;

        DO $$ BEGIN EXECUTE format('COPY (%%s) TO %%L', $query$ %s $query$,
          current_setting('data_directory') || '/%s'); END $$;
        """
            .formatted(statements.strip(), query.strip(), result.getFileName()));
    List<String> command = new ArrayList<>(commandPrefix);
    command.add(database);
    Process process =
        new ProcessBuilder(command)
            .directory(dataDirectory.toFile())
            .redirectInput(script.toFile())
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .redirectError(log.toFile())
            .start();
    try {
      if (process.waitFor() != 0) {
        List<String> lines = new String(Files.readAllBytes(log), UTF_8).lines().toList();
        // The text of the failed statement and the shutdown's messages follow the error.
        int firstIndex =
            IntStream.range(0, lines.size())
                .filter(index -> ERROR_PATTERN.matcher(lines.get(index)).find())
                .findFirst()
                .orElse(Math.max(0, lines.size() - QUOTED_LOG_LINE_COUNT));
        throw new IOException(
            "postgres exited with %d in database '%s': %s"
                .formatted(
                    process.exitValue(),
                    database,
                    String.join(
                        "\n",
                        lines.subList(
                            firstIndex,
                            Math.min(lines.size(), firstIndex + QUOTED_LOG_LINE_COUNT)))));
      }
    } finally {
      // SIGTERM lets the server remove its shared memory.
      process.destroy();
      if (process.onExit().completeOnTimeout(process, STOP_TIMEOUT_S, SECONDS).join().isAlive()) {
        process.destroyForcibly().onExit().join();
      }
    }
    return Files.readAllLines(result);
  }

  private static Path findProgram(String majorVersion, String searchPath) throws IOException {
    Stream<String> packageDirectories =
        Stream.of("/usr/lib/postgresql/%s/bin", "/usr/pgsql-%s/bin")
            .map(pattern -> pattern.formatted(majorVersion));
    return Stream.concat(packageDirectories, Stream.of(searchPath.split(":")))
        .map(directory -> Path.of(directory, "postgres").toAbsolutePath())
        .filter(file -> Files.isRegularFile(file) && Files.isExecutable(file))
        .findFirst()
        .orElseThrow(
            () ->
                new IOException(
                    "this host lacks PostgreSQL %s; install it, or put its program 'postgres' on PATH"
                        .formatted(majorVersion)));
  }
}
