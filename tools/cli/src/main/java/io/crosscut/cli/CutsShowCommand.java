package io.crosscut.cli;

import io.crosscut.admin.CatalogClient;
import io.crosscut.admin.Cut;
import io.crosscut.admin.CutCatalog;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.restore.directory.CutSelection;
import java.io.IOException;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code crosscut cuts show}. */
@Command(
    name = "show",
    description = "Shows one cut with the marker position and hash chain of each stream.",
    footerHeading = "%nExample:%n",
    footer = "  crosscut cuts show 1200 --config crosscut.toml")
final class CutsShowCommand implements Callable<Integer> {
  @Parameters(paramLabel = "EPOCH", description = "An epoch number, or latest.")
  CutArgument cutArgument;

  @Mixin BackupOptions backupOptions;
  @Mixin ReportOption reportOption;

  @Override
  public Integer call() throws IOException {
    ClusterConfig config = backupOptions.readConfig();
    CutSelection selection = new CutSelection(cutArgument.epoch(), /* time= */ null);
    try (CutCatalog catalog =
        backupOptions.openCatalog(_ -> new CatalogClient(config).acceptLastStandby())) {
      backupOptions.findWarning().ifPresent(reportOption::printWarning);
      printCut(catalog, selection.resolveEpoch(config, catalog, reportOption));
    }
    return Main.EXIT_SUCCESS;
  }

  private void printCut(CutCatalog catalog, long epoch) throws IOException {
    CutReport report =
        CutReport.create(
            catalog.readCut(epoch),
            catalog.readRestorableCuts(),
            catalog.readHistory().watermark().untrackedCuts());
    reportOption.printReport(
        new CutReport(
            report.cut(),
            report.held(),
            report.untracked(),
            backupOptions.completeCaveats(report.caveats())),
        _ -> formatCut(report));
  }

  private static String describeUntrackedWrites(CutReport report) {
    long writeCount = report.cut().untrackedWriteCount();
    if (writeCount > 0) {
      return String.format(
          Locale.ROOT, "%,d of its writes may lack a logged dependency", writeCount);
    }
    return report.untracked() ? "a dependency of its writes may be unchecked" : "no write";
  }

  private static String formatCut(CutReport report) {
    Cut cut = report.cut();
    StringBuilder text =
        new StringBuilder(
            String.format(
                Locale.ROOT,
                "Cut:            %d%nEnded at:       %s%nAdds:           %,d records in %,d stored"
                    + " bytes%nUntracked:      %s%nHeld:           %s%s%n%n%-28s %16s  %s%n",
                cut.epoch(),
                cut.endedAt(),
                cut.recordCount(),
                cut.compressedBytes(),
                describeUntrackedWrites(report),
                report.held() ? "yes" : "no",
                report.caveats().formatWarnings(cut.epoch()),
                "STREAM",
                "POSITION",
                "CHAIN"));
    cut.streams()
        .forEach(
            stream ->
                text.append(
                    String.format(
                        Locale.ROOT,
                        "%-28s %16s  %s%n",
                        stream.stream(),
                        stream.position(),
                        stream.chain())));
    return text.toString();
  }
}
