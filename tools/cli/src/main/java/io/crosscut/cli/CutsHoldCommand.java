package io.crosscut.cli;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.crosscut.admin.CatalogClient;
import io.crosscut.admin.decision.DecisionClient;
import io.crosscut.platform.UsageException;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.message.DecisionProtocol.PlaceHold;
import io.crosscut.protocol.message.HoldTerms;
import io.crosscut.protocol.message.Retention;
import io.crosscut.restore.directory.CutSelection;
import java.io.IOException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeParseException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.TypeConversionException;

/** {@code crosscut cuts hold}. */
@Command(
    name = "hold",
    description =
        "Keeps a cut restorable until a date, or until it is released. Repeat the command to change"
            + " the label or to extend the hold.",
    footerHeading = "%nExample:%n",
    footer = "  crosscut cuts hold 1200 --until 2034-12-31 --config crosscut.toml")
final class CutsHoldCommand extends ClusterCommand implements Callable<Integer> {
  record Report(@JsonUnwrapped HoldDescription hold, boolean held) {}

  @Parameters(paramLabel = "EPOCH", arity = "0..1", description = "An epoch number, or latest.")
  @Nullable CutArgument cut;

  @Option(
      names = "--time",
      paramLabel = "RFC3339",
      description = "Instead of EPOCH, holds the cut that restore chooses for this time.")
  @Nullable Instant time;

  @Option(
      names = "--label",
      paramLabel = "TEXT",
      description =
          "The purpose of the hold, in up to " + HoldTerms.MAX_LABEL_LENGTH + " characters.")
  String label = "";

  @Option(
      names = "--until",
      paramLabel = "DATE|RFC3339",
      description =
          "Releases the hold after this time, or after this day in the time zone of [schedule]"
              + " (default: UTC).")
  @Nullable String until;

  @Override
  public Integer call() throws IOException {
    if ((cut == null) == (time == null)) {
      throw new UsageException("name the cut by either EPOCH or --time");
    }
    ClusterConfig config = configOption.readConfig();
    long endsAtMs = until == null ? 0 : parseEnd(until, config).toEpochMilli();
    long durationMs = until == null ? 0 : endsAtMs - System.currentTimeMillis();
    if (until != null && durationMs <= 0) {
      throw new UsageException("--until " + until + " is in the past; choose a later end");
    }
    try (CatalogClient catalog =
            new CatalogClient(config).acceptLastStandby().includeArchivedCuts();
        DecisionClient decisions = new DecisionClient(config)) {
      long epoch =
          new CutSelection(cut == null ? null : cut.epoch(), time)
              .resolveEpoch(config, catalog, reportOption);
      Retention retention =
          decisions
              .placeHold(new PlaceHold(epoch, label.strip(), endsAtMs, durationMs))
              .retention();
      reportOption.printReport(
          new Report(HoldDescription.create(retention, epoch), true),
          report -> "Cut " + epoch + " is held" + report.hold().formatTerms() + ".");
    }
    return Main.EXIT_SUCCESS;
  }

  static Instant parseEnd(String text, ClusterConfig config) {
    ZoneId zone = config.schedule() == null ? ZoneOffset.UTC : config.schedule().getTimeZone();
    try {
      return text.strip().matches("\\d{4}-\\d\\d-\\d\\d")
          ? LocalDate.parse(text.strip()).plusDays(1).atStartOfDay(zone).toInstant()
          : new InstantConverter().convert(text);
    } catch (DateTimeParseException | TypeConversionException e) {
      throw new UsageException(
          "--until '"
              + text
              + "' is neither a date such as 2034-12-31 nor a time such as 2034-12-31T12:00:00Z",
          e);
    }
  }
}
