package io.crosscut.bench.hosts;

import static java.util.Objects.requireNonNullElse;

import io.crosscut.platform.PrivateFiles;
import io.crosscut.platform.UsageException;
import io.crosscut.protocol.config.ConfigFiles;
import io.crosscut.protocol.config.TestClusters;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Which host runs each part of a cluster, and which host this is.
 *
 * @param file null if this host runs everything, on free loopback ports
 * @param tlsDirectory the certificates that all hosts share; null if the cluster issues its own
 */
public record Placement(String ownHost, @Nullable HostsFile file, @Nullable Path tlsDirectory) {
  /** One host with all nodes, the load and the link emulator. */
  public static final Placement LOCAL = new Placement("localhost", null, null);

  private static final String CLUSTER_ID_FILE = "cluster-id";

  /** Reads {@code hostsFile}. A null {@code ownHost} stands for the observer. */
  public static Placement read(Path hostsFile, @Nullable String ownHost) {
    HostsFile file = HostsFile.read(hostsFile);
    if (ownHost != null && !file.listHosts().contains(ownHost)) {
      throw new UsageException(
          "--host '" + ownHost + "' is not in " + hostsFile + "; use one of " + file.listHosts());
    }
    return new Placement(
        requireNonNullElse(ownHost, file.observer()),
        file,
        hostsFile.toAbsolutePath().normalize().resolveSibling(ConfigFiles.DEFAULT_TLS_DIRECTORY));
  }

  public List<String> listHosts() {
    return file == null ? List.of(ownHost) : file.listHosts();
  }

  public List<String> listLoadHosts() {
    return file == null ? List.of(ownHost) : file.load();
  }

  public String getObserver() {
    return file == null ? ownHost : file.observer();
  }

  public boolean isObserver() {
    return ownHost.equals(getObserver());
  }

  /** Returns whether the traffic between the regions passes a link emulator on the observer. */
  public boolean emulatesLink() {
    return file == null || requireNonNullElse(file.emulateLink(), false);
  }

  /** Returns whether the user has announced external faults of {@code host}. */
  public boolean hasExternalFaults(String host) {
    return file != null && file.externalFaults().contains(host);
  }

  public boolean isOwnNode(String nodeName) {
    return getHost(nodeName).equals(ownHost);
  }

  /** Returns the host of a node or client with a name such as {@code agent-queue-2}. */
  public String getHost(String nodeName) {
    int separator = nodeName.lastIndexOf('-');
    if (file == null || separator < 0) {
      return getObserver();
    }
    int index = Integer.parseInt(nodeName.substring(separator + 1));
    return switch (nodeName.substring(0, separator)) {
      case "client" -> file.load().get(index % file.load().size());
      case "coordinator" -> file.coordinators().get(index);
      case "standby" -> file.standbys().get(index);
      case "database", "agent-database" -> file.database().get(index);
      case "queue", "agent-queue" -> file.queue().get(index);
      case "objects", "agent-objects" -> file.objects().get(index);
      default -> throw new IllegalArgumentException("the node " + nodeName + " has no host");
    };
  }

  /** Returns the id that the shared certificates have, or a new one if there are none. */
  public UUID readClusterId() throws IOException {
    if (tlsDirectory == null) {
      return TestClusters.createTestClusterId();
    }
    try {
      return UUID.fromString(Files.readString(tlsDirectory.resolve(CLUSTER_ID_FILE)).strip());
    } catch (NoSuchFileException | IllegalArgumentException e) {
      throw new UsageException(
          tlsDirectory.resolve(CLUSTER_ID_FILE)
              + " is missing or invalid; run this command once with --issue-certificates, and copy "
              + tlsDirectory
              + " to every host",
          e);
    }
  }

  /** Stores a new id for {@link #readClusterId}, unless there is one. */
  public void createClusterId() throws IOException {
    if (tlsDirectory != null && Files.notExists(tlsDirectory.resolve(CLUSTER_ID_FILE))) {
      Files.writeString(
          PrivateFiles.createDirectories(tlsDirectory).resolve(CLUSTER_ID_FILE),
          TestClusters.createTestClusterId() + "\n");
    }
  }
}
