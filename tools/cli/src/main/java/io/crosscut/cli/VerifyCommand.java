package io.crosscut.cli;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.crosscut.admin.CatalogClient;
import io.crosscut.admin.Verifier;
import io.crosscut.archive.ArchiveVerifier;
import io.crosscut.archive.key.ArchiveKey;
import io.crosscut.archive.store.ObjectStore;
import io.crosscut.platform.UsageException;
import io.crosscut.protocol.config.ArchiveConfig;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.message.ArchiveState;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code crosscut verify}. */
@Command(
    name = "verify",
    description =
        "Reads all stored data on every standby and in the archive, and repairs a standby from a"
            + " peer. Exits with 1 unless all are then intact. Backup continues meanwhile.",
    footerHeading = "%nExample:%n",
    footer = "  crosscut verify --config crosscut.toml")
final class VerifyCommand implements Callable<Integer> {

  /** The report. It has no node for an archive alone, and no archive if that was not checked. */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  record Report(
      boolean intact,
      List<Verifier.NodeResult> nodes,
      ArchiveVerifier.@Nullable Result archive,
      @Nullable String archiveError) {}

  @Option(names = "--standbys-only", description = "Does not read the archive.")
  boolean skipsArchive;

  @Mixin BackupOptions backupOptions;
  @Mixin ReportOption reportOption;

  @Override
  public Integer call() throws IOException {
    if (skipsArchive && backupOptions.isArchiveAlone()) {
      throw new UsageException("--standbys-only and --archive exclude each other; omit one");
    }
    Optional<ArchiveConfig> archive = backupOptions.findArchive().filter(_ -> !skipsArchive);
    // Before the standbys' data is read, which can take hours.
    Optional<ArchiveKey> key =
        archive.isEmpty()
            ? Optional.empty()
            : Optional.of(ArchiveKey.readFile(archive.get().keyFile()));
    Report report = new Report(true, List.of(), null, null);
    ArchiveState state = null;
    if (!backupOptions.isArchiveAlone()) {
      try (CatalogClient catalog = new CatalogClient(backupOptions.readConfig())) {
        Verifier.Result result = Verifier.verifyStandbys(catalog);
        report = new Report(result.intact(), result.nodes(), null, null);
        state = archive.isEmpty() ? null : catalog.readHistory().retention().getPolicy().archive();
      }
    }
    if (archive.isPresent()) {
      report =
          addArchive(
              report,
              archive.get(),
              key.orElseThrow(),
              state == null ? IntervalSet.EMPTY : state.content().epochs());
    }
    reportOption.printReport(report, VerifyCommand::formatReport);
    return report.intact() ? Main.EXIT_SUCCESS : Main.EXIT_FAILURE;
  }

  private Report addArchive(
      Report report, ArchiveConfig archive, ArchiveKey key, IntervalSet expectedCuts)
      throws IOException {
    try (ObjectStore store = backupOptions.openStore(archive)) {
      ArchiveVerifier verifier = new ArchiveVerifier(store, key);
      ArchiveVerifier.Result result = verifier.verifyObjects(expectedCuts);
      if ((!result.damagedObjects().isEmpty() || verifier.needsLocks())
          && !backupOptions.isArchiveAlone()) {
        requestRepairs(verifier);
      }
      return new Report(report.intact() && result.intact(), report.nodes(), result, null);
    } catch (IOException | UsageException e) {
      if (backupOptions.isArchiveAlone()) {
        throw e;
      }
      return new Report(false, report.nodes(), null, e.getMessage());
    }
  }

  /** A failure does not hide the result, because the credentials may allow only reads. */
  private void requestRepairs(ArchiveVerifier verifier) {
    try {
      verifier.requestRepairs();
      reportOption.printWarning(
          "the catalog's leader rewrites the damaged objects whose data the standbys still have,"
              + " and locks those that lack their Object Lock; 'crosscut status' shows an alert for"
              + " the others");
    } catch (IOException e) {
      reportOption.printWarning("cannot request the repair of the archive: " + e.getMessage());
    }
  }

  private static String formatReport(Report report) {
    return Stream.of(
            report.nodes().stream().map(VerifyCommand::formatNode),
            Stream.ofNullable(report.archive()).map(VerifyCommand::formatArchive),
            Stream.ofNullable(report.archiveError())
                .map(error -> "archive: not checked (" + error + ")"))
        .flatMap(lines -> lines)
        .collect(Collectors.joining("\n"));
  }

  private static String formatArchive(ArchiveVerifier.Result result) {
    return String.format(
        Locale.ROOT,
        "archive: %,d bytes of cuts %s checked; %s%s",
        result.checkedBytes(),
        uniteRanges(result.cuts()),
        result.intact()
            ? "intact"
            : "damaged objects "
                + result.damagedObjects()
                + ", which affect "
                + (result.damagedCuts().isEmpty()
                    ? "no cut"
                    : "cuts " + uniteRanges(result.damagedCuts())),
        result.locked().stream()
            .map(lock -> "\n  locked until " + lock.until() + ": cuts " + uniteRanges(lock.cuts()))
            .collect(Collectors.joining()));
  }

  private static IntervalSet uniteRanges(List<IntervalSet.Range> ranges) {
    return ranges.stream()
        .map(range -> IntervalSet.ofRange(range.first(), range.last()))
        .reduce(IntervalSet.EMPTY, IntervalSet::unite);
  }

  private static String formatNode(Verifier.NodeResult node) {
    if (node.error() != null) {
      return node.name() + ": not checked (" + node.error() + ")";
    }
    String outcome =
        node.missingCuts().isEmpty()
            ? (node.damagedCount() == 0 ? "intact" : "repaired")
            : "no reachable peer has an intact copy, so this node lacks cuts "
                + uniteRanges(node.missingCuts())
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
