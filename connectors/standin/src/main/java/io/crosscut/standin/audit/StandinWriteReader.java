package io.crosscut.standin.audit;

import io.crosscut.connector.audit.Coverage;
import io.crosscut.connector.audit.StrandedWrite;
import io.crosscut.connector.audit.StrandedWriteReader;
import io.crosscut.connector.audit.WriteSource;
import io.crosscut.connector.config.ClusterView;
import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.SourceTopology;
import io.crosscut.platform.Disk;
import io.crosscut.platform.codec.Json;
import io.crosscut.platform.storage.DataDirectory;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.standin.DirectoryLayout;
import io.crosscut.standin.StandinConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/**
 * Reads the stranded writes from the stand-ins' logs, and derives the outcomes of their
 * transactions.
 */
public final class StandinWriteReader implements StrandedWriteReader {
  private final Disk disk = new SystemDisk();
  private final ClusterView cluster;
  private final TransactionIndex transactions;

  public StandinWriteReader(ClusterView cluster, Path temporaryDirectory) throws IOException {
    this.cluster = cluster;
    transactions = new TransactionIndex(temporaryDirectory);
  }

  @Override
  public WriteSource openLog(SourceTopology source, FinalMarkers markers) throws IOException {
    StandinConfig standin = cluster.getSource(source.name(), StandinConfig.class);
    Path directory = standin.dataDirectory();
    if (!DataDirectory.readIdentity(disk, directory)
        .map(standin.getIdentity(cluster)::isCompatibleWith)
        .orElse(false)) {
      return WriteSource.createEmpty(
          Coverage.State.ABSENT,
          directory
              + " does not contain its data; run this command on its host, and pass that output to"
              + " --merge");
    }
    LogRange range = LogRange.locateCut(disk, standin, markers);
    SourceTopology stored = DirectoryLayout.orderStreams(disk, directory, source);
    return (values, visitor) ->
        new LogScan(disk, stored, directory, range, markers.epoch()).scanWrites(values, visitor);
  }

  @Override
  public List<String> compareMarkers(
      Coverage coverage, @Nullable Marker marker, @Nullable Marker shippedMarker) {
    List<String> problems = new ArrayList<>();
    if (marker != null
        && coverage.marker() == null
        && coverage.state() == Coverage.State.COMPLETE) {
      problems.add(LogRange.describeMissingRecords(marker));
    }
    if (marker != null
        && coverage.marker() != null
        && !LogRange.formatMarker(marker).equals(coverage.marker())) {
      problems.add("its agent's journal does not match the marker of cut " + marker.epoch());
    }
    JsonNode log = coverage.log();
    if (shippedMarker != null
        && log != null
        && !log.isNull()
        && !containsMarker(log, shippedMarker)) {
      problems.add(LogRange.describeMissingRecords(shippedMarker));
    }
    return problems;
  }

  /** A damaged summary proves nothing. */
  private static boolean containsMarker(JsonNode log, Marker marker) {
    try {
      return Json.MAPPER.treeToValue(log, LogExtent.class).containsMarker(marker);
    } catch (JacksonException _) {
      return false;
    }
  }

  @Override
  public void indexWrites(SourceTopology source, WriteSource writes) throws IOException {
    if (TransactionIndex.hasTransactions(source)
        && writes.scanWrites(null, transactions::addWrite).state() != Coverage.State.COMPLETE) {
      transactions.markIncomplete();
    }
  }

  @Override
  public void indexDroppedRecords(SourceTopology source, DroppedRecords records)
      throws IOException {
    if (TransactionIndex.hasTransactions(source)
        && !records.scanRecords(
            source.name(),
            (streamIndex, bytes, offset, length) -> {
              Optional<StrandedWrite.Transaction> decided =
                  RecordDecoder.findDecision(
                      source.streams().get(streamIndex), bytes, offset, length);
              if (decided.isPresent()) {
                transactions.addDroppedDecision(decided.get());
              }
            })) {
      transactions.markDroppedDecisionsIncomplete();
    }
  }

  @Override
  public Optional<StrandedWrite> classifyWrite(StrandedWrite write) throws IOException {
    return transactions.classifyWrite(write);
  }

  @Override
  public List<String> listProblems() {
    List<String> problems = new ArrayList<>();
    if (transactions.getPartialCount() > 0) {
      problems.add(
          transactions.getPartialCount()
              + " committed transactions have rows on more shards than are listed");
    }
    if (transactions.hasUnknownDecision()) {
      problems.add(
          "the cuts that the rewind has dropped have expired, so it is unknown whether the promoted"
              + " cut has the decisions of some transactions");
    }
    return problems;
  }

  @Override
  public List<TransactionCount> countOutcomes() throws IOException {
    return transactions.countOutcomes();
  }

  @Override
  public void close() throws IOException {
    transactions.close();
  }
}
