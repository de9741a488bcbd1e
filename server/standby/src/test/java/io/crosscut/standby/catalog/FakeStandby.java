package io.crosscut.standby.catalog;

import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.message.Retention;
import io.crosscut.protocol.message.Watermark;
import io.crosscut.protocol.topology.Topology;
import io.crosscut.simulation.SimulatedProcess;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.LongPredicate;

/** A model of one standby's store. All fields but the seal request survive a restart. */
final class FakeStandby implements CatalogHost {
  SimulatedProcess process;
  long storedEpoch;

  Topology topology = Topology.NONE;
  boolean sealRequested;
  boolean recovering;
  boolean full;
  boolean compactionCostEffective = true;
  Duration syncLatency = Duration.ofMillis(5);
  Retention retention = Retention.NONE;
  private final Consumer<Retention> retentionListener;
  private int timeline = 1;
  private Watermark watermark = Watermark.NONE;
  private long announcedEpoch;

  FakeStandby(Consumer<Retention> retentionListener) {
    this.retentionListener = retentionListener;
  }

  boolean isActive() {
    return process.isRunning() && !process.isPaused();
  }

  /**
   * Saves the cuts that this node and {@code peer} store, and adopts the peer's fence and
   * watermark.
   */
  void acceptPeerState(FakeStandby peer, IntervalSet gaps) {
    mergeWatermark(
        new Watermark(
            1,
            IntervalSet.ofRange(1, Math.min(storedEpoch, peer.storedEpoch)).subtract(gaps),
            null));
    timeline = Math.max(timeline, peer.timeline);
    mergeWatermark(peer.watermark);
    if (peer.watermark.timeline() == watermark.timeline()) {
      announcedEpoch =
          Math.max(announcedEpoch, Math.min(watermark.epoch(), peer.watermark.epoch()));
    }
  }

  void announceWatermark(Watermark announced) {
    mergeWatermark(announced);
    announcedEpoch = announced.epoch();
  }

  private void mergeWatermark(Watermark other) {
    if (other.timeline() >= timeline) {
      timeline = other.timeline();
      watermark = watermark.getMaximum(other);
    }
  }

  @Override
  public int getTimeline() {
    return timeline;
  }

  @Override
  public Watermark getWatermark() {
    return watermark;
  }

  @Override
  public long getAnnouncedEpoch() {
    return announcedEpoch;
  }

  @Override
  public boolean isRecovering() {
    return recovering;
  }

  @Override
  public boolean storesCut(long epoch) {
    return epoch <= storedEpoch;
  }

  @Override
  public Topology getTopology() {
    return topology;
  }

  @Override
  public long findClosedEpoch() {
    return Topology.MAX_EPOCH;
  }

  @Override
  public IntervalSet getLostEpochs() {
    return IntervalSet.EMPTY;
  }

  @Override
  public long getFloorLimit() {
    return Long.MAX_VALUE;
  }

  @Override
  public long findNewestIntactEpoch() {
    return Topology.MAX_EPOCH;
  }

  @Override
  public boolean isFloorRequestedByFullNode(long floorEpoch) {
    return full;
  }

  @Override
  public boolean mayMoveFloorToLostCut(long floorEpoch) {
    return false;
  }

  @Override
  public long selectFloor(Retention committed, long candidateEpoch, LongPredicate isExpiryDue) {
    return candidateEpoch > committed.floorEpoch() && isExpiryDue.test(candidateEpoch)
        ? candidateEpoch
        : committed.floorEpoch();
  }

  @Override
  public boolean isCompactionCostEffective(long floorEpoch) {
    return compactionCostEffective;
  }

  @Override
  public Retention getRetention() {
    return retention;
  }

  @Override
  public void applyRetention(Retention committed) {
    retention = committed.isNewerThan(retention) ? committed : retention;
    retentionListener.accept(committed);
  }

  @Override
  public void fenceTimeline(int newTimeline, Consumer<Watermark> callback) {
    runAfterSync(
        () -> {
          timeline = Math.max(timeline, newTimeline);
          if (!recovering) {
            callback.accept(watermark);
          }
        });
  }

  @Override
  public void adoptWatermark(Watermark adopted, Runnable callback) {
    runAfterSync(
        () -> {
          mergeWatermark(adopted);
          callback.run();
        });
  }

  @Override
  public void setSealRequested(boolean requested) {
    sealRequested = requested;
  }

  @Override
  public boolean isSealAcknowledged() {
    return sealRequested;
  }

  private void runAfterSync(Runnable task) {
    process.getPlatform().loop().schedule(syncLatency.toNanos(), task);
  }
}
