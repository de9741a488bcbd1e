package io.crosscut.audit.stranded;

import static java.util.Objects.requireNonNull;

import io.crosscut.audit.stranded.StrandedReport.SourceSummary;
import io.crosscut.connector.Connector;
import io.crosscut.connector.Connectors;
import io.crosscut.connector.audit.Coverage;
import io.crosscut.connector.audit.Coverage.State;
import io.crosscut.connector.audit.StrandedWrite;
import io.crosscut.connector.audit.StrandedWrite.Effect;
import io.crosscut.connector.audit.StrandedWriteReader;
import io.crosscut.connector.audit.StrandedWriteReader.DroppedRecords;
import io.crosscut.connector.audit.StrandedWriteSupport;
import io.crosscut.connector.audit.WriteSource;
import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.SourceTopology;
import io.crosscut.platform.Disk;
import io.crosscut.platform.ResourceStack;
import io.crosscut.platform.UsageException;
import io.crosscut.platform.codec.Json;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.NodeConfig.AgentConfig;
import io.crosscut.protocol.epoch.EpochFeed;
import io.crosscut.protocol.marker.MarkerJournal;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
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
        || !cut.matchesListedEpoch(report.finalEpoch())) {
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
  public StrandedReport writeListing(Path outputDirectory, DroppedRecords droppedRecords)
      throws IOException {
    ListingDirectory listing = ListingDirectory.create(disk, outputDirectory);
    StrandedReport report;
    try (OutputStream output = listing.openWrites();
        ResourceStack resources = new ResourceStack()) {
      Map<Connector, StrandedWriteReader> readers = new LinkedHashMap<>();
      for (Connector connector :
          sources.stream().map(Connectors::getBySource).distinct().toList()) {
        readers.put(
            connector,
            resources.add(
                connector instanceof StrandedWriteSupport support
                    ? support.openWriteReader(config, listing.getTemporaryDirectory(connector))
                    : new UnsupportedReader()));
      }
      List<Input> inputs = new ArrayList<>();
      for (SourceTopology source : sources) {
        Input input =
            openInput(source, requireNonNull(readers.get(Connectors.getBySource(source))));
        input.reader.indexWrites(source, input.writes);
        inputs.add(input);
      }
      for (SourceTopology source : sources) {
        requireNonNull(readers.get(Connectors.getBySource(source)))
            .indexDroppedRecords(source, droppedRecords);
      }
      List<SourceSummary> summaries = new ArrayList<>();
      for (Input input : inputs) {
        LineWriter writer = new LineWriter(input.reader, output);
        summaries.add(
            writer.createSummary(
                input.sourceName,
                input.writes.scanWrites(includesValues ? listing : null, writer)));
      }
      report = createReport(summaries, readers.values());
    }
    listing.finishListing(report);
    return report;
  }

  private Input openInput(SourceTopology source, StrandedWriteReader reader) {
    WriteSource writes =
        inputsBySource.computeIfAbsent(source.name(), _ -> openLog(source, reader));
    return new Input(
        source.name(),
        reader,
        (values, visitor) ->
            cut.verifyCoverage(
                config.getTimeline(), source.name(), writes.scanWrites(values, visitor), reader));
  }

  private WriteSource openLog(SourceTopology source, StrandedWriteReader reader) {
    if (config.findSource(source.name()).isEmpty()) {
      return WriteSource.createEmpty(
          State.ABSENT,
          "the backup covered it, but this configuration has no such [["
              + Connectors.getBySource(source).getTableName()
              + "]]");
    }
    AtomicReference<@Nullable Marker> journaledMarker = new AtomicReference<>();
    AtomicReference<@Nullable Marker> lastMarker = new AtomicReference<>();
    Optional<AgentConfig> agent = config.findAgentOf(source.name());
    try {
      boolean isJournalIntact =
          agent.isEmpty()
              || MarkerJournal.scanEntries(
                  disk,
                  agent.get().dataDirectory(),
                  entry -> {
                    lastMarker.set(entry.marker());
                    // The entry before a generation has the position of a snapshot, not that of a
                    // cut.
                    if (entry.getEpoch() == cut.epoch() && entry.generation() <= cut.epoch()) {
                      journaledMarker.set(entry.marker());
                    }
                  });
      boolean startsAfterCut = agent.isPresent() && startsAfterCut(agent.get());
      WriteSource writes =
          reader.openLog(
              source,
              cut.findMarkers(
                  source.name(),
                  startsAfterCut,
                  agent.isPresent() && isSeparateBackup(agent.get()),
                  journaledMarker.get(),
                  lastMarker.get()));
      List<String> problems =
          isJournalIntact
              ? List.of()
              : List.of(
                  "its agent's marker journal is damaged, so a loss of records may be unnoticed");
      return (values, visitor) ->
          writes.scanWrites(values, visitor).addFindings(problems, List.of());
    } catch (IOException e) {
      return WriteSource.createEmpty(State.INCOMPLETE, "cannot read it: " + e);
    }
  }

  /** Returns whether the topology that {@code agent} stores adds its source after the cut. */
  private boolean startsAfterCut(AgentConfig agent) throws IOException {
    return EpochFeed.readStoredTopology(disk, agent.dataDirectory())
        .flatMap(topology -> topology.findSource(config.getTimeline(), agent.source()))
        .filter(source -> source.getFirstEpoch() > cut.epoch())
        .isPresent();
  }

  private boolean isSeparateBackup(AgentConfig agent) throws IOException {
    return config.getTimeline() > 1
        && EpochFeed.readStoredTopology(disk, agent.dataDirectory()).stream()
            .flatMap(topology -> topology.sources().stream())
            .noneMatch(source -> source.timeline() < config.getTimeline());
  }

  private StrandedReport createReport(
      List<SourceSummary> summaries, Collection<StrandedWriteReader> readers) throws IOException {
    List<String> problems = new ArrayList<>();
    List<StrandedWriteReader.TransactionCount> transactionCounts = new ArrayList<>();
    for (StrandedWriteReader reader : readers) {
      problems.addAll(reader.listProblems());
      transactionCounts.addAll(reader.countOutcomes());
    }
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
        transactionCounts);
  }

  private record Input(String sourceName, StrandedWriteReader reader, WriteSource writes) {}

  /** Makes the list incomplete for a connector without {@link StrandedWriteSupport}. */
  private static final class UnsupportedReader implements StrandedWriteReader {
    @Override
    public WriteSource openLog(SourceTopology source, FinalMarkers markers) {
      return WriteSource.createEmpty(State.INCOMPLETE, "its connector cannot list stranded writes");
    }

    @Override
    public List<String> compareMarkers(
        Coverage coverage, @Nullable Marker marker, @Nullable Marker shippedMarker) {
      return List.of();
    }

    @Override
    public void close() {}
  }

  /** Writes and counts the lines of one source. */
  private static final class LineWriter implements WriteSource.Visitor {
    private final StrandedWriteReader reader;
    private final OutputStream output;
    private long lineCount;
    private long lostCount;
    private long lostBytes;
    private long unknownCount;
    private @Nullable Instant firstLostAt;
    private @Nullable Instant lastLostAt;

    LineWriter(StrandedWriteReader reader, OutputStream output) {
      this.reader = reader;
      this.output = output;
    }

    @Override
    public void visitWrite(StrandedWrite unclassified) throws IOException {
      StrandedWrite write = reader.classifyWrite(unclassified).orElse(null);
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
