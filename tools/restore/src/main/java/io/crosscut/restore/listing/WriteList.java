package io.crosscut.restore.listing;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.crosscut.admin.DeltaReader;
import io.crosscut.connector.Connectors;
import io.crosscut.connector.audit.StrandedWrite.Change;
import io.crosscut.connector.audit.WriteDecoding;
import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.SourceTopology;
import io.crosscut.platform.codec.Json;
import io.crosscut.platform.storage.AtomicFiles;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.restore.DeltaScanner;
import java.io.BufferedOutputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The summary of a file that has one JSON line for each write of some deltas.
 *
 * @param problems why the file lacks writes; empty if it is complete
 */
public record WriteList(
    String file, long writeCount, List<SourceSummary> sources, List<String> problems) {
  /**
   * The deltas of one generation.
   *
   * @param writeCount null if the connector cannot list writes
   * @param endPosition the position of the first stream after {@code lastEpoch}
   */
  public record SourceSummary(
      String source,
      long firstEpoch,
      long lastEpoch,
      long recordCount,
      @Nullable Long writeCount,
      Object endPosition) {}

  /** Returns the {@code dependency} of the writes in one delta, or null to omit that field. */
  @FunctionalInterface
  public interface Classifier {
    @Nullable String classifyDelta(String source, long epoch);
  }

  record Line(
      String source,
      String service,
      String stream,
      long epoch,
      @JsonUnwrapped Change change,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String dependency) {}

  private record PrepareKey(String stream, String transactionId) {}

  private static final class RangeWriter implements DeltaScanner.Visitor {
    private final SourceTopology source;
    private final @Nullable WriteDecoding decoding;
    private final Classifier classifier;
    private final OutputStream output;
    private final Map<PrepareKey, List<Line>> openPrepares = new LinkedHashMap<>();
    private long recordCount;
    private long writeCount;

    RangeWriter(SourceTopology source, Classifier classifier, OutputStream output) {
      this.source = source;
      this.classifier = classifier;
      this.output = output;
      decoding =
          Connectors.getBySource(source) instanceof WriteDecoding capability ? capability : null;
    }

    @Override
    public void visitRecord(long epoch, int streamIndex, byte[] bytes, int offset, int length)
        throws IOException {
      recordCount++;
      if (decoding != null) {
        String stream = source.streams().get(streamIndex);
        String dependency = classifier.classifyDelta(source.name(), epoch);
        for (Change change : decoding.decodeWrites(stream, bytes, offset, length)) {
          writeLine(new Line(source.name(), source.service(), stream, epoch, change, dependency));
        }
        decoding
            .decodePrepares(stream, bytes, offset, length)
            .forEach(
                (id, changes) -> {
                  PrepareKey key = new PrepareKey(stream, id);
                  if (changes.isEmpty()) {
                    openPrepares.remove(key);
                  } else {
                    openPrepares.put(
                        key,
                        changes.stream()
                            .map(
                                change ->
                                    new Line(
                                        source.name(),
                                        source.service(),
                                        stream,
                                        epoch,
                                        change,
                                        dependency))
                            .toList());
                  }
                });
      }
    }

    /** Another stream can have committed such a transaction, and acknowledged it. */
    void writeOpenPrepares() throws IOException {
      for (List<Line> lines : openPrepares.values()) {
        for (Line line : lines) {
          writeLine(line);
        }
      }
    }

    private void writeLine(Line line) throws IOException {
      output.write(Json.MAPPER.writeValueAsBytes(line));
      output.write('\n');
      writeCount++;
    }
  }

  /**
   * Replaces {@code file} atomically with the writes of {@code ranges}.
   *
   * @param isFinal whether no later list can have the commit of a write that is only prepared
   */
  public static WriteList writeFile(
      DeltaReader reader,
      List<StoredDeltas> ranges,
      Classifier classifier,
      boolean isFinal,
      Path file)
      throws IOException {
    List<SourceSummary> summaries = new ArrayList<>();
    List<String> problems = new ArrayList<>();
    long writeCount = 0;
    Path temporaryFile = file.resolveSibling(file.getFileName() + AtomicFiles.TEMPORARY_SUFFIX);
    try (FileOutputStream stream = new FileOutputStream(temporaryFile.toFile())) {
      OutputStream output = new BufferedOutputStream(stream, 64 << 10);
      for (StoredDeltas range : ranges) {
        SourceTopology source = range.source().definition();
        long lastEpoch = range.epochs().last();
        RangeWriter writer = new RangeWriter(source, classifier, output);
        DeltaScanner.scanRecords(reader, range.sequence(), range.epochs(), writer);
        if (isFinal) {
          writer.writeOpenPrepares();
        }
        Marker marker =
            reader
                .readDeltas(range.sequence(), lastEpoch, lastEpoch)
                .getFirst()
                .manifest()
                .markerEntry()
                .marker();
        summaries.add(
            new SourceSummary(
                source.name(),
                range.epochs().first(),
                lastEpoch,
                writer.recordCount,
                writer.decoding == null ? null : writer.writeCount,
                Connectors.getBySource(source).describePosition(marker.positions().getFirst())));
        writeCount += writer.writeCount;
        if (writer.decoding == null && writer.recordCount > 0) {
          problems.add(
              "the connector of source '%s' cannot list its writes in the epochs %d to %d"
                  .formatted(source.name(), range.epochs().first(), lastEpoch));
        }
      }
      output.flush();
      stream.getFD().sync();
    }
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    return new WriteList(file.toString(), writeCount, summaries, problems);
  }

  WriteList addProblem(String problem) {
    return new WriteList(
        file, writeCount, sources, Stream.concat(problems.stream(), Stream.of(problem)).toList());
  }

  /** Adds a problem for each of {@code histories} that was seeded within {@code epochs}. */
  public WriteList addSeedings(List<SourceHistory> histories, IntervalSet epochs) {
    List<String> allProblems = new ArrayList<>(problems);
    for (SourceHistory source : histories) {
      source.generations().stream()
          .filter(
              generation -> !generation.startsEmpty() && epochs.contains(generation.firstEpoch()))
          .forEach(
              generation ->
                  allProblems.add(
                      "source '%s' was seeded at epoch %d, and writes that only its snapshot has are not listed"
                          .formatted(source.getName(), generation.firstEpoch())));
    }
    return new WriteList(file, writeCount, sources, allProblems);
  }
}
