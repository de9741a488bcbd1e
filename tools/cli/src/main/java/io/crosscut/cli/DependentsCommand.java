package io.crosscut.cli;

import io.crosscut.admin.CatalogClient;
import io.crosscut.admin.DeltaClient;
import io.crosscut.platform.UsageException;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.message.CutFlags;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.protocol.topology.Topology;
import io.crosscut.restore.listing.DependentWrites;
import io.crosscut.restore.listing.WriteList;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code crosscut dependents}. */
@Command(
    name = "dependents",
    description =
        "Lists the writes of other sources that can depend on what a source lost in its newest"
            + " divergence, up to now or to its acknowledgement.",
    footer = "  crosscut dependents --config crosscut.toml --source db-0 --output out.jsonl")
final class DependentsCommand extends ClusterCommand implements Callable<Integer> {
  /** The listed writes are in the cuts after {@code restoredEpoch}, through {@code lastEpoch}. */
  record EpochRange(long restoredEpoch, long lastEpoch) {}

  @Option(
      names = "--source",
      required = true,
      paramLabel = "NAME",
      description = "The source that has lost writes.")
  String sourceName;

  @Option(
      names = "--output",
      converter = OutputPathConverter.class,
      required = true,
      paramLabel = "FILE",
      description = "A new file, for one JSON line for each write.")
  Path outputFile;

  @Option(
      names = "--cut",
      paramLabel = "EPOCH",
      description =
          "The last cut whose writes the source still has. Default: the last closed cut before"
              + " the divergence.")
  @Nullable Long restoredEpoch;

  @Override
  public Integer call() throws IOException {
    if (Files.exists(outputFile)
        || !Files.isDirectory(outputFile.toAbsolutePath().resolveSibling("."))) {
      throw new UsageException(
          "--output " + outputFile + " must be a new file in an existing directory");
    }
    ClusterConfig config = configOption.readConfig();
    try (CatalogClient catalog = new CatalogClient(config);
        DeltaClient deltas = new DeltaClient(catalog)) {
      SourceHistory source =
          catalog
              .getTopology()
              .findSource(config.getTimeline(), sourceName)
              .orElseThrow(
                  () ->
                      new UsageException(
                          "--source '"
                              + sourceName
                              + "' is not in the topology; see 'crosscut topology show'"));
      EpochRange range =
          selectEpochRange(source, catalog.readRestorableCuts().flags(), restoredEpoch);
      WriteList list =
          new DependentWrites(
                  config,
                  catalog,
                  deltas.getReader(),
                  source,
                  range.restoredEpoch(),
                  /* isLossPending= */ false)
              .writeFile(outputFile, range.lastEpoch());
      reportOption.printReport(list, WriteListText::formatDependents);
      return list.problems().isEmpty() ? Main.EXIT_SUCCESS : Main.EXIT_FAILURE;
    }
  }

  /** Returns the range of the newest divergence. {@code restoredEpoch} overrides its start. */
  static EpochRange selectEpochRange(
      SourceHistory source, CutFlags flags, @Nullable Long restoredEpoch) {
    CutFlags.Flag flag =
        flags.flags().stream()
            .filter(
                each ->
                    each.historyBreak().source().equals(source.getName())
                        && each.historyBreak().generation() >= source.getFirstEpoch())
            .max(Comparator.comparingLong(each -> each.historyBreak().generation()))
            .orElseThrow(
                () ->
                    new UsageException(
                        "source '"
                            + source.getName()
                            + "' has never diverged; see 'crosscut status'"));
    // The flag names a saved cut. The topology's break names the newest marker on any standby,
    // whose data can be incomplete, and then is not in the rebuilt source.
    long epoch = Objects.requireNonNullElse(restoredEpoch, flag.historyBreak().lastClosedEpoch());
    if (epoch < source.getFirstEpoch()) {
      throw new UsageException(
          "cut %d does not have source '%s'; name a later one with --cut"
              .formatted(epoch, source.getName()));
    }
    return new EpochRange(
        epoch, Objects.requireNonNullElse(flag.lastFlaggedEpoch(), Topology.MAX_EPOCH));
  }
}
