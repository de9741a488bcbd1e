package io.crosscut.standby.cut;

import io.crosscut.platform.Clock;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.message.GroupProtocol.Confirmation;
import io.crosscut.protocol.message.GroupProtocol.GroupProgress;
import io.crosscut.protocol.message.ReplicationProtocol.PeerState;
import io.crosscut.protocol.message.ReplicationProtocol.StoredCutRange;
import io.crosscut.protocol.message.Retention;
import io.crosscut.protocol.message.Watermark;
import io.crosscut.protocol.topology.Topology;
import io.crosscut.protocol.topology.TopologyVersion;
import io.crosscut.standby.ingest.StoreInvariants;
import io.crosscut.standby.store.DurableState;
import io.crosscut.standby.store.NodeState;
import io.crosscut.standby.store.StoreEntry.DeltaEntry;
import io.crosscut.standby.store.StoreReader;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides that a cut is saved (rules 9, 10 and 20). Each cut passes these stages:
 *
 * <ol>
 *   <li>It is a <i>candidate</i> once the group's whole share of it is durable on this node.
 *   <li>It is <i>claimed</i> to the peers once its dependencies are checked ({@link
 *       #setCheckedCuts}).
 *   <li>It is <i>confirmed</i> once a peer's claim has this node's hash ({@link CutConfirmer}).
 *   <li>It is <i>saved</i> once a catalog node has the confirmation of every group ({@link
 *       CutCombiner}).
 * </ol>
 *
 * <p>The only other way into the watermark is {@link KnownMetadata#adoptWatermark}, for cuts that
 * another node has saved. A {@link Round} runs on the disk thread, and all else on the event loop.
 */
public final class CutSaver {
  /** The unsaved cuts after a batch. */
  public record RoundResult(
      IntervalSet candidates, List<StoredCutRange> claims, Confirmation confirmation) {}

  /** What a batch writes before its frames. */
  public record StoredMetadata(NodeState state, Topology topology, Retention retention) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(CutSaver.class);
  private static final long MAX_ANNOUNCEMENT_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Clock clock;
  private final BatchedStore store;
  private final KnownMetadata metadata;
  private final CutConfirmer confirmer;
  private final CutCombiner combiner = new CutCombiner();
  private final Map<String, PeerState> peers = new TreeMap<>();
  private final Map<String, GroupProgress> otherGroups = new TreeMap<>();
  private TopologyVersion checkedVersion = Topology.NONE.getVersion();
  private IntervalSet checkedCuts = IntervalSet.EMPTY;
  private IntervalSet untrackedCuts = IntervalSet.EMPTY;
  private RoundResult lastResult = new RoundResult(IntervalSet.EMPTY, List.of(), Confirmation.NONE);
  private long savedAtNanos;

  public CutSaver(Clock clock, BatchedStore store, KnownMetadata metadata, StoreReader reader) {
    this.clock = clock;
    this.store = store;
    this.metadata = metadata;
    confirmer = new CutConfirmer(reader);
    savedAtNanos = clock.getMonotonicNanos();
  }

  /** Returns the time since the durable saved epoch last changed, or else since the start. */
  public long getNanosSinceSavedCut() {
    return clock.getMonotonicNanos() - savedAtNanos;
  }

  /** Returns the stored cuts that are not known to be saved. */
  public List<StoredCutRange> getClaims() {
    return metadata.isDiskCurrent()
        ? CutConfirmer.selectClaims(
            store.getDurableState().view(),
            lastResult.claims(),
            getCheckedCandidates(),
            untrackedCuts)
        : List.of();
  }

  /** Returns the stored, unsaved cuts whose dependencies are checked (rule 20). */
  private IntervalSet getCheckedCandidates() {
    return store.getDurableState().getTopology().getVersion().equals(checkedVersion)
        ? lastResult.candidates().intersect(checkedCuts)
        : IntervalSet.EMPTY;
  }

  /** Returns the latest state of each connected peer. */
  public Map<String, PeerState> getPeerStates() {
    return Collections.unmodifiableMap(peers);
  }

  /** Returns the unsaved cuts that this node has confirmed with a peer. */
  public Confirmation getConfirmation() {
    return lastResult.confirmation();
  }

  /**
   * Allows claims of {@code cuts}, for as long as the durable topology has {@code version}.
   *
   * @param untracked has each of {@code cuts} with an untracked write
   */
  public void setCheckedCuts(TopologyVersion version, IntervalSet cuts, IntervalSet untracked) {
    untrackedCuts = untracked;
    IntervalSet newCuts = cuts.subtract(checkedCuts);
    checkedVersion = version;
    checkedCuts = cuts;
    if (newCuts.isEmpty()) {
      return;
    }
    for (StoredCutRange claim : getClaims()) {
      newCuts = newCuts.subtract(IntervalSet.ofRange(claim.first(), claim.last()));
    }
    // A batch computes the hash of a cut at which no claim ends.
    if (!newCuts.isEmpty() || canConfirmClaim()) {
      store.requestBatch();
    }
  }

  /** Takes the progress of node {@code name} of another group. */
  public void updateProgress(String name, GroupProgress progress) {
    otherGroups.put(name, progress);
    if (progress.confirmation().cuts().getLast() > store.getDurableState().getWatermark().epoch()) {
      store.requestBatch();
    }
  }

  public void updatePeer(String name, PeerState peer, boolean ignoresRetention) {
    PeerState previous = peers.put(name, peer);
    metadata.recordPeerWatermark(name, peer.watermark());
    metadata.adoptState(
        peer.timeline(),
        peer.watermark(),
        ignoresRetention ? metadata.getRetention() : peer.retention());
    // A full node writes no more batches, and the floor reaches only a cut that is known to be
    // announced.
    boolean isAnnouncementOverdue =
        getNanosSinceSavedCut() > MAX_ANNOUNCEMENT_DELAY_NANOS
            && peer.watermark().timeline() == store.getDurableState().getWatermark().timeline()
            && peer.watermark().epoch()
                > store.getDurableState().getState().peerWatermarks().getOrDefault(name, 0L);
    if (isAnnouncementOverdue
        || canConfirmClaim()
        || previous == null
        || previous.topologyEpoch() != peer.topologyEpoch()) {
      store.requestBatch();
    }
  }

  /** Discards a disconnected node's claims, because the node may return without its disk. */
  public void removeNode(String name) {
    otherGroups.remove(name);
    peers.remove(name);
  }

  private boolean canConfirmClaim() {
    return peers.values().stream()
        .flatMap(peer -> peer.claims().stream())
        .anyMatch(claim -> lastResult.candidates().contains(claim.last()));
  }

  /** Captures the inputs of the next batch. */
  public Round startRound() {
    return new Round();
  }

  /**
   * Takes the result of a batch that has replaced the durable watermark {@code previous}. The store
   * already returns that batch's state.
   */
  public void finishRound(RoundResult result, Watermark previous) {
    boolean hasNewCandidates = !result.candidates().equals(lastResult.candidates());
    lastResult = result;
    Watermark saved = store.getDurableState().getWatermark();
    logDroppedCuts(previous, saved);
    if (saved.epoch() != previous.epoch()) {
      savedAtNanos = clock.getMonotonicNanos();
    }
    if (hasNewCandidates && canConfirmClaim()) {
      store.requestBatch();
    }
  }

  private static void logDroppedCuts(Watermark previous, Watermark next) {
    IntervalSet droppedCuts = previous.savedEpochs().subtract(next.savedEpochs());
    if (!droppedCuts.isEmpty()) {
      LOGGER.warn(
          "the promotion to timeline {} has dropped cuts {}, which this node had saved",
          next.timeline(),
          droppedCuts);
    }
  }

  /** The part of one batch that concerns cuts. */
  public final class Round {
    private final DurableState previous = store.getDurableState();
    private final KnownState known = metadata.createSnapshot(peers, otherGroups);
    private final IntervalSet claimableCuts = checkedCuts;
    private final IntervalSet ownUntrackedCuts = untrackedCuts;
    private final IntervalSet openEpochs;
    private final IntervalSet candidates;
    private final List<StoredCutRange> peerClaims;
    private Confirmation confirmation = Confirmation.NONE;

    private Round() {
      openEpochs =
          metadata.isDiskCurrent() && known.timeline() == previous.getState().timeline()
              ? CutConfirmer.findOpenEpochs(previous)
              : IntervalSet.EMPTY;
      candidates = lastResult.candidates().intersect(openEpochs);
      peerClaims =
          known.listPeerClaims(previous.getTopology(), candidates.subtract(getCheckedCandidates()));
    }

    /** Confirms and saves cuts that were durable before this batch. */
    public StoredMetadata saveCuts() {
      confirmation =
          confirmer.confirmClaims(previous.view(), candidates, peerClaims, ownUntrackedCuts);
      Watermark saved = previous.getWatermark().getMaximum(known.watermark());
      if (previous.view().getGroup() == ClusterConfig.CATALOG_GROUP) {
        Map<Integer, Confirmation> confirmations =
            known.collectConfirmations(previous.getTopology());
        confirmations.put(ClusterConfig.CATALOG_GROUP, confirmation);
        Watermark combined = combiner.saveCuts(previous.view(), openEpochs, confirmations, saved);
        StoreInvariants.checkSavedCuts(
            previous.view(), known.timeline(), confirmations, saved, combined);
        saved = known.finalizeAbandonedCuts(combined);
      }
      StoreInvariants.checkMetadata(
          previous, known.timeline(), saved, known.topology(), known.retention());
      return new StoredMetadata(
          known.createNodeState(previous.getState(), saved), known.topology(), known.retention());
    }

    /**
     * Finds the candidates once the batch has made {@code newDeltas} and {@code updated} durable.
     */
    public RoundResult findCandidates(DurableState updated, List<DeltaEntry> newDeltas) {
      confirmer.addDeltas(newDeltas);
      IntervalSet newCandidates =
          CutConfirmer.findOpenEpochs(updated).intersect(updated.getStoredCuts());
      return new RoundResult(
          newCandidates,
          confirmer.createDivisibleClaims(updated.view(), newCandidates, claimableCuts),
          confirmation);
    }
  }
}
