package io.crosscut.audit.stranded;

import io.crosscut.admin.CatalogClient;
import io.crosscut.admin.CutCaveats;
import io.crosscut.admin.RestorableCuts;
import io.crosscut.admin.SavedHistory;
import io.crosscut.admin.UnsavedMarkerReader;
import io.crosscut.connector.audit.Coverage;
import io.crosscut.connector.audit.StrandedWriteReader;
import io.crosscut.connector.config.SourceConfig;
import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.SourceTopology;
import io.crosscut.platform.UsageException;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.topology.HistoryBreak;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.protocol.topology.Topology;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The cut at which a promotion ended a timeline.
 *
 * @param epoch 0 if the timeline saved no cut
 * @param promotedEpoch the cut that the promotion restored, which can be an earlier timeline's
 * @param topology null if the standbys were not asked
 * @param markersBySource empty if the standbys were not asked, or the cut has expired
 * @param shippedMarkersBySource the later markers and ends of the log that a standby has
 * @param breaks those that flag the cut
 */
public record FinalCut(
    long epoch,
    long promotedEpoch,
    @Nullable Topology topology,
    Map<String, Marker> markersBySource,
    Map<String, List<Marker>> shippedMarkersBySource,
    List<HistoryBreak> breaks) {
  /** Returns a cut whose markers must come from the agents' journals. */
  public static FinalCut fromEpoch(long epoch) {
    return new FinalCut(epoch, epoch, null, Map.of(), Map.of(), List.of());
  }

  /** Asks the standbys, or throws a {@link UsageException} unless {@code timeline} ended there. */
  public static FinalCut readFrom(CatalogClient catalog, int timeline) throws IOException {
    SavedHistory history = SavedHistory.readFrom(catalog);
    if (!history.hasEnded(timeline) || history.startsAfter(timeline)) {
      throw new UsageException(
          "these standbys know no promotion that ended timeline "
              + timeline
              + "; run 'crosscut promote' first, and pass the old primary's configuration here");
    }
    long epoch = history.findNewestEpoch(timeline);
    Map<String, Marker> markersBySource = new HashMap<>();
    RestorableCuts cuts = catalog.readRestorableCuts();
    if (cuts.getRestorableEpochs().contains(epoch)) {
      for (SourceHistory source : history.topology().listSourcesAt(epoch)) {
        markersBySource.put(
            source.getName(),
            catalog
                .getDeltaReader()
                .readDeltas(source.getSequenceAt(epoch), epoch, epoch)
                .getFirst()
                .manifest()
                .markerEntry()
                .marker());
      }
    }
    return new FinalCut(
        epoch,
        IntStream.rangeClosed(1, timeline).mapToLong(history::findNewestEpoch).max().orElse(0),
        history.topology(),
        markersBySource,
        UnsavedMarkerReader.readNewestMarkers(catalog, history.topology(), timeline, epoch),
        cuts.flags().listBreaks(epoch));
  }

  /** Returns the sources of {@code config}, and any others that the backup had on its timeline. */
  List<SourceTopology> listSources(ClusterConfig config) {
    Map<String, SourceTopology> sourcesByName = new TreeMap<>();
    if (topology != null) {
      topology.sources().stream()
          .filter(source -> source.timeline() == config.getTimeline())
          .forEach(source -> sourcesByName.put(source.getName(), source.definition()));
    }
    for (SourceConfig source : config.sources()) {
      sourcesByName.merge(
          source.name(),
          source.toSourceTopology(),
          (stored, configured) ->
              stored.streams().size() < configured.streams().size() ? configured : stored);
    }
    return List.copyOf(sourcesByName.values());
  }

  /** Returns whether the cut is known to contain nothing of the log of {@code source}. */
  private boolean excludesSource(String source) {
    return topology != null
        && topology.listSourcesAt(epoch).stream()
            .noneMatch(stored -> stored.getName().equals(source));
  }

  /**
   * Returns whether a list that was made with {@code --cut listedEpoch} follows this cut. For a
   * timeline without a saved cut, {@code promote} prints the final cut of the preceding one.
   */
  boolean matchesListedEpoch(long listedEpoch) {
    return listedEpoch == epoch || (epoch == 0 && listedEpoch == promotedEpoch);
  }

  /**
   * Returns the markers of {@code source}, given those that its agent has journaled.
   *
   * @param startsAfterCut whether the source's host shows that no cut up to this one has its log
   * @param isSeparateBackup whether the timeline may have counted its epochs from 1 again
   */
  StrandedWriteReader.FinalMarkers findMarkers(
      String source,
      boolean startsAfterCut,
      boolean isSeparateBackup,
      @Nullable Marker journaledMarker,
      @Nullable Marker lastMarker) {
    Marker marker = markersBySource.get(source);
    return new StrandedWriteReader.FinalMarkers(
        epoch,
        topology == null ? startsAfterCut : excludesSource(source),
        marker == null ? journaledMarker : marker,
        lastMarker,
        topology == null && isSeparateBackup);
  }

  /** Adds the problems that only the standbys know, and so a list that was made offline lacks. */
  Coverage verifyCoverage(
      int timeline, String source, Coverage coverage, StrandedWriteReader reader) {
    Marker marker = markersBySource.get(source);
    List<String> problems = new ArrayList<>(reader.compareMarkers(coverage, marker, null));
    shippedMarkersBySource.getOrDefault(source, List.of()).stream()
        .flatMap(shipped -> reader.compareMarkers(coverage, null, shipped).stream())
        .findFirst()
        .ifPresent(problems::add);
    if (excludesSource(source) && coverage.marker() != null) {
      problems.add("its list starts at a marker, but the final cut contains nothing of its log");
    }
    listLaterBreaks(timeline, source)
        .forEach(
            loss ->
                problems.add(
                    "it lost acknowledged writes before the failover (" + loss.detail() + ")"));
    List<HistoryBreak> ownBreaks =
        breaks.stream().filter(loss -> loss.source().equals(source)).toList();
    return (excludesSource(source) ? coverage.confirmStart() : coverage)
        .addFindings(problems, CutCaveats.create(ownBreaks, List.of(), false).listWarnings(epoch));
  }

  private List<HistoryBreak> listLaterBreaks(int timeline, String source) {
    return Stream.ofNullable(topology)
        .flatMap(stored -> stored.findSource(timeline, source).stream())
        .flatMap(
            history ->
                history.breaks().stream()
                    .filter(
                        historyBreak ->
                            excludesSource(source)
                                || historyBreak.generation()
                                    >= history.getGenerationAt(epoch).firstEpoch()))
        .toList();
  }
}
