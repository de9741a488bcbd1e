package io.crosscut.bench.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crosscut.archive.key.ArchiveKey;
import io.crosscut.platform.UsageException;
import io.crosscut.platform.storage.AtomicFiles;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.ConfigFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * {@code local up --archive}: an archive in {@code directory}, whose key is in the cluster's
 * directory.
 */
record LocalArchive(Path clusterDirectory, Path directory) {
  private static final String KEY_FILE = "archive.key";

  LocalArchive {
    clusterDirectory = clusterDirectory.toAbsolutePath().normalize();
    directory = directory.toAbsolutePath().normalize();
  }

  /** Throws a {@link UsageException} unless a new archive can be created. */
  void requireUnusedDirectory() throws IOException {
    if (clusterDirectory.startsWith(directory)) {
      throw new UsageException(
          "--archive "
              + directory
              + " would contain its own key; choose a directory that does not contain --dir");
    }
    if (Files.exists(directory)
        && !(Files.isDirectory(directory) && new SystemDisk().listNames(directory).isEmpty())) {
      throw new UsageException(
          "--archive " + directory + " is not an empty directory; choose a new one");
    }
  }

  /**
   * Appends {@code [archive]} to the file of {@code config}, unless that has this archive already.
   */
  void addToConfig(ClusterConfig config) throws IOException {
    if (config.archive() != null) {
      if (!directory.equals(config.archive().directory())) {
        throw new UsageException(
            "the cluster already has the archive "
                + config.archive().describeLocation()
                + "; omit --archive");
      }
      return;
    }
    if (config.standbys().isEmpty()
        || config.standbys().stream()
            .anyMatch(standby -> directory.startsWith(standby.dataDirectory()))) {
      throw new UsageException(
          "--archive needs a cluster with standbys, and a directory outside their data"
              + " directories");
    }
    requireUnusedDirectory();
    Files.createDirectories(directory);
    if (!Files.exists(clusterDirectory.resolve(KEY_FILE))) {
      var _ = ArchiveKey.createFile(clusterDirectory.resolve(KEY_FILE));
    }
    Path configFile = LocalCluster.getConfigFile(clusterDirectory);
    String table =
        "\n[archive]\n"
            + ConfigFiles.formatAssignment("directory", directory)
            + ConfigFiles.formatAssignment("key_file", KEY_FILE);
    AtomicFiles.replace(
        new SystemDisk(), configFile, UTF_8.encode(Files.readString(configFile) + table));
  }
}
