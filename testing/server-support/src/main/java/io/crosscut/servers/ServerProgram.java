package io.crosscut.servers;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.crosscut.platform.UsageException;
import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A third-party executable, and the packages that provide it.
 *
 * @param condaPackage a conda-forge match specification, such as {@code postgresql=18}
 * @param debianPackage null if Debian has none
 * @param listExtraDirectories directories to search after PATH; called again after an installation
 * @param isSupported rejects an installed executable, for example one that is too old
 */
public record ServerProgram(
    String executableName,
    String condaPackage,
    @Nullable String debianPackage,
    Supplier<List<Path>> listExtraDirectories,
    Predicate<Path> isSupported) {
  private static final Duration INSTALL_TIMEOUT = Duration.ofMinutes(10);

  /** A program that only conda-forge provides, and of which any version on PATH will do. */
  public ServerProgram(String executableName, String condaPackage) {
    this(executableName, condaPackage, null, List::of, executable -> true);
  }

  /**
   * Returns the installed executable. If there is none, installs it with micromamba into the cache
   * directory, or else, as root, with apt-get.
   *
   * @throws UsageException if it is missing and neither installer applies
   */
  public Path findOrInstall() throws IOException {
    Optional<Path> installed = findInstalled();
    if (installed.isPresent()) {
      return installed.get();
    }
    Path cacheDirectory = Files.createDirectories(getCacheDirectory());
    // A file lock excludes other processes only, and throws if this process holds it already.
    synchronized (ServerProgram.class) {
      try (FileChannel lockFile = FileChannel.open(cacheDirectory.resolve("lock"), CREATE, WRITE);
          FileLock _ = lockFile.lock()) {
        if (findInstalled().isEmpty()) {
          install();
        }
      }
    }
    return findInstalled().orElseThrow(this::describeMissingProgram);
  }

  /** Root's home directory is closed to the unprivileged user that runs the servers. */
  public static Path getCacheDirectory() {
    String configured = System.getenv("CROSSCUT_SERVER_CACHE");
    if (configured != null) {
      return Path.of(configured).toAbsolutePath();
    }
    return ServerUser.isRoot()
        ? Path.of("/var/cache/crosscut/servers")
        : Path.of(System.getProperty("user.home"), ".cache/crosscut/servers");
  }

  private void install() throws IOException {
    Optional<Path> micromamba = findExecutables("micromamba", listPathDirectories()).findFirst();
    if (micromamba.isPresent()) {
      runInstaller(
          micromamba.get().toString(),
          "create",
          "--yes",
          "--quiet",
          "--prefix=" + getCondaPrefix(),
          "--override-channels",
          "--channel=conda-forge",
          condaPackage);
      Files.writeString(getCompletionFile(), "");
    } else if (debianPackage != null
        && ServerUser.isRoot()
        && findExecutables("apt-get", listPathDirectories()).findAny().isPresent()) {
      runInstaller("apt-get", "update");
      runInstaller("apt-get", "install", "--yes", "--no-install-recommends", debianPackage);
    }
  }

  private static void runInstaller(String... arguments) throws IOException {
    ProcessBuilder command = new ProcessBuilder(arguments);
    command.environment().put("DEBIAN_FRONTEND", "noninteractive");
    Commands.runCommand(command, INSTALL_TIMEOUT);
  }

  private Optional<Path> findInstalled() {
    List<Path> directories = new ArrayList<>(listPathDirectories());
    directories.addAll(listExtraDirectories.get());
    if (Files.exists(getCompletionFile())) {
      directories.add(getCondaPrefix().resolve("bin"));
    }
    return findExecutables(executableName, directories).filter(isSupported).findFirst();
  }

  private Path getCondaPrefix() {
    return getCacheDirectory().resolve(condaPackage.replaceAll("[^A-Za-z0-9.]+", "-"));
  }

  /** Written last, so that an interrupted installation is repeated. */
  private Path getCompletionFile() {
    return getCondaPrefix().resolve("crosscut-installed");
  }

  private UsageException describeMissingProgram() {
    return new UsageException(
        "found no supported '%s' on PATH; install %sconda-forge's '%s', or put micromamba on PATH"
            .formatted(
                executableName,
                debianPackage == null ? "" : "Debian's '" + debianPackage + "' or ",
                condaPackage));
  }

  private static List<Path> listPathDirectories() {
    return Arrays.stream(System.getenv().getOrDefault("PATH", "").split(File.pathSeparator))
        .filter(directory -> !directory.isEmpty())
        .map(Path::of)
        .toList();
  }

  private static Stream<Path> findExecutables(String name, List<Path> directories) {
    return directories.stream()
        .map(directory -> directory.resolve(name))
        .filter(file -> Files.isRegularFile(file) && Files.isExecutable(file));
  }
}
