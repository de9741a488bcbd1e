package io.crosscut.cli;

import io.crosscut.admin.CatalogClient;
import io.crosscut.admin.Verifier;
import io.crosscut.protocol.frame.IntervalSet;
import java.io.IOException;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;

/** {@code crosscut verify}. */
@Command(
    name = "verify",
    description =
        "Reads all stored data on every standby, and repairs damage from a peer. Exits with 1"
            + " unless all are then intact. Backup continues meanwhile.",
    footer = "  crosscut verify --config crosscut.toml")
final class VerifyCommand extends ClusterCommand implements Callable<Integer> {

  @Override
  public Integer call() throws IOException {
    try (CatalogClient catalog = new CatalogClient(configOption.readConfig())) {
      Verifier.Result result = Verifier.verifyStandbys(catalog);
      reportOption.printReport(
          result,
          report ->
              report.nodes().stream()
                  .map(VerifyCommand::formatNode)
                  .collect(Collectors.joining("\n")));
      return result.intact() ? Main.EXIT_SUCCESS : Main.EXIT_FAILURE;
    }
  }

  private static String formatNode(Verifier.NodeResult node) {
    if (node.error() != null) {
      return node.name() + ": not checked (" + node.error() + ")";
    }
    String outcome =
        node.missingCuts().isEmpty()
            ? (node.damagedCount() == 0 ? "intact" : "repaired")
            : "no reachable peer has an intact copy, so this node lacks cuts "
                + node.missingCuts().stream()
                    .map(range -> IntervalSet.ofRange(range.first(), range.last()))
                    .reduce(IntervalSet.EMPTY, IntervalSet::unite)
                + "; start any stopped standby, and run 'crosscut status'";
    if (!node.corruptObjects().isEmpty()) {
      outcome =
          "shipped with wrong content: "
              + String.join(", ", node.corruptObjects())
              + (node.missingCuts().isEmpty() ? "" : "; " + outcome);
    }
    return String.format(
        Locale.ROOT,
        "%s: %,d bytes checked, %,d damaged pieces; %s",
        node.name(),
        node.checkedBytes(),
        node.damagedCount(),
        outcome);
  }
}
