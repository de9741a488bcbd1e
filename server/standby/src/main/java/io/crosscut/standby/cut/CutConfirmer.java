package io.crosscut.standby.cut;

import io.crosscut.platform.codec.Hashes;
import io.crosscut.protocol.frame.DeltaManifest;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.marker.MarkerEntry;
import io.crosscut.protocol.message.EpochRecord;
import io.crosscut.protocol.message.GroupProtocol.Confirmation;
import io.crosscut.protocol.message.ReplicationProtocol.StoredCutRange;
import io.crosscut.protocol.message.Watermark;
import io.crosscut.protocol.topology.Topology;
import io.crosscut.standby.scrub.Scrubber;
import io.crosscut.standby.store.DurableState;
import io.crosscut.standby.store.GroupView;
import io.crosscut.standby.store.StoreEntry.DeltaEntry;
import io.crosscut.standby.store.StoreReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds the cuts whose share this node and one peer store with equal hashes (rule 10). For the disk
 * thread.
 */
public final class CutConfirmer {
  private record StoredCut(long hash, @Nullable EpochRecord ageEvidence) {}

  private static final int MAX_CACHED_EPOCHS = 64;

  private final StoreReader reader;
  private final NavigableMap<Long, Map<SequenceId, DeltaManifest>> recentManifests =
      new TreeMap<>();

  public CutConfirmer(StoreReader reader) {
    this.reader = reader;
  }

  /** Returns the cuts that can still become saved: newer ones of the node's own timeline. */
  public static IntervalSet findOpenEpochs(DurableState durableState) {
    Watermark watermark = durableState.getWatermark();
    Topology topology = durableState.getTopology();
    int timeline = durableState.getState().timeline();
    // Between the fence and the final watermark, the end of the old timeline is undecided.
    if (topology.sources().isEmpty()
        || topology.timeline() != timeline
        || (watermark.epoch() > 0 && watermark.timeline() != timeline)) {
      return IntervalSet.EMPTY;
    }
    long firstEpoch = Math.max(watermark.epoch() + 1, durableState.view().getFirstOpenEpoch());
    return IntervalSet.ofRange(firstEpoch, Topology.MAX_EPOCH).subtract(topology.getSkippedCuts());
  }

  /** Keeps the manifests of new deltas, so that saving a cut normally reads nothing. */
  public void addDeltas(List<DeltaEntry> entries) {
    for (DeltaEntry entry : entries) {
      DeltaManifest manifest = entry.delta().manifest();
      recentManifests
          .computeIfAbsent(manifest.getEpoch(), _ -> new HashMap<>())
          .put(entry.sequence(), manifest);
      if (recentManifests.size() > MAX_CACHED_EPOCHS) {
        recentManifests.pollFirstEntry();
      }
    }
  }

  /** Describes {@code candidates} to the peers. A hash covers one generation of each source. */
  List<StoredCutRange> createClaims(GroupView view, IntervalSet candidates) {
    List<StoredCutRange> claims = new ArrayList<>();
    for (IntervalSet.Range range : candidates.listRanges()) {
      for (long first = range.first(); first <= range.last(); ) {
        long last = Math.min(range.last(), view.findLastSimilarEpoch(first));
        Optional<StoredCut> cut = readCut(view, last);
        if (cut.isPresent()) {
          claims.add(new StoredCutRange(first, last, cut.get().hash(), IntervalSet.EMPTY));
        }
        first = last + 1;
      }
    }
    return claims;
  }

  /**
   * Acts like {@link #createClaims}, but also ends a claim with each range of {@code checkedCuts}
   * and at each later cached cut. So {@link #selectClaims} needs no disk when more cuts are
   * checked.
   */
  public List<StoredCutRange> createDivisibleClaims(
      GroupView view, IntervalSet candidates, IntervalSet checkedCuts) {
    List<StoredCutRange> claims =
        new ArrayList<>(createClaims(view, candidates.intersect(checkedCuts)));
    for (IntervalSet.Range range : candidates.subtract(checkedCuts).listRanges()) {
      long first = range.first();
      for (long last : recentManifests.subMap(first, true, range.last(), false).keySet()) {
        claims.addAll(createClaims(view, IntervalSet.ofRange(first, last)));
        first = last + 1;
      }
      claims.addAll(createClaims(view, IntervalSet.ofRange(first, range.last())));
    }
    claims.sort(Comparator.comparingLong(StoredCutRange::first));
    return claims;
  }

  /**
   * Returns those of the sorted {@code claims} that are within {@code checkedCuts}, merged, and
   * each with its part of {@code untrackedCuts}.
   */
  public static List<StoredCutRange> selectClaims(
      GroupView view,
      List<StoredCutRange> claims,
      IntervalSet checkedCuts,
      IntervalSet untrackedCuts) {
    List<StoredCutRange> selected = new ArrayList<>();
    for (StoredCutRange claim : claims) {
      if (checkedCuts.findFirstAbsent(claim.first()) > claim.last()) {
        boolean extendsPrevious =
            !selected.isEmpty()
                && selected.getLast().last() + 1 == claim.first()
                && view.findLastSimilarEpoch(selected.getLast().last()) >= claim.last();
        long first = extendsPrevious ? selected.removeLast().first() : claim.first();
        selected.add(
            new StoredCutRange(
                first,
                claim.last(),
                claim.hash(),
                untrackedCuts.intersect(IntervalSet.ofRange(first, claim.last()))));
      }
    }
    return selected;
  }

  /**
   * Returns the {@code candidates} of each claim whose hash equals this node's at the claim's last
   * cut. A claim that ends after {@code candidates} is ignored: the peer that is ahead confirms
   * this node's claim instead. A cut is untracked if its claim or {@code untrackedCuts} has it.
   */
  public Confirmation confirmClaims(
      GroupView view,
      IntervalSet candidates,
      List<StoredCutRange> claims,
      IntervalSet untrackedCuts) {
    Confirmation confirmation = Confirmation.NONE;
    for (StoredCutRange claim : claims) {
      if (candidates.contains(claim.last())) {
        Optional<StoredCut> cut =
            readCut(view, claim.last()).filter(stored -> stored.hash() == claim.hash());
        if (cut.isPresent()) {
          IntervalSet cuts = candidates.intersect(IntervalSet.ofRange(claim.first(), claim.last()));
          confirmation =
              confirmation.unite(
                  new Confirmation(
                      cuts,
                      cut.get().ageEvidence(),
                      untrackedCuts.unite(claim.untrackedCuts()).intersect(cuts)));
        }
      }
    }
    return confirmation;
  }

  /**
   * Returns empty if a manifest is damaged. The {@link Scrubber} finds that and starts its repair.
   */
  private Optional<StoredCut> readCut(GroupView view, long epoch) {
    long hash = 0;
    List<MarkerEntry> markers = new ArrayList<>();
    for (SequenceId sequence : view.listSequencesAt(epoch)) {
      DeltaManifest manifest = recentManifests.getOrDefault(epoch, Map.of()).get(sequence);
      if (manifest == null) {
        try (reader) {
          manifest = reader.readDelta(sequence, epoch).manifest();
        } catch (IOException damaged) {
          return Optional.empty();
        }
      }
      // A topology can skip closed markers of epochs before its own.
      if (manifest.markerEntry().findings() != null
          && manifest.context().topologyEpoch() > view.getTopology().epoch()) {
        return Optional.empty();
      }
      hash = Hashes.extendChain(hash, manifest.getChain());
      markers.add(manifest.markerEntry());
    }
    return Optional.of(new StoredCut(hash, MarkerEntry.findAgeEvidence(markers).orElse(null)));
  }
}
