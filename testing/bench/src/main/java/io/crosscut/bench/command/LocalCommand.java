package io.crosscut.bench.command;

import static java.util.Objects.requireNonNullElse;

import io.crosscut.bench.local.LocalCluster;
import io.crosscut.bench.local.LocalClusterControl;
import io.crosscut.bench.local.LocalClusterControl.NodeProcess;
import io.crosscut.bench.workload.Workload;
import io.crosscut.cli.Main;
import io.crosscut.cli.ReportOption;
import io.crosscut.platform.Role;
import java.io.IOException;
import java.nio.file.Path;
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

    @Mixin ReportOption report;

    @Override
    public Integer call() throws IOException, InterruptedException {
      Workload workload = workloadFile == null ? null : Workload.read(workloadFile);
      report.printReport(
          LocalClusterControl.startCluster(directory, workload),
          processes ->
              formatProcesses(processes)
                  + "\nReady. The configuration is "
                  + LocalCluster.getConfigFile(directory)
                  + "."
                  + processes.stream()
                      .filter(
                          process ->
                              process.role() == Role.STANDBY && process.httpAddress() != null)
                      .findFirst()
                      .map(standby -> "\nDashboard: http://" + standby.httpAddress() + "/")
                      .orElse(""));
      return Main.EXIT_SUCCESS;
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
      report.printReport(
          LocalClusterControl.listProcesses(directory.resolveDirectory()),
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
      report.printReport(
          LocalClusterControl.stopCluster(clusterDirectory),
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

  private static String formatProcesses(List<NodeProcess> processes) {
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
