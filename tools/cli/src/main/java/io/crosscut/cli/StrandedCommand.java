package io.crosscut.cli;

import io.crosscut.admin.CatalogClient;
import io.crosscut.audit.stranded.DroppedRecordReader;
import io.crosscut.audit.stranded.FinalCut;
import io.crosscut.audit.stranded.StrandedLister;
import io.crosscut.audit.stranded.StrandedReport;
import io.crosscut.connector.audit.StrandedWriteReader.DroppedRecords;
import io.crosscut.platform.UsageException;
import io.crosscut.protocol.config.ClusterConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code crosscut stranded}. */
@Command(
    name = "stranded",
    description =
        "After a failover, lists the writes that the old primary committed after the final cut."
            + " Only reads its data directories, which may be in use. Exits with 1 if the list is"
            + " incomplete.",
    footer = "  crosscut stranded --config crosscut.toml --output stranded --values")
final class StrandedCommand extends ClusterCommand implements Callable<Integer> {

  @Option(
      names = "--output",
      converter = OutputPathConverter.class,
      required = true,
      paramLabel = "DIR",
      description = "An absent or empty directory for writes.jsonl and summary.json.")
  Path outputDirectory;

  @Option(
      names = "--values",
      description = "Adds each value as Base64, and copies large objects to DIR/blobs.")
  boolean includesValues;

  @Option(
      names = "--merge",
      arity = "1..*",
      paramLabel = "DIR",
      description = "Includes the outputs of this command from other hosts.")
  List<Path> mergedDirectories = new ArrayList<>();

  @Option(
      names = "--cut",
      paramLabel = "EPOCH",
      description =
          "The final cut that 'promote' printed. With it, no standby or certificate is needed.")
  @Nullable Long finalEpoch;

  @Override
  public Integer call() throws IOException {
    ClusterConfig config = configOption.readConfig();
    if (finalEpoch == null) {
      try (CatalogClient catalog = new CatalogClient(config)) {
        return listWrites(
            config,
            readFinalCut(catalog, config.getTimeline()),
            new DroppedRecordReader(catalog, config.getTimeline()));
      }
    }
    if (finalEpoch < 1) {
      throw new UsageException(
          "--cut is " + finalEpoch + "; pass the epoch that 'crosscut promote' printed");
    }
    return listWrites(config, FinalCut.fromEpoch(finalEpoch), DroppedRecords.NONE);
  }

  private int listWrites(ClusterConfig config, FinalCut cut, DroppedRecords droppedRecords)
      throws IOException {
    StrandedLister lister = new StrandedLister(config, cut, includesValues);
    for (Path directory : mergedDirectories) {
      lister.mergeListing(directory);
    }
    StrandedReport report = lister.writeListing(outputDirectory, droppedRecords);
    reportOption.printReport(
        report, _ -> report.formatText() + " It is in " + outputDirectory + ".");
    return report.complete() ? Main.EXIT_SUCCESS : Main.EXIT_FAILURE;
  }

  private static FinalCut readFinalCut(CatalogClient catalog, int timeline) throws IOException {
    try {
      return FinalCut.readFrom(catalog, timeline);
    } catch (IOException e) {
      throw new IOException(
          e.getMessage() + "; start two standbys, or pass the final cut as --cut", e);
    }
  }
}
