package io.crosscut.bench.local;

import io.crosscut.admin.process.ClusterReadiness;
import io.crosscut.admin.process.Launcher;
import io.crosscut.admin.process.LocalNode;
import io.crosscut.bench.workload.Workload;
import io.crosscut.platform.Address;
import io.crosscut.platform.Role;
import io.crosscut.platform.UsageException;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.ConfigFiles;
import io.crosscut.protocol.config.HttpAddresses;
import io.crosscut.standin.StandinConfig;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** {@code local up}, {@code ps} and {@code down}: clusters that outlive the command. */
public final class LocalClusterControl {
  private static final String LOCK_FILE = "local.lock";

  /**
   * One running node.
   *
   * @param dataDirectory null for the link emulator
   * @param httpAddress where the node serves metrics and health; null for the link emulator, and
   *     for an agent that is not known to listen
   * @param spare true for the second process of an agent, which waits to replace the first
   */
  public record NodeProcess(
      String name,
      Role role,
      long pid,
      @Nullable String dataDirectory,
      @Nullable String httpAddress,
      boolean spare) {}

  private LocalClusterControl() {}

  /**
   * Starts the nodes in {@code directory} that do not run, after creating a cluster if there is
   * none, and waits until they are ready. If that fails, it stops the nodes that it has started,
   * unless applications may already use the services: they are promoted, or all of an existing
   * cluster's run.
   *
   * @param workload gives the topology; null for the default or the existing one
   */
  public static List<NodeProcess> startCluster(Path directory, @Nullable Workload workload)
      throws IOException, InterruptedException {
    return startCluster(directory, workload, null);
  }

  /** Also gives the cluster an archive in {@code archiveDirectory}, unless that is null. */
  public static List<NodeProcess> startCluster(
      Path directory, @Nullable Workload workload, @Nullable Path archiveDirectory)
      throws IOException, InterruptedException {
    ClusterPlan plan =
        workload == null ? ClusterPlan.createDefault() : ClusterPlan.fromWorkload(workload, null);
    boolean isNew = !containsCluster(directory);
    if (isNew) {
      Directories.requireUnused(directory);
      if (archiveDirectory != null) {
        new LocalArchive(directory, archiveDirectory).requireUnusedDirectory();
      }
      Files.createDirectories(directory);
    }
    try (Closeable _ = lockDirectory(directory);
        Launcher launcher = new Launcher(Launcher.Lifetime.DETACHED);
        LocalCluster cluster =
            containsCluster(directory)
                ? LocalCluster.open(directory, launcher)
                : LocalCluster.create(directory, plan, true, launcher)) {
      if (workload != null) {
        requireStreams(cluster, plan);
      }
      requireUnmovedData(cluster);
      if (archiveDirectory != null) {
        new LocalArchive(directory, archiveDirectory).addToConfig(cluster.getConfig());
      }
      List<LocalNode> stoppedNodes =
          cluster.listNodes().stream().filter(node -> cluster.findProcess(node).isEmpty()).toList();
      try {
        ClusterReadiness.startAndAwait(cluster);
      } catch (IOException e) {
        if (cluster.getConfig().getTimeline() > 1
            || (!isNew
                && cluster.listSourceNodes().stream()
                    .allMatch(node -> cluster.findProcess(node).isPresent()))) {
          throw new IOException(
              e.getMessage()
                  + "; the nodes that have started keep running, and 'local ps' lists them",
              e);
        }
        cluster.stopNodes(stoppedNodes);
        cluster.deleteControlBlocks();
        throw e;
      }
      recordDirectory(directory);
      return listProcesses(cluster);
    }
  }

  public static List<NodeProcess> listProcesses(Path directory) throws IOException {
    requireCluster(directory);
    try (Launcher launcher = new Launcher(Launcher.Lifetime.DETACHED);
        LocalCluster cluster = LocalCluster.open(directory, launcher)) {
      return listProcesses(cluster);
    }
  }

  /** Stops the cluster, keeps its data, and returns the processes that it has stopped. */
  public static List<NodeProcess> stopCluster(Path directory)
      throws IOException, InterruptedException {
    requireCluster(directory);
    List<NodeProcess> stoppedProcesses = new ArrayList<>();
    try (Closeable _ = lockDirectory(directory);
        Launcher launcher = new Launcher(Launcher.Lifetime.DETACHED)) {
      // A further pass finds the spares that a user has added by hand.
      while (true) {
        try (LocalCluster cluster = LocalCluster.open(directory, launcher)) {
          if (!stoppedProcesses.addAll(listProcesses(cluster))) {
            cluster.deleteControlBlocks();
            return stoppedProcesses;
          }
          cluster.stopNodes(cluster.listNodes());
        }
      }
    }
  }

  /**
   * Returns the current directory if it contains a cluster, else that of this checkout's last
   * start.
   */
  public static Path findDefaultDirectory() throws IOException {
    Path currentDirectory = Path.of("").toAbsolutePath();
    if (containsCluster(currentDirectory)) {
      return currentDirectory;
    }
    if (!Files.exists(getLastDirectoryFile())) {
      throw new UsageException(
          "no local cluster is known; pass the --dir that 'local up' was given");
    }
    return Path.of(Files.readString(getLastDirectoryFile()));
  }

  private static List<NodeProcess> listProcesses(LocalCluster cluster) {
    return cluster.listNodes().stream()
        .flatMap(
            node ->
                cluster.findProcess(node).stream()
                    .map(
                        process ->
                            new NodeProcess(
                                node.name(),
                                node.role(),
                                process.pid(),
                                Objects.toString(node.dataDirectory(), null),
                                findHttpAddress(cluster.getConfig(), node, process.pid()),
                                cluster.isSpare(node))))
        .sorted(Comparator.comparing(NodeProcess::spare))
        .toList();
  }

  private static @Nullable String findHttpAddress(ClusterConfig config, LocalNode node, long pid) {
    if (node.role() == Role.LINK) {
      return null;
    }
    List<Address> addresses = HttpAddresses.listAddresses(config, config.getNode(node.name()));
    if (addresses.size() == 1) {
      return addresses.getFirst().toString();
    }
    // Each process of an agent takes the first address that is free when it starts.
    try {
      Set<Integer> ports = TcpSockets.listListeningPorts(pid);
      return addresses.stream()
          .filter(address -> ports.contains(address.port()))
          .findFirst()
          .map(Address::toString)
          .orElse(null);
    } catch (IOException | UncheckedIOException _) {
      // The process has ended, or belongs to another user.
      return null;
    }
  }

  private static void recordDirectory(Path directory) {
    try {
      Files.createDirectories(getLastDirectoryFile().getParent());
      Files.writeString(getLastDirectoryFile(), directory.toAbsolutePath().normalize().toString());
    } catch (IOException _) {
      // In a read-only checkout, ps and down need --dir.
    }
  }

  private static Path getLastDirectoryFile() {
    return Launcher.getScript().resolveSibling("target").resolve("last-local-directory");
  }

  private static boolean containsCluster(Path directory) {
    return Files.exists(LocalCluster.getConfigFile(directory));
  }

  private static void requireCluster(Path directory) {
    if (!containsCluster(directory)) {
      throw new UsageException(
          directory
              + " has no "
              + ConfigFiles.FILE_NAME
              + "; pass the --dir that 'local up' was given");
    }
  }

  /** The configuration has absolute paths, so a moved cluster would start empty at its old path. */
  private static void requireUnmovedData(LocalCluster cluster) throws IOException {
    Path directory = cluster.getDirectory();
    for (LocalNode node : cluster.listNodes()) {
      Path configured = node.dataDirectory();
      for (Path parent : List.of(directory, directory.resolve(LocalCluster.DATA_DIRECTORY))) {
        Path present = parent.resolve(node.name());
        if (configured != null
            && !configured.startsWith(directory)
            && Files.isDirectory(present)
            && !(Files.exists(configured) && Files.isSameFile(present, configured))) {
          throw new UsageException(
              "%s was moved or copied: the data of '%s' is in %s, but its data_directory is %s; replace the old path in %s"
                  .formatted(directory, node.name(), present, configured, cluster.getConfigFile()));
        }
      }
    }
  }

  private static void requireStreams(LocalCluster cluster, ClusterPlan plan) {
    Set<String> streams =
        cluster.getConfig().listSources(StandinConfig.class).stream()
            .flatMap(standin -> standin.streams().stream())
            .collect(Collectors.toSet());
    if (!streams.equals(Set.copyOf(plan.listStreams()))) {
      throw new UsageException(
          cluster.getConfigFile()
              + " has other streams than the workload's [topology]; omit --workload, or use a new"
              + " --dir");
    }
  }

  private static Closeable lockDirectory(Path directory) throws IOException {
    return new SystemDisk()
        .tryLock(directory.resolve(LOCK_FILE))
        .orElseThrow(
            () ->
                new UsageException(
                    "another 'local up' or 'local down' is working in "
                        + directory
                        + "; wait for it"));
  }
}
