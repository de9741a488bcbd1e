package io.crosscut.cli;

import io.crosscut.monitor.ScrapeTargets;
import io.crosscut.monitor.StatusText;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.NodeConfig;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;

/** {@code crosscut endpoints}. */
@Command(
    name = "endpoints",
    description =
        "Lists where each node serves metrics and health, and each standby the dashboard. With"
            + " --json, prints a Prometheus target file.",
    footer = "  crosscut endpoints --config crosscut.toml --json")
final class EndpointsCommand extends ClusterCommand implements Callable<Integer> {

  @Override
  public Integer call() {
    ClusterConfig config = configOption.readConfig();
    List<ScrapeTargets> groups = new ArrayList<>();
    List<List<String>> rows = new ArrayList<>();
    for (NodeConfig node : config.listNodes()) {
      ScrapeTargets group = ScrapeTargets.ofNode(config, node);
      groups.add(group);
      group
          .targets()
          .forEach(
              address ->
                  rows.add(
                      List.of(
                          node.name(),
                          node.getRole().toString(),
                          ScrapeTargets.formatUrl(node, address))));
    }
    reportOption.printReport(
        groups, _ -> StatusText.formatTable(List.of("NAME", "ROLE", "URL"), rows));
    return Main.EXIT_SUCCESS;
  }
}
