package io.crosscut.admin;

import io.crosscut.admin.RestorePlan.SourcePlan;
import io.crosscut.connector.source.SourceTopology;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.message.CatalogProtocol.Delta;
import io.crosscut.protocol.message.CatalogProtocol.StoredStart;
import io.crosscut.protocol.topology.HistoryBreak;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.protocol.topology.Topology;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Combines the sources' deltas and bases into cuts and restore plans. */
public final class CutReader {
  /** Asks any node for the newest state before one cut. */
  @FunctionalInterface
  interface StartReader {
    StoredStart readStart() throws IOException;
  }

  /**
   * The stored data of one source in a cut.
   *
   * @param topologyEpoch an epoch whose topology has the stream of every record in {@code ranges}
   */
  private record SourceRanges(List<DeltaRange> ranges, long topologyEpoch) {}

  private static final int MAX_CONCURRENT_SOURCES = 32;

  /** Bounds the manifests in memory. */
  private static final int CUTS_PER_PAGE = 512;

  private final HistoryReader deltas;
  private final Topology topology;

  public CutReader(HistoryReader deltas, Topology topology) {
    this.deltas = deltas;
    this.topology = topology;
  }

  public void readCuts(IntervalSet epochs, Consumer<Cut> cutConsumer) throws IOException {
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

  public RestorePlan planRestore(long epoch, List<HistoryBreak> breaks) throws IOException {
    return new RestorePlan(
        epoch,
        planSources(topology, deltas, sequence -> deltas.readStart(sequence, epoch), epoch),
        breaks);
  }

  /** Returns the sources of cut {@code epoch}. {@code starts} returns a sequence's start for it. */
  static List<SourcePlan> planSources(
      Topology topology,
      DeltaReader deltas,
      TaskScope.IoFunction<SequenceId, StoredStart> starts,
      long epoch)
      throws IOException {
    List<SourceRanges> storedSources =
        TaskScope.mapInParallel(
            topology.listSourcesAt(epoch),
            MAX_CONCURRENT_SOURCES,
            source ->
                readSourceRanges(
                    deltas, () -> starts.apply(source.getSequenceAt(epoch)), source, epoch));
    // Only one version of the topology, for all sources, is certain to be a valid configuration.
    long topologyEpoch =
        storedSources.stream().mapToLong(SourceRanges::topologyEpoch).reduce(epoch, Math::max);
    List<SourcePlan> plans = new ArrayList<>();
    for (SourceHistory source : topology.listSourcesAt(topologyEpoch)) {
      plans.add(
          new SourcePlan(
              source.getDefinitionAt(topologyEpoch),
              source.getFirstEpoch() <= epoch
                  ? storedSources.get(plans.size()).ranges()
                  : List.of(createEmptyRange(source))));
    }
    return plans;
  }

  private static SourceRanges readSourceRanges(
      DeltaReader deltas, StartReader starts, SourceHistory source, long epoch) throws IOException {
    List<DeltaRange> ranges = listRanges(deltas, starts, source.getSequenceAt(epoch), epoch);
    List<Long> firstEpochs = source.streamFirstEpochs();
    if (firstEpochs.getLast() <= epoch) {
      return new SourceRanges(ranges, epoch);
    }
    int usedCount =
        StreamUsage.countUsedStreams(
            deltas, ranges, source.getDefinitionAt(epoch).streams().size());
    return new SourceRanges(ranges, firstEpochs.get(usedCount - 1));
  }

  private static DeltaRange createEmptyRange(SourceHistory source) {
    long firstEpoch = source.getFirstEpoch();
    return new DeltaRange(
        source.getSequenceAt(firstEpoch), firstEpoch, firstEpoch - 1, new long[0]);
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
    return Stream.concat(
            start.layers().stream().map(DeltaRange::fromLayer),
            Stream.of(new DeltaRange(sequence, start.epoch() + 1, epoch, chains)))
        .toList();
  }
}
