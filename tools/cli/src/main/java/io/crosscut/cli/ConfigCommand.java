package io.crosscut.cli;

import static java.util.Objects.requireNonNull;

import io.crosscut.platform.PeerIdentity;
import io.crosscut.platform.Role;
import io.crosscut.platform.UsageException;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.NodeConfig;
import io.crosscut.protocol.config.SharedHosts;
import io.crosscut.protocol.tls.TlsDirectory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code crosscut config}. */
@Command(
    name = "config",
    description = "Works with configuration files.",
    subcommands = {
      ConfigCommand.Check.class,
      ConfigCommand.ListFiles.class,
      ConfigCommand.ListUnits.class
    },
    footerHeading = "%nExample:%n",
    footer = "  crosscut config check --config crosscut.toml")
final class ConfigCommand {
  @Command(
      name = "check",
      description =
          "Validates a configuration file, names standbys or coordinators that share a host, and"
              + " contacts no node.",
      footer = "  crosscut config check --config crosscut.toml")
  static final class Check extends ClusterCommand implements Runnable {
    record Summary(int nodeCount, int streamCount, List<String> warnings) {}

    @Override
    public void run() {
      ClusterConfig config = configOption.readConfig();
      List<String> hostWarnings = SharedHosts.listWarnings(config);
      List<String> warnings = new ArrayList<>(hostWarnings);
      warnings.addAll(ConnectorWarnings.listWarnings(config));
      warnings.forEach(reportOption::printWarning);
      reportOption.printReport(
          new Summary(
              config.listNodes().size(),
              config.sources().stream().mapToInt(source -> source.streams().size()).sum(),
              warnings),
          summary ->
              "The configuration is valid: "
                  + summary.nodeCount()
                  + " nodes, "
                  + summary.streamCount()
                  + " streams."
                  + (hostWarnings.isEmpty() ? "" : " Nodes share a host, which suits only tests."));
    }
  }

  /** Prints one line for each item that the nodes of one host need. */
  @Command(footer = "  ${COMMAND-FULL-NAME} --config crosscut.toml --host s1")
  abstract static class HostListing extends ClusterCommand implements Runnable {

    @Option(
        names = "--host",
        required = true,
        paramLabel = "HOST",
        description = "As in 'address'.")
    String host;

    abstract Stream<String> listItems(ClusterConfig config, Stream<NodeConfig> nodes);

    @Override
    public final void run() {
      ClusterConfig config = configOption.readConfig();
      Map<String, String> hostsByNode = config.indexHostsByNode();
      List<NodeConfig> nodes =
          config.listNodes().stream()
              .filter(node -> host.equalsIgnoreCase(hostsByNode.get(node.name())))
              .toList();
      if (nodes.isEmpty()) {
        throw new UsageException(
            "--host '"
                + host
                + "' has no node in "
                + configOption.file
                + "; use one of "
                + new TreeSet<>(hostsByNode.values()));
      }
      reportOption.printReport(
          listItems(config, nodes.stream()).toList(), items -> String.join("\n", items));
    }
  }

  @Command(
      name = "files",
      description =
          "Lists the files to copy to one host, relative to the configuration's directory: the"
              + " configuration, trust.pem and the keys of that host's nodes.")
  static final class ListFiles extends HostListing {
    @Override
    Stream<String> listItems(ClusterConfig config, Stream<NodeConfig> nodes) {
      Path configFile = configOption.file.toAbsolutePath().normalize();
      TlsDirectory tlsDirectory = new TlsDirectory(config.getTlsDirectory());
      Stream<Path> keyFiles =
          nodes
              .filter(node -> node.getRole() != Role.STANDIN)
              .map(node -> new PeerIdentity(config.clusterId(), node.getRole(), node.name()))
              .map(tlsDirectory::getKeyFile);
      return Stream.concat(Stream.of(configFile, tlsDirectory.getTrustFile()), keyFiles)
          .map(file -> requireNonNull(configFile.getParent()).relativize(file).toString());
    }
  }

  @Command(name = "units", description = "Lists the systemd units to enable on one host.")
  static final class ListUnits extends HostListing {
    @Override
    Stream<String> listItems(ClusterConfig config, Stream<NodeConfig> nodes) {
      return nodes.flatMap(
          node ->
              (node.getRole() == Role.AGENT
                      ? Stream.of("agent", "agent-spare")
                      : Stream.of(node.getRole().toString()))
                  .map(template -> "crosscut-" + template + "@" + node.name() + ".service"));
    }
  }
}
