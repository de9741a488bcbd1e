package io.crosscut.cli;

import io.crosscut.admin.GroupRecovery;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code crosscut recover}. */
@Command(
    name = "recover",
    description =
        "Lets two standbys continue without the third, for which they wait after a reboot or a"
            + " lost disk. If one of the two has an old, damaged or empty disk, this can lose the"
            + " cuts, holds and promotion that only the third has. Start the third instead if you"
            + " can.",
    footer = "  crosscut recover --config crosscut.toml --without standby-0")
final class RecoverCommand extends ClusterCommand implements Callable<Integer> {
  @Option(
      names = "--without",
      paramLabel = "NAME",
      required = true,
      description = "The standby that cannot be started.")
  String absentName;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      defaultValue = "30s",
      description = "How long to wait for the two standbys (default: ${DEFAULT-VALUE}).")
  Duration timeout;

  @Override
  public Integer call() throws IOException, InterruptedException {
    reportOption.printReport(
        GroupRecovery.recoverGroup(configOption.readConfig(), absentName, timeout),
        RecoverCommand::formatReport);
    return Main.EXIT_SUCCESS;
  }

  private static String formatReport(GroupRecovery.Result result) {
    return (result.recovered().isEmpty()
            ? "No standby waits for %s, so nothing was changed.".formatted(result.without())
            : "Recovered %s without %s."
                .formatted(String.join(" and ", result.recovered()), result.without()))
        + " The newest saved cut is %d.".formatted(result.savedEpoch());
  }
}
