package io.crosscut.admin;

import io.crosscut.admin.RestorePlan.SourcePlan;
import io.crosscut.connector.source.SourceTopology;
import io.crosscut.platform.UsageException;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.message.CatalogProtocol.Delta;
import io.crosscut.protocol.message.CatalogProtocol.StoredStart;
import io.crosscut.protocol.topology.HistoryBreak;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.protocol.topology.Topology;
import java.io.IOException;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** Combines the sources' deltas and bases into cuts and restore plans. */
final class CutReader {
  /** Asks any node for the newest state before one cut. */
  @FunctionalInterface
  interface StartReader {
    StoredStart readStart() throws IOException;
  }

  private static final int MAX_CONCURRENT_SOURCES = 32;

  /** Bounds the manifests in memory. */
  private static final int CUTS_PER_PAGE = 512;

  private final CatalogClient catalog;
  private final GroupRouter deltas;
  private final Topology topology;

  CutReader(CatalogClient catalog, GroupRouter deltas, Topology topology) {
    this.catalog = catalog;
    this.deltas = deltas;
    this.topology = topology;
  }

  void readCuts(IntervalSet epochs, Consumer<Cut> cutConsumer) throws IOException {
    for (IntervalSet.Range range : epochs.listRanges()) {
      for (long epoch = range.first(); epoch <= range.last(); ) {
        epoch += readPage(epoch, Math.min(range.last(), epoch + CUTS_PER_PAGE - 1), cutConsumer);
      }
    }
  }

  /** Reads at least one consecutive cut from {@code firstEpoch}, and returns their count. */
  private int readPage(long firstEpoch, long lastEpoch, Consumer<Cut> cutConsumer)
      throws IOException {
    List<SourceHistory> sources = topology.listSourcesAt(firstEpoch);
    // An added or reseeded source ends the page.
    long pageEnd =
        topology.listSequencesThrough(lastEpoch).stream()
            .mapToLong(sequence -> sequence.generation() - 1)
            .filter(epoch -> epoch >= firstEpoch)
            .min()
            .orElse(lastEpoch);
    List<List<Delta>> pages =
        TaskScope.mapInParallel(
            sources,
            MAX_CONCURRENT_SOURCES,
            source -> deltas.readDeltas(source.getSequenceAt(firstEpoch), firstEpoch, pageEnd));
    int cutCount = pages.stream().mapToInt(List::size).min().orElseThrow();
    for (int cutIndex = 0; cutIndex < cutCount; cutIndex++) {
      Map<SourceTopology, Delta> deltasBySource = new LinkedHashMap<>();
      for (int index = 0; index < sources.size(); index++) {
        deltasBySource.put(
            sources.get(index).getDefinitionAt(firstEpoch + cutIndex),
            pages.get(index).get(cutIndex));
      }
      cutConsumer.accept(Cut.combineDeltas(deltasBySource));
    }
    return cutCount;
  }

  RestorePlan planRestore(long epoch, List<HistoryBreak> breaks) throws IOException {
    List<SourceHistory> sources = topology.listSourcesAt(epoch);
    for (SourceHistory source : sources) {
      if (source.placement().assignments().stream()
          .allMatch(assignment -> catalog.listStandbys(assignment.group()).isEmpty())) {
        throw new UsageException(
            "source "
                + source.getName()
                + " cannot be read: "
                + CatalogClient.describeUnknownGroup(source.placement().getGroupAt(epoch)));
      }
    }
    return new RestorePlan(
        epoch,
        TaskScope.mapInParallel(
            sources,
            MAX_CONCURRENT_SOURCES,
            source ->
                new SourcePlan(
                    readDefinition(source, epoch),
                    listRanges(
                        deltas,
                        () -> deltas.readStart(source.getSequenceAt(epoch), epoch),
                        source.getSequenceAt(epoch),
                        epoch))),
        breaks);
  }

  /** A service that ran without an agent can have data in a stream before the stream was added. */
  private SourceTopology readDefinition(SourceHistory source, long epoch) throws IOException {
    if (source.streamFirstEpochs().getLast() <= epoch) {
      return source.definition();
    }
    return source.getFirstStreams(
        deltas
            .readDeltas(source.getSequenceAt(epoch), epoch, epoch)
            .getFirst()
            .manifest()
            .chains()
            .length);
  }

  /**
   * A compaction can replace the start between the two queries, or delete its delta during the
   * second. Only a start that fails twice is therefore unavailable.
   */
  static List<DeltaRange> listRanges(
      DeltaReader deltas, StartReader starts, SequenceId sequence, long epoch) throws IOException {
    Set<Long> failedStartEpochs = new HashSet<>();
    while (true) {
      StoredStart start = starts.readStart();
      try {
        return listRangesFrom(deltas, start, sequence, epoch);
      } catch (DataUnavailableException e) {
        if (!failedStartEpochs.add(start.epoch())) {
          throw e;
        }
      }
    }
  }

  private static List<DeltaRange> listRangesFrom(
      DeltaReader deltas, StoredStart start, SequenceId sequence, long epoch) throws IOException {
    long[] chains =
        start.epoch() < sequence.generation()
            ? new long[0]
            : deltas
                .readDeltas(sequence, start.epoch(), start.epoch())
                .getFirst()
                .manifest()
                .chains();
    DeltaRange deltaRange = new DeltaRange(sequence, start.epoch() + 1, epoch, chains);
    return start.partCount() == 0
        ? List.of(deltaRange)
        : List.of(
            new DeltaRange(sequence.getBaseAt(start.epoch()), 1, start.partCount(), new long[0]),
            deltaRange);
  }
}
