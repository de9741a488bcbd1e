package io.crosscut.standin;

import io.crosscut.platform.Disk;
import io.crosscut.platform.UsageException;
import io.crosscut.platform.storage.FileFormat;
import io.crosscut.platform.storage.MirroredFile;
import io.crosscut.standinclient.ServiceDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Refuses a configuration under which clients would route an existing key to another stream. */
final class RoutingGuard {
  private static final FileFormat FORMAT = new FileFormat("XRTE", 2, 1);
  static final String FILE_NAME = "routing";

  /** The hashed stream counts of the stream groups in one data directory. */
  record StoredRouting(Map<String, Integer> hashedCountsByPrefix) {}

  private RoutingGuard() {}

  /** Throws {@link UsageException} unless {@code directory} routes like {@code previousStreams}. */
  static void checkRouting(Collection<String> previousStreams, ServiceDirectory directory) {
    checkCounts(ServiceDirectory.countHashedStreams(previousStreams), directory);
  }

  /** Returns the hashed stream counts that {@code dataDirectory} stores, by prefix. */
  static Map<String, Integer> readRouting(Disk disk, Path dataDirectory) throws IOException {
    return getFile(disk, dataDirectory)
        .readValueOrConfirmedReplacement(new StoredRouting(Map.of()))
        .map(StoredRouting::hashedCountsByPrefix)
        .orElse(Map.of());
  }

  /**
   * Checks {@code directory} against the stored routing of {@code servedStreams}, and stores the
   * routing of those streams alone.
   */
  static void updateRouting(
      Disk disk, Path dataDirectory, List<String> servedStreams, ServiceDirectory directory)
      throws IOException {
    Map<String, Integer> counts = new TreeMap<>();
    for (String stream : servedStreams) {
      counts.put(ServiceDirectory.getPrefix(stream), directory.getHashedCount(stream));
    }
    Map<String, Integer> servedCounts = new TreeMap<>(readRouting(disk, dataDirectory));
    servedCounts.keySet().retainAll(counts.keySet());
    checkCounts(servedCounts, directory);
    getFile(disk, dataDirectory).repairFiles(new StoredRouting(counts));
  }

  private static MirroredFile<StoredRouting> getFile(Disk disk, Path dataDirectory) {
    return new MirroredFile<>(disk, dataDirectory.resolve(FILE_NAME), FORMAT, StoredRouting.class);
  }

  private static void checkCounts(Map<String, Integer> previousCounts, ServiceDirectory directory) {
    try {
      directory.checkRouting(previousCounts);
    } catch (IllegalArgumentException e) {
      throw new UsageException(String.valueOf(e.getMessage()), e);
    }
  }
}
