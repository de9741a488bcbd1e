package io.crosscut.cli;

import io.crosscut.admin.decision.DecisionClient;
import io.crosscut.platform.UsageException;
import io.crosscut.protocol.config.Durations;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.message.DecisionProtocol;
import io.crosscut.protocol.message.DecisionProtocol.CatalogView;
import java.io.IOException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code crosscut cuts}. */
@Command(
    name = "cuts",
    description = "Lists, inspects and holds saved cuts.",
    subcommands = {
      CutsListCommand.class,
      CutsShowCommand.class,
      CutsHoldCommand.class,
      CutsCommand.ReleaseCut.class
    },
    footerHeading = "%nExample:%n",
    footer = "  crosscut cuts list --config crosscut.toml")
final class CutsCommand {
  /**
   * The result of {@code cuts release}.
   *
   * @param gracePeriodS the time until the cut expires, if it is older than the retention
   */
  record ReleaseReport(long epoch, boolean held, boolean expired, @Nullable Double gracePeriodS) {}

  @Command(
      name = "release",
      description =
          "Removes a hold. A cut that is older than the retention expires an hour later, or after"
              + " the retention if that is shorter. Until then it can be held again.",
      footer = "  crosscut cuts release 1200 --config crosscut.toml")
  static final class ReleaseCut extends ClusterCommand implements Callable<Integer> {

    @Parameters(paramLabel = "EPOCH", description = "The epoch of a held cut.")
    long epoch;

    @Option(
        names = "--now",
        description = "Expires such a cut at once, to free disk space. This cannot be undone.")
    boolean expiresNow;

    @Option(names = "--before-end", description = "Also releases a hold whose end has not come.")
    boolean releasesBeforeEnd;

    @Override
    public Integer call() throws IOException {
      try (DecisionClient decisions = new DecisionClient(configOption.readConfig())) {
        CatalogView before = decisions.readCatalog();
        HoldDescription hold = HoldDescription.create(before.retention(), epoch);
        if (hold.until() != null && !releasesBeforeEnd) {
          throw new UsageException(
              "cut "
                  + epoch
                  + " is held"
                  + hold.formatTerms()
                  + "; add --before-end to release it earlier");
        }
        long gracePeriodMs =
            Math.min(
                DecisionProtocol.MAX_GRACE_PERIOD.toMillis(),
                before.retention().getPolicy().periodMs());
        if (!decisions.releaseHold(epoch, expiresNow ? null : gracePeriodMs)
            && !(expiresNow && before.findLease(epoch).isPresent())) {
          throw new UsageException(
              "cut " + epoch + " is not held; 'crosscut cuts list' shows the holds");
        }
        CatalogView after = decisions.readCatalog();
        boolean expired =
            !after.retention().selectRestorable(IntervalSet.ofRange(epoch, epoch)).contains(epoch);
        boolean hasGracePeriod = after.findLease(epoch).isPresent();
        reportOption.printReport(
            new ReleaseReport(epoch, false, expired, hasGracePeriod ? gracePeriodMs / 1e3 : null),
            _ ->
                "Cut "
                    + epoch
                    + " is released"
                    + (hasGracePeriod
                        ? ", and expires in %s. To keep it, run: crosscut cuts hold %s"
                            .formatted(Durations.formatDuration(gracePeriodMs), epoch)
                        : expired ? ", and has expired." : "."));
      }
      return Main.EXIT_SUCCESS;
    }
  }
}
