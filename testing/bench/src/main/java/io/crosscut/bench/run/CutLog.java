package io.crosscut.bench.run;

import io.crosscut.admin.CatalogClient;
import io.crosscut.admin.Cut;
import io.crosscut.admin.DeltaReader;
import io.crosscut.admin.RestorableCuts;
import io.crosscut.admin.RestorePlan;
import io.crosscut.bench.services.Services;
import io.crosscut.bench.workload.check.Observations;
import io.crosscut.bench.workload.check.Observations.CutMarkers;
import io.crosscut.platform.UsageException;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.message.CatalogProtocol;
import io.crosscut.protocol.message.CutFlags;
import io.crosscut.protocol.message.LostCuts;
import io.crosscut.protocol.message.Retention;
import io.crosscut.protocol.topology.HistoryBreak;
import io.crosscut.protocol.topology.Topology;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The saved cuts as they were first listed, and their gaps and expiry. Thread-safe. */
final class CutLog {
  private final Supplier<CatalogClient> catalog;
  private final Duration retention;
  private final Services services;
  private final NavigableMap<Long, Cut> cuts = new TreeMap<>();
  private final List<Observations.Expiry> expiries = new ArrayList<>();
  private final EpochRecordCheck epochRecords = new EpochRecordCheck();
  private boolean hasSeededFirstCut;
  private Topology topology = Topology.NONE;
  private RestorableCuts restorable =
      new RestorableCuts(IntervalSet.EMPTY, Retention.NONE, CutFlags.NONE, LostCuts.NONE, false);

  CutLog(Supplier<CatalogClient> catalog, Duration retention, Services services) {
    this.services = services;
    this.catalog = catalog;
    this.retention = retention;
  }

  /** Lists the new cuts if two standbys answer. The checker counts cuts that are never listed. */
  synchronized RestorableCuts refreshCuts() {
    if (!tryListNewCuts()) {
      // Its oldest cuts may have expired meanwhile, as they would again in the next call.
      var _ = tryListNewCuts();
    }
    return restorable;
  }

  private boolean tryListNewCuts() {
    try {
      RestorableCuts latest = catalog.get().readRestorableCuts();
      if (!latest.confirmed()) {
        return false;
      }
      IntervalSet vanished =
          restorable.getRestorableEpochs().subtract(latest.getRestorableEpochs());
      if (!vanished.isEmpty()) {
        expiries.add(
            new Observations.Expiry(vanished.getLast(), System.nanoTime() - retention.toNanos()));
      }
      restorable = latest;
      topology = catalog.get().getTopology();
      long firstEpoch =
          Math.max(latest.retention().floorEpoch(), cuts.isEmpty() ? 1 : cuts.lastKey() + 1);
      for (IntervalSet.Range range :
          latest.savedEpochs().subtract(IntervalSet.ofRange(0, firstEpoch - 1)).listRanges()) {
        compareEpochRecords(range);
        catalog
            .get()
            .listCuts(range.first(), range.last())
            .forEach(cut -> cuts.put(cut.epoch(), cut));
      }
      return true;
    } catch (IOException | UsageException _) {
      return false;
    }
  }

  /** Returns the last epoch of the generation that {@code historyBreak} has ended. */
  synchronized long findLastEpochBefore(HistoryBreak historyBreak) {
    long lastEpoch =
        topology
            .getEpochsOf(
                new SequenceId(
                    historyBreak.source(), topology.timeline(), historyBreak.generation(), 0))
            .getLast();
    if (lastEpoch < Math.max(1, historyBreak.lastClosedEpoch())) {
      throw new IllegalStateException(
          historyBreak + " contradicts its generation, which ends at epoch " + lastEpoch);
    }
    return lastEpoch;
  }

  /** Returns whether the first listed cuts start from a snapshot of a source. */
  synchronized boolean hasSeededFirstCut() {
    return hasSeededFirstCut;
  }

  synchronized RestorableCuts getRestorableCuts() {
    return restorable;
  }

  synchronized Optional<CutMarkers> findMarkers(long epoch) {
    return Optional.ofNullable(cuts.get(epoch)).map(cut -> toMarkers(cut, null));
  }

  /** Returns the cuts, oldest first. */
  synchronized List<Cut> listCuts() {
    return List.copyOf(cuts.values());
  }

  synchronized List<Observations.Expiry> listExpiries() {
    return List.copyOf(expiries);
  }

  /** Returns the epochs for which two agents journaled different records. */
  synchronized List<Long> listConflictingEpochs() {
    return epochRecords.listConflictingEpochs();
  }

  /** Returns the ranges between the first and the last saved cut that were never saved. */
  synchronized List<Observations.Gap> listGaps() {
    return listAbsentRanges(restorable.savedEpochs()).stream()
        .filter(gap -> gap.firstEpoch() > 1)
        .toList();
  }

  /**
   * Returns the ranges that the catalog no longer has to list, because they are gaps or expired.
   */
  synchronized List<Observations.Gap> listUnrestorableRanges() {
    return listAbsentRanges(restorable.getRestorableEpochs());
  }

  /** Lists the retained cuts again, and returns the epochs whose markers or hash chains differ. */
  synchronized List<Long> findChangedCuts() throws IOException {
    RestorableCuts latest = catalog.get().readRestorableCuts();
    long floorEpoch = latest.retention().floorEpoch();
    List<Long> changedEpochs = new ArrayList<>();
    try {
      for (IntervalSet.Range range :
          latest.savedEpochs().subtract(IntervalSet.ofRange(0, floorEpoch - 1)).listRanges()) {
        catalog.get().listCuts(range.first(), range.last()).stream()
            .filter(cut -> !cut.streams().equals(cuts.getOrDefault(cut.epoch(), cut).streams()))
            .forEach(cut -> changedEpochs.add(cut.epoch()));
      }
    } catch (IOException | UsageException e) {
      if (catalog.get().readRestorableCuts().retention().floorEpoch() == floorEpoch) {
        throw e;
      }
      return findChangedCuts();
    }
    return changedEpochs;
  }

  CutMarkers toMarkers(Cut cut, @Nullable Long endedNanos) {
    return new CutMarkers(cut.epoch(), services.readMarkerPositions(cut), endedNanos);
  }

  private void compareEpochRecords(IntervalSet.Range range) throws IOException {
    DeltaReader deltas = catalog.get().getDeltaReader();

    for (RestorePlan.SourcePlan source : catalog.get().planRestore(range.last()).sources()) {
      hasSeededFirstCut |= cuts.isEmpty() && source.ranges().getFirst().sequence().isBase();
      SequenceId sequence = source.ranges().getLast().sequence().getDeltas();
      long epoch = Math.max(range.first(), sequence.generation());
      while (epoch <= range.last()) {
        for (CatalogProtocol.Delta delta : deltas.readDeltas(sequence, epoch, range.last())) {
          epochRecords.addRecord(epoch++, delta.manifest().markerEntry().nextEpoch());
        }
      }
    }
  }

  private static List<Observations.Gap> listAbsentRanges(IntervalSet epochs) {
    return IntervalSet.ofRange(1, epochs.getLast()).subtract(epochs).listRanges().stream()
        .map(range -> new Observations.Gap(range.first(), range.last()))
        .toList();
  }
}
