package io.crosscut.audit.stranded;

import static java.util.Objects.requireNonNull;

import io.crosscut.audit.stranded.StrandedReport.Coverage;
import io.crosscut.audit.stranded.StrandedReport.SourceSummary;
import io.crosscut.audit.stranded.StrandedReport.State;
import io.crosscut.audit.stranded.StrandedWrite.Effect;
import io.crosscut.connector.source.SourceTopology;
import io.crosscut.platform.Disk;
import io.crosscut.platform.UsageException;
import io.crosscut.platform.codec.Json;
import io.crosscut.platform.storage.DataDirectory;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.standin.StandinConfig;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Lists what an old primary committed after the final cut, without changing its directories. */
public final class StrandedLister {
  private final Disk disk = new SystemDisk();
  private final ClusterConfig config;
  private final FinalCut cut;
  private final boolean includesValues;
  private final List<SourceTopology> sources;
  private final Map<String, WriteSource> inputsBySource = new HashMap<>();

  /** Creates a lister for the old primary that {@code config} describes. */
  public StrandedLister(ClusterConfig config, FinalCut cut, boolean includesValues) {
    this.config = config;
    this.cut = cut;
    this.includesValues = includesValues;
    sources = cut.listSources(config);
  }

  /** Takes the sources that another host has listed in {@code directory} from there. */
  public void mergeListing(Path directory) throws IOException {
    ListingDirectory listing = new ListingDirectory(disk, directory);
    StrandedReport report = listing.readReport();
    if (!config.clusterId().equals(report.clusterId())
        || report.timeline() != config.getTimeline()
        || report.finalEpoch() != cut.epoch()) {
      throw listing.createRefusal(
          "follows cut "
              + report.finalEpoch()
              + " of timeline "
              + report.timeline()
              + " of cluster "
              + report.clusterId());
    }
    if (report.includesValues() != includesValues) {
      throw listing.createRefusal(
          "was written " + (includesValues ? "without" : "with") + " --values");
    }
    for (SourceSummary summary : report.sources()) {
      if (sources.stream().noneMatch(source -> source.name().equals(summary.source()))) {
        throw listing.createRefusal(
            "has source '" + summary.source() + "', which this configuration lacks");
      }
      if (summary.coverage().state() != State.ABSENT
          && inputsBySource.put(
                  summary.source(),
                  (values, visitor) -> listing.scanWrites(summary, values, visitor))
              != null) {
        throw new UsageException(
            "two --merge directories list source '"
                + summary.source()
                + "'; pass one for each host");
      }
    }
  }

  /**
   * Writes the list and its summary into {@code outputDirectory}, which must be absent or empty.
   */
  public StrandedReport writeListing(Path outputDirectory) throws IOException {
    ListingDirectory listing = ListingDirectory.create(disk, outputDirectory);
    sources.forEach(source -> inputsBySource.computeIfAbsent(source.name(), _ -> openLog(source)));
    StrandedReport report;
    try (OutputStream output = listing.openWrites();
        TransactionIndex transactions = new TransactionIndex(listing.getIndexDirectory())) {
      for (SourceTopology source : sources) {
        if (TransactionIndex.hasTransactions(source)
            && getInput(source).scanWrites(null, transactions::addWrite).state()
                != State.COMPLETE) {
          transactions.markIncomplete();
        }
      }
      List<SourceSummary> summaries = new ArrayList<>();
      for (SourceTopology source : sources) {
        LineWriter writer = new LineWriter(transactions, output);
        summaries.add(
            writer.createSummary(
                source.name(),
                getInput(source).scanWrites(includesValues ? listing : null, writer)));
      }
      report = createReport(summaries, transactions);
    }
    listing.finishListing(report);
    return report;
  }

  private WriteSource getInput(SourceTopology source) {
    WriteSource input = requireNonNull(inputsBySource.get(source.name()));
    return (values, visitor) ->
        cut.verifyCoverage(config.getTimeline(), source.name(), input.scanWrites(values, visitor));
  }

  private WriteSource openLog(SourceTopology source) {
    if (config.listSources(StandinConfig.class).stream()
        .noneMatch(standin -> standin.name().equals(source.name()))) {
      return createEmptySource(
          State.ABSENT, "the backup covered it, but this configuration has no such [[standin]]");
    }
    StandinConfig standin = config.getSource(source.name(), StandinConfig.class);
    Path directory = standin.dataDirectory();
    try {
      if (!DataDirectory.readIdentity(disk, directory)
          .equals(Optional.of(config.getIdentity(standin)))) {
        return createEmptySource(
            State.ABSENT,
            directory
                + " does not contain its data; run this command on its host, and pass that output"
                + " to --merge");
      }
      LogRange range = LogRange.locateCut(disk, config, standin, cut);
      return (values, visitor) ->
          new LogScan(disk, source, directory, range, cut.epoch()).scanWrites(values, visitor);
    } catch (IOException e) {
      return createEmptySource(State.INCOMPLETE, "cannot read it: " + e);
    }
  }

  private static WriteSource createEmptySource(State state, String problem) {
    return (_, _) -> new Coverage(state, null, null, List.of(problem), List.of());
  }

  private StrandedReport createReport(List<SourceSummary> summaries, TransactionIndex transactions)
      throws IOException {
    List<String> problems =
        transactions.getPartialCount() == 0
            ? List.of()
            : List.of(
                transactions.getPartialCount()
                    + " committed transactions have rows on more shards than are listed");
    return new StrandedReport(
        StrandedReport.FORMAT_VERSION,
        config.clusterId(),
        config.getTimeline(),
        cut.epoch(),
        cut.topology() != null,
        includesValues,
        problems.isEmpty()
            && summaries.stream().allMatch(summary -> summary.coverage().state() == State.COMPLETE),
        problems,
        summaries,
        transactions.countOutcomes());
  }

  /** Writes and counts the lines of one source. */
  private static final class LineWriter implements WriteSource.Visitor {
    private final TransactionIndex transactions;
    private final OutputStream output;
    private long lineCount;
    private long lostCount;
    private long lostBytes;
    private long unknownCount;
    private @Nullable Instant firstLostAt;
    private @Nullable Instant lastLostAt;

    LineWriter(TransactionIndex transactions, OutputStream output) {
      this.transactions = transactions;
      this.output = output;
    }

    @Override
    public void visitWrite(StrandedWrite unclassified) throws IOException {
      StrandedWrite write = transactions.classifyWrite(unclassified).orElse(null);
      if (write == null) {
        return;
      }
      output.write(Json.MAPPER.writeValueAsBytes(write));
      output.write('\n');
      lineCount++;
      if (write.effect() == Effect.UNKNOWN) {
        unknownCount++;
      } else if (write.effect() == Effect.LOST) {
        lostCount++;
        lostBytes += write.change().size();
        Instant timestamp = write.origin().timestamp();
        firstLostAt =
            firstLostAt == null || timestamp.isBefore(firstLostAt) ? timestamp : firstLostAt;
        lastLostAt = lastLostAt == null || timestamp.isAfter(lastLostAt) ? timestamp : lastLostAt;
      }
    }

    SourceSummary createSummary(String source, Coverage coverage) {
      return new SourceSummary(
          source, coverage, lineCount, lostCount, lostBytes, unknownCount, firstLostAt, lastLostAt);
    }
  }
}
