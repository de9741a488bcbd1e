package io.crosscut.cli;

import io.crosscut.catalog.CatalogClient;
import io.crosscut.core.UsageException;
import io.crosscut.core.config.ClusterConfig;
import io.crosscut.core.config.ConfigFiles;
import io.crosscut.core.config.NodeConfig.StandinConfig;
import io.crosscut.core.config.SourceTopology;
import io.crosscut.core.platform.Disk;
import io.crosscut.core.restore.RestoreTarget;
import io.crosscut.core.system.PortReservation;
import io.crosscut.core.system.SystemDisk;
import io.crosscut.core.topology.SourceHistory;
import io.crosscut.core.topology.Topology;
import io.crosscut.restore.Restorer;
import io.crosscut.standins.StandinRestoreTarget;
import io.crosscut.testkit.local.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;

/**
 * The output of {@code restore}: the stand-ins' data directories, and a configuration that starts
 * them.
 */
final class RestoreDirectory {
  /**
   * Created exclusively, so that of two restores into one directory only one writes or cleans up.
   */
  private static final String UNFINISHED_MARKER = "restore.unfinished";

  /** Present in the root of an empty ext4 file system. */
  private static final String FILE_SYSTEM_ENTRY = "lost+found";

  private final Path directory;

  /** Throws a {@link UsageException} unless {@code directory} is absent or empty, and writable. */
  RestoreDirectory(Path directory) throws IOException {
    this.directory = directory;
    requireEmpty(Set.of(FILE_SYSTEM_ENTRY));
    Path existingPath = OutputPaths.findExistingPath(directory);
    if (!Files.isDirectory(existingPath) || !Files.isWritable(existingPath)) {
      throw new UsageException(
          "--output "
              + directory
              + " cannot be written, because "
              + existingPath
              + " is not a writable directory; choose another path");
    }
  }

  private void requireEmpty(Set<String> ignoredNames) throws IOException {
    if (Files.exists(directory)
        && !(Files.isDirectory(directory)
            && ignoredNames.containsAll(new SystemDisk().listNames(directory)))) {
      throw new UsageException(
          "--output "
              + directory
              + (Files.isDirectory(directory) ? " is not empty" : " is not a directory")
              + "; choose a new or empty directory");
    }
  }

  /**
   * Restores cut {@code epoch} of the cluster {@code original}. A failure removes what was written.
   */
  Restorer.Result restoreCut(ClusterConfig original, CatalogClient catalog, long epoch)
      throws IOException {
    Disk disk = new SystemDisk();
    Topology topology = catalog.getTopology();
    disk.createDirectories(directory);
    Path marker = Files.createFile(directory.resolve(UNFINISHED_MARKER));
    try (PortReservation ports = new PortReservation()) {
      // Another restore may have finished here while this one waited for the standbys.
      requireEmpty(Set.of(FILE_SYSTEM_ENTRY, UNFINISHED_MARKER));
      List<StandinConfig> standins = new ArrayList<>();
      for (SourceTopology source :
          topology.listCurrentSources().stream().map(SourceHistory::definition).toList()) {
        Double retentionS =
            original.standins().stream()
                .filter(standin -> standin.name().equals(source.name()))
                .findFirst()
                .map(StandinConfig::retentionS)
                .orElse(null);
        standins.add(
            new StandinConfig(
                source.name(),
                source.service(),
                ports.allocateAddress(),
                Path.of(source.name()),
                source.streams(),
                retentionS));
      }
      // A new cluster id keeps the copy out of the original's history. Relative paths let it be
      // moved.
      ConfigFiles.write(
          disk,
          marker,
          new ClusterConfig(
              UUID.randomUUID(),
              null,
              null,
              null,
              null,
              null,
              List.of(),
              List.of(),
              standins,
              List.of(),
              null));
      Restorer.Result result = writeStandins(ConfigFiles.read(marker), disk, catalog, epoch);
      disk.rename(marker, directory.resolve(ConfigFiles.FILE_NAME));
      disk.syncDirectory(directory);
      return result;
    } finally {
      Files.deleteIfExists(marker);
    }
  }

  private static Restorer.Result writeStandins(
      ClusterConfig restored, Disk disk, CatalogClient catalog, long epoch) throws IOException {
    try (RestoreTarget target = new StandinRestoreTarget(restored, disk)) {
      return Restorer.restoreCut(catalog, epoch, target);
    } catch (IOException e) {
      for (StandinConfig standin : restored.standins()) {
        Directories.deleteRecursively(standin.dataDirectory());
      }
      throw e;
    }
  }
}
