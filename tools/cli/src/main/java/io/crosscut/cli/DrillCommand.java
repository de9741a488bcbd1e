package io.crosscut.cli;

import io.crosscut.admin.CatalogClient;
import io.crosscut.audit.drill.ColdCopyWriter;
import io.crosscut.audit.drill.Drill;
import io.crosscut.audit.drill.DrillOptions;
import io.crosscut.audit.drill.DrillReport;
import io.crosscut.connector.config.SourceConfig;
import io.crosscut.platform.UsageException;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.DestinationFile;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code crosscut drill}. */
@Command(
    name = "drill",
    description =
        "Restores a cut to scratch space while backup goes on, starts the stand-ins or PostgreSQL"
            + " on it, verifies it, prints a report for an auditor, and deletes the copy. Exits"
            + " with 1 if a check fails.",
    footer = "  crosscut drill --config crosscut.toml --scratch /var/tmp | tee drill.md")
final class DrillCommand extends ClusterCommand implements Callable<Integer> {

  @Option(
      names = "--cut",
      paramLabel = "latest|EPOCH",
      description = "The cut to restore (default: latest).")
  CutArgument cut = new CutArgument(null);

  @Option(
      names = "--scratch",
      paramLabel = "DIR",
      defaultValue = "${sys:java.io.tmpdir}",
      description =
          "An existing directory with space for the cut. The drill uses a new subdirectory"
              + " (default: ${DEFAULT-VALUE}).")
  Path scratchParent;

  @Option(
      names = "--max-age",
      paramLabel = "DURATION",
      defaultValue = "1s",
      description = "The greatest loss window that passes (default: ${DEFAULT-VALUE}).")
  Duration maxAge;

  @Option(
      names = "--max-restore-time",
      paramLabel = "DURATION",
      description = "The greatest restore time that passes (default: no limit).")
  @Nullable Duration maxRestoreTime;

  @Option(
      names = "--expect-digest",
      paramLabel = "DIGEST",
      description = "Requires the digest that an earlier restore or drill of --cut reported.")
  @Nullable String expectedDigest;

  @Option(
      names = "--destination",
      paramLabel = "FILE",
      description =
          "Also loads each Kafka or S3 source into the empty server that this file names, as"
              + " 'restore' does. The data stays there.")
  @Nullable Path destinationFile;

  @Mixin FlaggedCutOption flaggedCutOption;

  @Override
  public Integer call() throws IOException {
    if (expectedDigest != null
        && (cut.epoch() == null || !expectedDigest.matches("\\p{XDigit}{64}"))) {
      throw new UsageException(
          "--expect-digest needs 64 hexadecimal digits, and the epoch of that digest as --cut");
    }
    ClusterConfig config = configOption.readConfig();
    List<SourceConfig> destinations =
        destinationFile == null ? null : DestinationFile.readTables(destinationFile);
    DrillOptions options =
        new DrillOptions(
            cut.epoch(),
            scratchParent,
            maxAge,
            maxRestoreTime,
            expectedDigest,
            flaggedCutOption.getPolicy(),
            new VersionOption().getVersion()[0]);
    try (CatalogClient catalog = new CatalogClient(config).includeArchivedCuts()) {
      DrillReport report =
          Drill.runDrill(
              config,
              catalog,
              new ColdCopyWriter(config, catalog, destinations, reportOption),
              options,
              reportOption::printProgress);
      reportOption.printReport(report, DrillReport::formatMarkdown);
      return report.passed() ? Main.EXIT_SUCCESS : Main.EXIT_FAILURE;
    }
  }
}
