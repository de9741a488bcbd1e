package io.crosscut.bench.command;

import static java.util.Objects.requireNonNullElse;

import io.crosscut.admin.process.Launcher;
import io.crosscut.admin.process.NodeSupervisor;
import io.crosscut.bench.local.LocalCluster;
import io.crosscut.bench.local.LocalClusterControl;
import io.crosscut.bench.local.LocalClusterControl.NodeProcess;
import io.crosscut.bench.local.LocalHosts;
import io.crosscut.bench.local.ServerHost;
import io.crosscut.bench.services.ServerType;
import io.crosscut.bench.services.Services;
import io.crosscut.bench.workload.Workload;
import io.crosscut.cli.Main;
import io.crosscut.cli.ReportOption;
import io.crosscut.connector.Connectors;
import io.crosscut.platform.Role;
import io.crosscut.platform.UsageException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code crosscut local}. */
@Command(
    name = "local",
    description =
        "Runs a whole cluster on this machine, with an emulated link between the regions.",
    footerHeading = "%nExample:%n",
    footer = "  crosscut local up --dir /tmp/cluster",
    subcommands = {LocalCommand.Up.class, LocalCommand.Ps.class, LocalCommand.Down.class})
final class LocalCommand {
  private static final String SERVER_ROLE = "server";
  private static final String HOST_ROLE = "host";
  private static final int MAX_HOST_COUNT = 100;

  /** An entry of {@code ps}: a node, or a real server. See {@link NodeProcess}. */
  record ClusterProcess(
      String name,
      String role,
      long pid,
      @Nullable String dataDirectory,
      @Nullable String httpAddress,
      boolean spare) {}

  private LocalCommand() {}

  /** {@code crosscut local up}. */
  @Command(
      name = "up",
      description =
          "Starts a cluster on free loopback ports and waits until it is ready. If DIR has a"
              + " crosscut.toml, as after 'local down' or a restore, starts the nodes that it"
              + " lists.",
      footerHeading = "%nExample:%n",
      footer = "  crosscut local up --dir /tmp/cluster --workload workloads/peak.toml")
  static final class Up implements Callable<Integer> {
    @Option(
        names = "--dir",
        required = true,
        paramLabel = "DIR",
        description = "Contains crosscut.toml, the data and the logs.")
    Path directory;

    @Option(
        names = "--workload",
        paramLabel = "FILE",
        description =
            "Takes the topology and the link from this workload. Default: 40 shards, the topic"
                + " 'settlement' with 64 partitions, 8 object partitions, 80 ms.")
    @Nullable Path workloadFile;

    @Option(
        names = "--archive",
        paramLabel = "DIR",
        description = "Archives the cuts in this new directory. The key is archive.key in --dir.")
    @Nullable Path archiveDirectory;

    @Option(
        names = "--failover-hosts",
        paramLabel = "COUNT",
        description = "Adds this many hosts in each region, for 'crosscut promote'. Default: none.")
    int hostCount;

    @Mixin ServicesOption services;

    @Mixin ReportOption report;

    @Override
    public Integer call() throws IOException, InterruptedException {
      ServerHost host = new ServerHost(directory);
      boolean hasServers = services.type == ServerType.REAL || host.isConfigured();
      if (hostCount < 0 || hostCount > (hasServers ? 0 : MAX_HOST_COUNT)) {
        throw new UsageException(
            "--failover-hosts is %d; use 1 to %d, and only with stand-ins"
                .formatted(hostCount, MAX_HOST_COUNT));
      }
      List<NodeProcess> nodes = hasServers ? startWithServers(host) : startWithStandins();
      if (nodes.isEmpty() && !hasServers) {
        throw new UsageException(
            "%s has no node that this command can start. %s"
                .formatted(directory, Connectors.formatManualStarts(directory))
                .strip());
      }
      report.printReport(
          mergeProcesses(directory, nodes, host.listServers()),
          processes ->
              formatProcesses(processes)
                  + "\nReady. The configuration is "
                  + LocalCluster.getConfigFile(directory)
                  + "."
                  + processes.stream()
                      .filter(
                          process ->
                              process.role().equals(Role.STANDBY.toString())
                                  && process.httpAddress() != null)
                      .findFirst()
                      .map(standby -> "\nDashboard: http://" + standby.httpAddress() + "/")
                      .orElse(""));
      return Main.EXIT_SUCCESS;
    }

    private List<NodeProcess> startWithStandins() throws IOException, InterruptedException {
      LocalHosts hosts = new LocalHosts(directory);
      try (Launcher launcher = new Launcher(Launcher.Lifetime.DETACHED)) {
        if (hosts.listTimelineDirectories().isEmpty()) {
          LocalClusterControl.startCluster(
              directory,
              workloadFile == null ? null : Workload.read(workloadFile),
              archiveDirectory);
          // The path of the directory resolves only now.
          hosts = new LocalHosts(directory);
          hosts.addHosts(hostCount);
        } else if (archiveDirectory != null) {
          throw new UsageException("--archive applies only before a promotion; omit it");
        } else {
          // After a promotion, the hosts run production.
          NodeSupervisor cluster = new NodeSupervisor(directory, launcher);
          cluster.startNodes(
              cluster.listNodes().stream().filter(node -> !node.isInPrimaryRegion()).toList());
        }
        hosts.startHosts(launcher);
      }
      return LocalClusterControl.listProcesses(directory);
    }

    private List<NodeProcess> startWithServers(ServerHost host)
        throws IOException, InterruptedException {
      boolean hasStartedServers = host.startServers(workloadFile);
      try {
        return LocalClusterControl.startCluster(directory, null, archiveDirectory);
      } catch (IOException e) {
        if (hasStartedServers && LocalClusterControl.listProcesses(directory).isEmpty()) {
          host.stopServers();
        }
        throw e;
      }
    }
  }

  /** {@code crosscut local ps}. */
  @Command(
      name = "ps",
      description = "Lists the cluster's running processes.",
      footerHeading = "%nExample:%n",
      footer = "  crosscut local ps --dir /tmp/cluster --json")
  static final class Ps implements Callable<Integer> {
    @Mixin DirectoryOption directory;
    @Mixin ReportOption report;

    @Override
    public Integer call() throws IOException {
      Path clusterDirectory = directory.resolveDirectory();
      report.printReport(
          mergeProcesses(
              clusterDirectory,
              LocalClusterControl.listProcesses(clusterDirectory),
              new ServerHost(clusterDirectory).listServers()),
          LocalCommand::formatProcesses);
      return Main.EXIT_SUCCESS;
    }
  }

  /** {@code crosscut local down}. */
  @Command(
      name = "down",
      description = "Stops the cluster's processes and keeps its data.",
      footerHeading = "%nExample:%n",
      footer = "  crosscut local down --dir /tmp/cluster")
  static final class Down implements Callable<Integer> {
    @Mixin DirectoryOption directory;
    @Mixin ReportOption report;

    @Override
    public Integer call() throws IOException, InterruptedException {
      Path clusterDirectory = directory.resolveDirectory();
      ServerHost host = new ServerHost(clusterDirectory);
      List<ClusterProcess> stopped = new ArrayList<>(listHostProcesses(clusterDirectory));
      new LocalHosts(clusterDirectory).stopHosts();
      stopped.addAll(
          mergeProcesses(
              clusterDirectory,
              LocalClusterControl.stopCluster(clusterDirectory),
              host.listServers()));
      host.stopServers();
      report.printReport(
          stopped,
          processes ->
              "Stopped "
                  + processes.size()
                  + " processes. The data stays in "
                  + clusterDirectory
                  + ".");
      return Main.EXIT_SUCCESS;
    }
  }

  /** The {@code --dir} option of an existing cluster. */
  static final class DirectoryOption {
    @Option(
        names = "--dir",
        paramLabel = "DIR",
        description =
            "The cluster's directory. Default: the current one if it has a crosscut.toml, else that"
                + " of the last 'local up'.")
    @Nullable Path directory;

    Path resolveDirectory() throws IOException {
      return directory != null ? directory : LocalClusterControl.findDefaultDirectory();
    }
  }

  /** Also lists the failover hosts of {@code directory}. */
  private static List<ClusterProcess> mergeProcesses(
      Path directory, List<NodeProcess> nodes, List<Services.Server> servers) throws IOException {
    return Stream.concat(
            mergeProcesses(nodes, servers).stream(), listHostProcesses(directory).stream())
        .toList();
  }

  /** Returns the failover hosts, and the promoted nodes that they run. */
  private static List<ClusterProcess> listHostProcesses(Path directory) throws IOException {
    LocalHosts hosts = new LocalHosts(directory);
    List<ClusterProcess> processes = new ArrayList<>();
    hosts
        .findProcesses()
        .forEach(
            (host, process) ->
                processes.add(
                    new ClusterProcess(
                        host.name(),
                        HOST_ROLE,
                        process.pid(),
                        host.dataDirectory().toString(),
                        null,
                        false)));
    for (Path timelineDirectory : hosts.listTimelineDirectories()) {
      processes.addAll(
          mergeProcesses(LocalClusterControl.listProcesses(timelineDirectory), List.of()));
    }
    return processes;
  }

  private static List<ClusterProcess> mergeProcesses(
      List<NodeProcess> nodes, List<Services.Server> servers) {
    return Stream.concat(
            servers.stream()
                .map(
                    server ->
                        new ClusterProcess(
                            server.name(),
                            SERVER_ROLE,
                            server.pid(),
                            server.dataDirectory().toString(),
                            null,
                            false)),
            nodes.stream()
                .map(
                    node ->
                        new ClusterProcess(
                            node.name(),
                            node.role().toString(),
                            node.pid(),
                            node.dataDirectory(),
                            node.httpAddress(),
                            node.spare())))
        .toList();
  }

  private static String formatProcesses(List<ClusterProcess> processes) {
    if (processes.isEmpty()) {
      return "No process of this cluster is running.";
    }
    return Stream.concat(
            Stream.of(formatRow("NAME", "ROLE", "PID", "HTTP ADDRESS", "DATA DIRECTORY")),
            processes.stream()
                .map(
                    process ->
                        formatRow(
                            process.name(),
                            process.role() + (process.spare() ? " spare" : ""),
                            process.pid(),
                            requireNonNullElse(process.httpAddress(), "-"),
                            requireNonNullElse(process.dataDirectory(), "-"))))
        .collect(Collectors.joining());
  }

  private static String formatRow(
      String name, String role, Object pid, String httpAddress, String dataDirectory) {
    return String.format(
        "%-18s %-12s %8s  %-16s %s%n", name, role, pid, httpAddress, dataDirectory);
  }
}
