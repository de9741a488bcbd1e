package io.crosscut.cli;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.crosscut.admin.CatalogClient;
import io.crosscut.admin.Cut;
import io.crosscut.admin.CutCatalog;
import io.crosscut.admin.CutCaveats;
import io.crosscut.admin.RestorableCuts;
import io.crosscut.platform.UsageException;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.frame.IntervalSet.Range;
import io.crosscut.protocol.message.CutFlags.Flag;
import io.crosscut.protocol.message.Retention;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code crosscut cuts list}. */
@Command(
    name = "list",
    description = "Shows the restorable range with its gaps and holds, and the newest cuts.",
    footerHeading = "%nExample:%n",
    footer = "  crosscut cuts list --config crosscut.toml --limit 50")
final class CutsListCommand implements Callable<Integer> {
  private static final int MAX_LIMIT = 10_000;

  record Summary(
      long epoch,
      Instant endedAt,
      long recordCount,
      long compressedBytes,
      boolean held,
      boolean flagged,
      boolean untracked,
      long untrackedWriteCount,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Cut.StreamMarker> streams) {}

  /**
   * The report.
   *
   * @param oldestEpoch the oldest saved cut from {@code floorEpoch} on, or 0 if none is saved
   * @param archived the restorable cuts that the archive has
   * @param lost the saved cuts of which no reachable standby has an intact copy
   * @param leases the cuts that a restore or a follower uses, and those in the grace period of a
   *     release
   */
  record Listing(
      long oldestEpoch,
      long newestEpoch,
      boolean newerCutsMayExist,
      long floorEpoch,
      List<Range> restorable,
      List<Range> archived,
      List<Range> gaps,
      List<Range> lost,
      List<Long> holds,
      List<HoldDescription> holdDetails,
      List<Long> leases,
      List<Flag> breaks,
      List<Summary> cuts) {}

  @Option(
      names = "--limit",
      paramLabel = "COUNT",
      description = "How many cuts to list, up to " + MAX_LIMIT + " (default: ${DEFAULT-VALUE}).")
  int limit = 20;

  @Option(
      names = "--from",
      paramLabel = "EPOCH",
      description = "Lists from this epoch on, instead of the newest cuts.")
  @Nullable Long firstEpoch;

  @Option(
      names = "--markers",
      description = "With --json, adds the marker and hash chain of each stream to each cut.")
  boolean includesMarkers;

  @Mixin BackupOptions backupOptions;
  @Mixin ReportOption reportOption;

  @Override
  public Integer call() throws IOException {
    if (limit < 1 || limit > MAX_LIMIT) {
      throw new UsageException(
          "--limit is " + limit + "; use 1 to " + MAX_LIMIT + ", and --from for further pages");
    }
    try (CutCatalog catalog =
        backupOptions.openCatalog(config -> new CatalogClient(config).acceptLastStandby())) {
      backupOptions.findWarning().ifPresent(reportOption::printWarning);
      reportOption.printReport(
          catalog.readUnexpiredCuts(cuts -> createListing(catalog, cuts)), this::formatListing);
    }
    return Main.EXIT_SUCCESS;
  }

  private Listing createListing(CutCatalog catalog, RestorableCuts restorable) throws IOException {
    if (firstEpoch != null) {
      restorable.requireRestorable(firstEpoch);
    }
    Retention retention = restorable.retention();
    IntervalSet epochs = restorable.getRestorableEpochs();
    IntervalSet untrackedCuts = catalog.readHistory().watermark().untrackedCuts();
    List<Summary> summaries = new ArrayList<>();
    catalog.visitCuts(
        selectPage(epochs, firstEpoch, limit),
        cut -> {
          CutReport report = CutReport.create(cut, restorable, untrackedCuts);
          summaries.add(
              new Summary(
                  cut.epoch(),
                  cut.endedAt(),
                  cut.recordCount(),
                  cut.compressedBytes(),
                  report.held(),
                  report.caveats().flagged(),
                  report.untracked(),
                  cut.untrackedWriteCount(),
                  includesMarkers ? cut.streams() : List.of()));
        });
    return new Listing(
        Math.min(epochs.findFirstPresent(restorable.findFloorEpoch()), epochs.getLast()),
        epochs.getLast(),
        !restorable.confirmed() || backupOptions.isArchiveAlone(),
        restorable.findFloorEpoch(),
        epochs.listRanges(),
        retention
            .listArchivedCuts()
            .unite(restorable.archivedEpochs())
            .intersect(epochs)
            .listRanges(),
        restorable.listGaps(),
        restorable.lost().getEpochs().listRanges(),
        retention.listHolds(),
        retention.listHolds().stream()
            .map(epoch -> HoldDescription.create(retention, epoch))
            .toList(),
        retention.listLeases(),
        restorable.flags().flags(),
        summaries);
  }

  /** Returns up to {@code limit} of {@code epochs}: from {@code firstEpoch} on, or the newest. */
  static IntervalSet selectPage(IntervalSet epochs, @Nullable Long firstEpoch, int limit) {
    List<Range> ranges =
        firstEpoch == null
            ? epochs.listRanges().reversed()
            : epochs.intersect(IntervalSet.ofRange(firstEpoch, epochs.getLast())).listRanges();
    IntervalSet page = IntervalSet.EMPTY;
    long remainingCount = limit;
    for (Range range : ranges) {
      long count = Math.min(remainingCount, range.last() - range.first() + 1);
      long first = firstEpoch == null ? range.last() - count + 1 : range.first();
      page = page.unite(IntervalSet.ofRange(first, first + count - 1));
      remainingCount -= count;
    }
    return page;
  }

  private String formatListing(Listing listing) {
    String caveat =
        listing.newerCutsMayExist() && !backupOptions.isArchiveAlone()
            ? " Only one standby answered, or the others are recovering, so newer cuts may exist."
            : "";
    String lost =
        formatRanges("Lost, because no reachable standby has an intact copy", listing.lost());
    if (listing.cuts().isEmpty()) {
      return lost + (lost.isEmpty() ? "No cut is saved yet." : "No cut is restorable.") + caveat;
    }
    StringBuilder text =
        new StringBuilder(
            String.format(
                Locale.ROOT,
                "Cuts %d to %d are restorable%s.%s%n%s%s%s%s%n%10s  %-24s %12s %14s%n",
                listing.oldestEpoch(),
                listing.newestEpoch(),
                !lost.isEmpty()
                    ? ", except as listed"
                    : listing.gaps().isEmpty() ? "" : ", except for the gaps",
                caveat,
                formatRanges("In the archive", listing.archived())
                    + formatRanges("Gaps", listing.gaps())
                    + lost,
                formatValues("Held", listing.holds())
                    + listing.holdDetails().stream()
                        .filter(hold -> !hold.formatTerms().isEmpty())
                        .map(hold -> "  " + hold.epoch() + hold.formatTerms() + "\n")
                        .collect(Collectors.joining()),
                formatValues("Leased by a restore or follower, or just released", listing.leases()),
                listing.breaks().stream()
                    .map(CutsListCommand::formatFlag)
                    .collect(Collectors.joining()),
                "EPOCH",
                "ENDED AT",
                "NEW RECORDS",
                "NEW BYTES"));
    for (Summary cut : listing.cuts()) {
      text.append(
          String.format(
              Locale.ROOT,
              "%10d  %-24s %,12d %,14d%s%s%n",
              cut.epoch(),
              cut.endedAt(),
              cut.recordCount(),
              cut.compressedBytes(),
              cut.held() ? "  held" : "",
              cut.flagged() ? "  flagged" : ""));
    }
    return text.toString();
  }

  private static String formatFlag(Flag flag) {
    return "Flagged: %s, so later cuts %s may not be causally closed.\n"
        .formatted(
            CutCaveats.describeBreak(flag.historyBreak()),
            flag.lastFlaggedEpoch() == null
                ? "until 'crosscut acknowledge'"
                : "up to " + flag.lastFlaggedEpoch());
  }

  private static String formatRanges(String label, List<Range> ranges) {
    return formatValues(
        label,
        ranges.stream().map(range -> IntervalSet.ofRange(range.first(), range.last())).toList());
  }

  private static String formatValues(String label, List<?> values) {
    return values.isEmpty()
        ? ""
        : values.stream()
            .map(String::valueOf)
            .collect(Collectors.joining(", ", label + ": ", "\n"));
  }
}
