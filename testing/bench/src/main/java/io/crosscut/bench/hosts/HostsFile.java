package io.crosscut.bench.hosts;

import static io.crosscut.connector.config.KeyConstraints.require;
import static java.util.Objects.requireNonNullElse;

import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.TomlFiles;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The content of a hosts file; docs/guides/bench.md describes the keys. Each entry is the name or
 * IP address at which the other hosts reach a host.
 *
 * @param port where the observer listens; the nodes of each host use the following ports
 * @param externalFaults the hosts whose disappearance is part of the experiment
 */
public record HostsFile(
    String observer,
    List<String> load,
    List<String> coordinators,
    List<String> standbys,
    List<String> database,
    List<String> queue,
    List<String> objects,
    @Nullable Integer port,
    @Nullable Boolean emulateLink,
    @Nullable Double timeoutS,
    List<String> externalFaults) {
  private static final int DEFAULT_PORT = 7900;
  private static final int MAX_PORT = 60_000;
  private static final double DEFAULT_TIMEOUT_S = 30;

  /** Reads and validates {@code file}, or throws a {@code UsageException} that names the key. */
  public static HostsFile read(Path file) {
    return TomlFiles.read(file, HostsFile.class, HostsFile::validateKeys);
  }

  /** Returns each host once, the observer first. */
  public List<String> listHosts() {
    return Stream.of(List.of(observer), load, coordinators, standbys, database, queue, objects)
        .flatMap(List::stream)
        .distinct()
        .toList();
  }

  public int getPort() {
    return requireNonNullElse(port, DEFAULT_PORT);
  }

  /** Returns the time without any received byte after which a host counts as lost. */
  public Duration getTimeout() {
    return Duration.ofMillis(Math.round(requireNonNullElse(timeoutS, DEFAULT_TIMEOUT_S) * 1000));
  }

  private void validateKeys() {
    require(
        !load.isEmpty() && Set.copyOf(load).size() == load.size(),
        "load",
        "must list at least one host, and each only once");
    require(
        coordinators.size() == ClusterConfig.GROUP_SIZE,
        "coordinators",
        "has " + coordinators.size() + " entries; list " + ClusterConfig.GROUP_SIZE);
    require(
        !standbys.isEmpty() && standbys.size() % ClusterConfig.GROUP_SIZE == 0,
        "standbys",
        "has " + standbys.size() + " entries; list 3 for each replica group");
    require(
        getPort() >= 1 && getPort() <= MAX_PORT,
        "port",
        "is " + port + "; use a port from 1 to " + MAX_PORT);
    require(
        timeoutS == null || (timeoutS >= 1 && timeoutS <= 3600),
        "timeout_s",
        "is " + timeoutS + "; use 1 to 3600");
    for (String host : externalFaults) {
      require(
          listHosts().contains(host) && !host.equals(observer) && !load.contains(host),
          "external_faults",
          "has '%s'; list only hosts that run nodes, and neither observe nor send load",
          host);
    }
  }
}
