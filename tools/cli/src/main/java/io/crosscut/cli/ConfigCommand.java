package io.crosscut.cli;

import static java.util.Objects.requireNonNull;

import io.crosscut.platform.Address;
import io.crosscut.platform.PeerIdentity;
import io.crosscut.platform.Role;
import io.crosscut.platform.UsageException;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.HostConfig;
import io.crosscut.protocol.config.NodeConfig;
import io.crosscut.protocol.config.SharedHosts;
import io.crosscut.protocol.tls.TlsDirectory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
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
      ConfigCommand.ListUnits.class,
      ConfigCommand.ListSeeds.class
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

  @Command(
      name = "seeds",
      description =
          "Lists addresses from which clients find production, also after a promotion to [[host]]"
              + " tables.",
      footer = "  crosscut config seeds --config crosscut.toml")
  static final class ListSeeds extends ClusterCommand implements Runnable {
    /** Keeps the list within the limit of a client, which polls each seed. */
    private static final int MAX_SEEDS_PER_REGION = 8;

    @Override
    public void run() {
      ClusterConfig config = configOption.readConfig();
      Stream<Address> present =
          config.listSourceNodes().stream()
              .flatMap(node -> node.findAddress().stream())
              .limit(MAX_SEEDS_PER_REGION);
      Stream<Address> promoted =
          config.listRegions().stream()
              .flatMap(
                  region ->
                      config.listHosts(region).stream()
                          .flatMap(host -> findSourceAddress(config, host).stream())
                          .limit(MAX_SEEDS_PER_REGION));
      List<String> seeds =
          Stream.concat(present, promoted).map(Address::toString).distinct().toList();
      if (seeds.isEmpty()) {
        throw new UsageException(
            "only stand-ins have seeds; the clients of external servers use those servers'"
                + " addresses");
      }
      reportOption.printReport(seeds, _ -> String.join("\n", seeds));
    }

    /** A host that takes part in a promotion keeps its own sources. */
    private static Optional<Address> findSourceAddress(ClusterConfig config, HostConfig host) {
      return host.ports().entrySet().stream()
          .filter(node -> config.findSource(node.getKey()).isPresent())
          .map(node -> new Address(host.address().host(), node.getValue()))
          .findFirst();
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

    abstract Stream<String> listItems(
        ClusterConfig config, Stream<NodeConfig> nodes, List<HostConfig> hosts);

    @Override
    public final void run() {
      ClusterConfig config = configOption.readConfig();
      Map<String, String> hostsByNode = config.indexHostsByNode();
      List<NodeConfig> nodes =
          config.listNodes().stream()
              .filter(node -> host.equalsIgnoreCase(hostsByNode.get(node.name())))
              .toList();
      List<HostConfig> hosts =
          config.hosts().stream()
              .filter(table -> host.equalsIgnoreCase(table.address().host()))
              .toList();
      if (nodes.isEmpty() && hosts.isEmpty()) {
        Set<String> knownHosts = new TreeSet<>(hostsByNode.values());
        config.hosts().forEach(table -> knownHosts.add(table.address().host()));
        throw new UsageException(
            "--host '"
                + host
                + "' has no node in "
                + configOption.file
                + "; use one of "
                + knownHosts);
      }
      reportOption.printReport(
          listItems(config, nodes.stream(), hosts).toList(), items -> String.join("\n", items));
    }
  }

  @Command(
      name = "files",
      description =
          "Lists the files to copy to one host, relative to the configuration's directory: the"
              + " configuration, trust.pem and the keys of that host's nodes.")
  static final class ListFiles extends HostListing {
    @Override
    Stream<String> listItems(
        ClusterConfig config, Stream<NodeConfig> nodes, List<HostConfig> hosts) {
      Path configFile = configOption.file.toAbsolutePath().normalize();
      TlsDirectory tlsDirectory = new TlsDirectory(config.getTlsDirectory());
      // A failover host can take the nodes of any other.
      Stream<NodeConfig> promotedNodes =
          hosts.isEmpty()
              ? Stream.empty()
              : Stream.concat(config.coordinators().stream(), config.agents().stream());
      Stream<Path> keyFiles =
          Stream.concat(
                  Stream.concat(nodes, promotedNodes)
                      .filter(node -> node.getRole() != Role.STANDIN)
                      .map(
                          node ->
                              new PeerIdentity(config.clusterId(), node.getRole(), node.name())),
                  hosts.stream()
                      .map(
                          table ->
                              new PeerIdentity(config.clusterId(), Role.OPERATOR, table.name())))
              .distinct()
              .map(tlsDirectory::getKeyFile);
      return Stream.concat(Stream.of(configFile, tlsDirectory.getTrustFile()), keyFiles)
          .map(file -> requireNonNull(configFile.getParent()).relativize(file).toString());
    }
  }

  @Command(name = "units", description = "Lists the systemd units to enable on one host.")
  static final class ListUnits extends HostListing {
    @Override
    Stream<String> listItems(
        ClusterConfig config, Stream<NodeConfig> nodes, List<HostConfig> hosts) {
      return Stream.concat(
          listNodeUnits(nodes),
          hosts.stream().map(table -> "crosscut-host@" + table.name() + ".service"));
    }

    private static Stream<String> listNodeUnits(Stream<NodeConfig> nodes) {
      return nodes.flatMap(
          node ->
              (node.getRole() == Role.AGENT
                      ? Stream.of("agent", "agent-spare")
                      : Stream.of(node.getRole().toString()))
                  .map(template -> "crosscut-" + template + "@" + node.name() + ".service"));
    }
  }
}
