package io.crosscut.cli;

import io.crosscut.admin.CatalogClient;
import io.crosscut.admin.Cut;
import java.io.IOException;
import java.util.Locale;
import picocli.CommandLine.Command;

/** {@code crosscut cuts show}. */
@Command(
    name = "show",
    description = "Shows one cut with the marker position and hash chain of each stream.",
    footer = "  crosscut cuts show 1200 --config crosscut.toml")
final class CutsShowCommand extends SingleCutCommand {
  @Override
  void processCut(CatalogClient catalog, long epoch) throws IOException {
    reportOption.printReport(
        CutReport.create(
            catalog.readCut(epoch),
            catalog.readRestorableCuts(),
            catalog.readWatermark().watermark().untrackedCuts()),
        CutsShowCommand::formatCut);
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
