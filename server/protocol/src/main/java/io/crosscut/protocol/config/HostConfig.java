package io.crosscut.protocol.config;

import static java.util.Objects.requireNonNullElse;

import io.crosscut.platform.Address;
import io.crosscut.platform.Disk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A {@code [[host]]} table: a machine that keeps a warm copy of some sources, and serves them after
 * a promotion to its region.
 *
 * @param address where {@code promote} reaches the host's process
 * @param ports by the name of each source and coordinator that the host takes, its port after the
 *     promotion. A node keeps that port on any other host of the region
 */
public record HostConfig(
    String name,
    @Nullable String region,
    Address address,
    Path dataDirectory,
    Map<String, Integer> ports) {
  /** The region in which a cluster starts. */
  public static final String PRIMARY_REGION = "primary";

  public static final String DEFAULT_REGION = "standby";

  private static final String TIMELINE_PREFIX = "timeline-";

  public String getRegion() {
    return requireNonNullElse(region, DEFAULT_REGION);
  }

  /** Returns the location of the host's warm copy in leases and in status. */
  public String describeLocation() {
    return "host " + name;
  }

  /** Returns the directory that has the configuration, data and logs of {@code timeline}. */
  public Path getTimelineDirectory(int timeline) {
    return dataDirectory.resolve(TIMELINE_PREFIX + timeline);
  }

  /** Returns each {@link #getTimelineDirectory} that exists on {@code disk}. */
  public List<Path> listTimelineDirectories(Disk disk) throws IOException {
    return disk.listNames(dataDirectory).stream()
        .filter(entry -> entry.matches(TIMELINE_PREFIX + "\\d+"))
        .map(dataDirectory::resolve)
        .toList();
  }
}
