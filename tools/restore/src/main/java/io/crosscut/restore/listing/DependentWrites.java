package io.crosscut.restore.listing;

import io.crosscut.admin.CatalogClient;
import io.crosscut.admin.ClusterStatus.SourceStatus;
import io.crosscut.admin.DeltaReader;
import io.crosscut.admin.TaskScope;
import io.crosscut.connector.Connectors;
import io.crosscut.connector.external.CutClosure;
import io.crosscut.connector.source.Dependency;
import io.crosscut.connector.source.LogPosition;
import io.crosscut.connector.source.Marker;
import io.crosscut.platform.system.SystemClock;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.frame.DeltaManifest;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.message.CatalogProtocol.Delta;
import io.crosscut.protocol.message.CatalogProtocol.ReadFrames;
import io.crosscut.protocol.topology.Generation;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.protocol.topology.Topology;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Lists the writes of other sources that can depend on what {@code lostSource} had after its marker
 * {@code restoredEpoch}.
 *
 * <p>A delta logs the dependencies that are new on each connection, without naming their records.
 * So a dependent write is in a delta that logs a lost dependency, or follows one: on the same
 * connection, or through a chain of writes. By rule 2 its epoch is at least that delta's, so the
 * list has every write from the first such epoch on.
 *
 * @param isLossPending the newest generation is lost too, although the topology may lack its break
 */
public record DependentWrites(
    ClusterConfig config,
    CatalogClient catalog,
    DeltaReader reader,
    SourceHistory lostSource,
    long restoredEpoch,
    boolean isLossPending) {
  private static final int MAX_CONCURRENT_READS = 64;

  private List<SourceHistory> listOtherSources() throws IOException {
    return catalog.getTopology().sources().stream()
        .filter(
            source ->
                source.timeline() == lostSource.timeline()
                    && !source.getName().equals(lostSource.getName()))
        .toList();
  }

  /** Returns the other sources' deltas from {@code firstEpoch} on that two standbys have. */
  public List<StoredDeltas> listLaterDeltas(long firstEpoch, long maxEpoch) throws IOException {
    Map<String, Long> replicatedEpochs =
        catalog.getStatus().sources().stream()
            .collect(Collectors.toMap(SourceStatus::name, SourceStatus::replicatedEpoch));
    IntervalSet savedEpochs = catalog.readWatermark().watermark().savedEpochs();
    List<StoredDeltas> ranges = new ArrayList<>();
    for (SourceHistory source : listOtherSources()) {
      ranges.addAll(
          StoredDeltas.listDeltas(
              reader,
              source,
              savedEpochs,
              firstEpoch,
              Math.min(maxEpoch, replicatedEpochs.getOrDefault(source.getName(), 0L))));
    }
    return ranges;
  }

  /** Writes the dependents up to {@code maxEpoch} to {@code file}. */
  public WriteList writeFile(Path file, long maxEpoch) throws IOException {
    List<StoredDeltas> ranges = listLaterDeltas(restoredEpoch + 1, maxEpoch);
    Map<String, Set<Long>> loggedEpochsBySource = new HashMap<>();
    long firstEpoch =
        logsDependencies()
            ? findFirstDependentEpoch(ranges, loggedEpochsBySource)
            : restoredEpoch + 1;
    return WriteList.writeFile(
            reader,
            ranges.stream()
                .filter(range -> range.epochs().last() >= firstEpoch)
                .map(
                    range ->
                        new StoredDeltas(
                            range.source(),
                            range.sequence(),
                            new IntervalSet.Range(
                                Math.max(firstEpoch, range.epochs().first()),
                                range.epochs().last())))
                .toList(),
            (source, epoch) ->
                loggedEpochsBySource.getOrDefault(source, Set.of()).contains(epoch)
                    ? "logged"
                    : "possible",
            /* isFinal= */ false,
            file)
        .addSeedings(listOtherSources(), IntervalSet.ofRange(restoredEpoch + 1, maxEpoch));
  }

  /** The dependencies of an external service are checked by the closure, and are not stored. */
  private boolean logsDependencies() {
    // The source is not closed, because no method may precede isReady.
    return !(Connectors.getBySource(lostSource.definition())
            .createSource(() -> config, lostSource.getName(), new SystemClock(), new SystemDisk())
        instanceof CutClosure);
  }

  /** Also counts an untracked write, which can have any dependency (rule 22). */
  private long findFirstDependentEpoch(
      List<StoredDeltas> ranges, Map<String, Set<Long>> loggedEpochsBySource) throws IOException {
    Predicate<Dependency> isLost = createLossPredicate();
    long firstEpoch = Long.MAX_VALUE;
    for (StoredDeltas range : ranges) {
      Set<Long> loggedEpochs =
          loggedEpochsBySource.computeIfAbsent(range.source().getName(), _ -> new HashSet<>());
      for (long epoch = range.epochs().first(); epoch <= range.epochs().last(); ) {
        List<Delta> page = reader.readDeltas(range.sequence(), epoch, range.epochs().last());
        epoch += page.size();
        List<DeltaManifest> manifests =
            page.stream()
                .map(Delta::manifest)
                .filter(manifest -> manifest.recordCount() > 0)
                .toList();
        List<Boolean> verdicts =
            TaskScope.mapInParallel(
                manifests,
                MAX_CONCURRENT_READS,
                manifest -> readDependencies(range.sequence(), manifest).stream().anyMatch(isLost));
        for (int index = 0; index < manifests.size(); index++) {
          DeltaManifest manifest = manifests.get(index);
          if (verdicts.get(index)) {
            loggedEpochs.add(manifest.getEpoch());
          }
          if (verdicts.get(index) || manifest.countUntrackedWrites().deltaCount() > 0) {
            firstEpoch = Math.min(firstEpoch, manifest.getEpoch());
          }
        }
      }
    }
    return firstEpoch;
  }

  private Predicate<Dependency> createLossPredicate() throws IOException {
    Generation generation = lostSource.getGenerationAt(restoredEpoch);
    Marker marker =
        reader
            .readDeltas(lostSource.getSequence(generation), restoredEpoch, restoredEpoch)
            .getFirst()
            .manifest()
            .markerEntry()
            .marker();
    long position = LogPosition.fromMarker(marker).offset();
    // Each break starts a new log, whose positions are not comparable with the marker's.
    List<Long> logEndEpochs =
        Stream.concat(
                lostSource.breaks().stream()
                    .filter(loss -> loss.generation() >= generation.firstEpoch())
                    .map(
                        loss ->
                            lostSource
                                .getEpochsOf(lostSource.getGenerationAt(loss.generation()))
                                .getLast()),
                isLossPending ? Stream.of(Topology.MAX_EPOCH) : Stream.empty())
            .toList();
    long restoredLogEndEpoch = logEndEpochs.stream().min(Long::compare).orElse(Topology.MAX_EPOCH);
    long lastLostEpoch = logEndEpochs.stream().max(Long::compare).orElse(Topology.MAX_EPOCH);
    return dependency ->
        dependency.source().equals(lostSource.getName())
            && dependency.proof().epoch() <= lastLostEpoch
            && (dependency.proof().epoch() > restoredLogEndEpoch
                || !dependency.proof().precedesCut(restoredEpoch, position));
  }

  private List<Dependency> readDependencies(SequenceId sequence, DeltaManifest manifest)
      throws IOException {
    return DeltaManifest.decodeDependencies(
        reader
            .readFrames(
                new ReadFrames(sequence, manifest.getEpoch(), manifest.getManifestSet(), 0, 1))
            .getFirst());
  }
}
