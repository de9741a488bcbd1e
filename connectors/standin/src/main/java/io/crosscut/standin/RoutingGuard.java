package io.crosscut.standin;

import io.crosscut.platform.Disk;
import io.crosscut.platform.UsageException;
import io.crosscut.platform.storage.AtomicFiles;
import io.crosscut.platform.storage.FileFormat;
import io.crosscut.standinclient.ServiceDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;

/** Refuses a configuration under which clients would route an existing key to another stream. */
final class RoutingGuard {
  private static final FileFormat FORMAT = new FileFormat("XRTE", 2, 1);
  private static final String FILE_NAME = "routing";

  /** The hashed stream counts of the stream groups in one data directory. */
  record StoredRouting(Map<String, Integer> hashedCountsByPrefix) {}

  private RoutingGuard() {}

  /** Throws {@link UsageException} unless {@code directory} routes like {@code previousStreams}. */
  static void checkRouting(Collection<String> previousStreams, ServiceDirectory directory) {
    checkCounts(ServiceDirectory.countHashedStreams(previousStreams), directory);
  }

  /** Checks {@code directory} against the routing of the stand-in's data, and stores additions. */
  static void updateRouting(Disk disk, StandinConfig standin, ServiceDirectory directory)
      throws IOException {
    Path file = standin.dataDirectory().resolve(FILE_NAME);
    Map<String, Integer> storedCounts =
        AtomicFiles.readValueOrReplacement(
                disk, file, FORMAT, StoredRouting.class, new StoredRouting(Map.of()))
            .map(StoredRouting::hashedCountsByPrefix)
            .orElse(Map.of());
    checkCounts(storedCounts, directory);
    Map<String, Integer> counts = new TreeMap<>(storedCounts);
    for (String stream : standin.streams()) {
      counts.put(ServiceDirectory.getPrefix(stream), directory.getHashedCount(stream));
    }
    if (!counts.equals(storedCounts)) {
      AtomicFiles.writeValue(disk, file, FORMAT, new StoredRouting(counts));
    }
  }

  private static void checkCounts(Map<String, Integer> previousCounts, ServiceDirectory directory) {
    try {
      directory.checkRouting(previousCounts);
    } catch (IllegalArgumentException e) {
      throw new UsageException(String.valueOf(e.getMessage()), e);
    }
  }
}
