package io.crosscut.cli;

import io.crosscut.admin.CatalogClient;
import io.crosscut.admin.wait.TokenWaiter;
import io.crosscut.client.wait.WaitResult;
import io.crosscut.platform.Futures;
import io.crosscut.platform.UsageException;
import io.crosscut.protocol.config.ClusterConfig;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code crosscut wait}. */
@Command(
    name = "wait",
    description = "Waits until every write that a causal token covers is in a saved cut.",
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {
      "0:The token is saved.",
      "1:It is not confirmed yet. A later attempt may succeed.",
      "2:It is corrupt, empty, or of another cluster or a restored copy; or the usage is wrong.",
      "3:It will never be confirmed, because its writes are lost or cannot be proven."
    },
    footer = "  crosscut wait --config crosscut.toml --token \"$TOKEN\" --timeout 5s")
final class WaitCommand extends ClusterCommand implements Callable<Integer> {
  private static final int EXIT_NEVER_SAVED = 3;

  @Option(
      names = "--token",
      required = true,
      paramLabel = "TOKEN",
      description = "A causal token that was exported right after the writes.")
  String token;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      defaultValue = "30s",
      description = "The longest wait; 0s asks once (default: ${DEFAULT-VALUE}).")
  Duration timeout;

  @Override
  public Integer call() throws IOException {
    ClusterConfig config = configOption.readConfig();
    WaitResult result;
    try (TokenWaiter waiter = new TokenWaiter(new CatalogClient(config), config.clusterId())) {
      result = Futures.awaitResult(waiter.awaitToken(token.strip(), timeout));
    }
    int exitCode =
        switch (result.state()) {
          case SAVED -> Main.EXIT_SUCCESS;
          case PENDING -> Main.EXIT_FAILURE;
          case LOST, UNPROVEN, HISTORY_BREAK -> EXIT_NEVER_SAVED;
          case INVALID -> throw new UsageException(result.detail());
        };
    reportOption.printReport(result, WaitCommand::formatResult);
    return exitCode;
  }

  private static String formatResult(WaitResult result) {
    if (result.state() != WaitResult.State.SAVED) {
      return (result.state() == WaitResult.State.UNPROVEN ? "Not proven: " : "Not saved: ")
          + result.detail()
          + ".";
    }
    return "Saved in cut "
        + result.epoch()
        + "."
        + (result.flagged()
            ? " The cut is flagged because of a loss that precedes the token."
            : "");
  }
}
