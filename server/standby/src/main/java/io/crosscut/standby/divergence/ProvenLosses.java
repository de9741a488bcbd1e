package io.crosscut.standby.divergence;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.connector.source.Proof;
import io.crosscut.platform.EventLoop;
import io.crosscut.protocol.message.CatalogProtocol.CheckProofs;
import io.crosscut.protocol.message.CutFlags;
import io.crosscut.protocol.message.EvidenceProtocol.ProvenLoss;
import io.crosscut.protocol.message.EvidenceProtocol.ShareLosses;
import io.crosscut.protocol.message.Watermark;
import io.crosscut.protocol.topology.HistoryBreak;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.protocol.topology.Topology;
import io.crosscut.standby.ingest.StoreWriter;
import io.crosscut.standby.store.DurableState;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The losses that a standby has proven. They flag cuts without the source's agent and the
 * coordinators, and so also after a promotion. Each node stores those of its peers, and a catalog
 * node those of all groups.
 */
public final class ProvenLosses {
  private static final long SHARE_INTERVAL_NANOS = SECONDS.toNanos(1);
  private static final String DETAIL =
      "the standbys have a proof of writes that its cuts lack, so it was rolled back or cloned";

  private final StoreWriter writer;
  private final EvidenceFile file;
  private final Consumer<ShareLosses> sender;

  /** {@code sender} passes a message to the peers and the catalog nodes. */
  ProvenLosses(
      EventLoop loop, StoreWriter writer, EvidenceFile file, Consumer<ShareLosses> sender) {
    this.writer = writer;
    this.file = file;
    this.sender = sender;
    loop.scheduleRepeatedly(SHARE_INTERVAL_NANOS, this::shareLosses);
  }

  /** Takes an authentic {@code proof} that the cut of {@code query} must have, and lacks. */
  void recordProof(CheckProofs query, Proof proof) {
    DurableState state = writer.getDurableState();
    SourceHistory source =
        state
            .getTopology()
            .findSource(query.sequence().timeline(), query.sequence().source())
            .orElse(null);
    // An earlier proof precedes the source's first cut on this timeline.
    if (source == null || proof.epoch() < source.getFirstEpoch()) {
      return;
    }
    long detectionEpoch =
        state.getRetention().getPolicy().acknowledgedEpochs().stream()
            .reduce(Math.max(state.getWatermark().epoch(), query.epoch()), Math::max);
    ProvenLoss loss =
        new ProvenLoss(
            source.timeline(),
            source.getName(),
            Math.max(proof.savedEpoch(), source.getFirstEpoch() - 1),
            Math.min(proof.epoch(), query.epoch()),
            Math.max(detectionEpoch, CutFlags.CLAIM_REPORT_EPOCH + 1));
    if (loss.lastClosedEpoch() < query.epoch()
        && isOpen(loss)
        && !isCovered(loss, loss.proofEpoch())) {
      addLoss(loss);
      shareLosses();
    }
  }

  public void acceptLosses(List<ProvenLoss> losses) {
    for (ProvenLoss loss : losses) {
      if (!isCovered(loss, loss.detectionEpoch()) && isOpen(loss)) {
        addLoss(loss);
      }
    }
  }

  /** Returns the breaks that this node's topology lacks. */
  public List<HistoryBreak> listBreaks() {
    return listOpenLosses().stream()
        .map(
            loss ->
                HistoryBreak.createFromCopy(
                    loss.source(), loss.detectionEpoch(), loss.lastClosedEpoch(), DETAIL))
        .toList();
  }

  /** Returns the oldest last closed cut of the losses that no operator has acknowledged. */
  public long findClosedEpoch() {
    return CutFlags.NONE
        .addOverdueBreaks(listBreaks(), writer.getRetention())
        .listUnacknowledged()
        .stream()
        .mapToLong(flag -> flag.historyBreak().lastClosedEpoch())
        .reduce(Topology.MAX_EPOCH, Math::min);
  }

  private List<ProvenLoss> listOpenLosses() {
    return file.getContent().losses().stream().filter(this::isOpen).toList();
  }

  private void shareLosses() {
    List<ProvenLoss> losses = listOpenLosses();
    if (!losses.isEmpty()) {
      sender.accept(new ShareLosses(losses));
    }
  }

  private void addLoss(ProvenLoss added) {
    file.setLosses(
        Stream.concat(
                file.getContent().losses().stream()
                    .filter(known -> !coversLoss(added, known, known.detectionEpoch())),
                Stream.of(added))
            .toList());
  }

  private boolean isCovered(ProvenLoss loss, long throughEpoch) {
    return listOpenLosses().stream().anyMatch(known -> coversLoss(known, loss, throughEpoch));
  }

  /** Returns whether {@code known} flags the cuts of {@code loss} up to {@code throughEpoch}. */
  private static boolean coversLoss(ProvenLoss known, ProvenLoss loss, long throughEpoch) {
    return known.timeline() == loss.timeline()
        && known.source().equals(loss.source())
        && known.lastClosedEpoch() <= loss.lastClosedEpoch()
        && known.detectionEpoch() >= throughEpoch;
  }

  /**
   * Returns whether {@code loss} affects a cut of its timeline, and no committed break explains it.
   */
  private boolean isOpen(ProvenLoss loss) {
    DurableState state = writer.getDurableState();
    return state
        .getTopology()
        .findSource(loss.timeline(), loss.source())
        .filter(
            source -> findFinalEpoch(state, source).orElse(Long.MAX_VALUE) > loss.lastClosedEpoch())
        .filter(
            source ->
                Stream.concat(
                        source.breaks().stream(),
                        state.getRetention().getPolicy().unreportedBreaks().stream())
                    .filter(known -> known.source().equals(loss.source()))
                    .noneMatch(known -> explainsLoss(known, source, loss)))
        .isPresent();
  }

  /**
   * After a break that ends the proof's generation, the proof may be of the history that production
   * has continued. Only the service can tell.
   */
  private static boolean explainsLoss(HistoryBreak known, SourceHistory source, ProvenLoss loss) {
    return known.isFromCopy()
        ? known.lastClosedEpoch() <= loss.lastClosedEpoch()
            && known.getReportEpoch() >= loss.proofEpoch()
        : known.generation()
            >= source
                .getGenerationAt(Math.max(loss.proofEpoch(), source.getFirstEpoch()))
                .firstEpoch();
  }

  /**
   * Returns the last saved cut of {@code source}, or 0 without one; empty until a promotion has
   * ended its timeline.
   */
  static OptionalLong findFinalEpoch(DurableState state, SourceHistory source) {
    Watermark watermark = state.getWatermark();
    return watermark.timeline() > source.timeline()
        ? OptionalLong.of(
            watermark.savedEpochs().intersect(state.getTopology().getEpochsOf(source)).getLast())
        : OptionalLong.empty();
  }
}
