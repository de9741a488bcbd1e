package io.crosscut.standby;

import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.message.Retention;
import io.crosscut.protocol.message.Watermark;
import io.crosscut.protocol.topology.Topology;
import io.crosscut.standby.catalog.CatalogHost;
import io.crosscut.standby.compaction.Compactor;
import io.crosscut.standby.compaction.ExpiryEstimate;
import io.crosscut.standby.cut.GroupService;
import io.crosscut.standby.divergence.AlertService;
import io.crosscut.standby.ingest.AgentService;
import io.crosscut.standby.ingest.StoreWriter;
import io.crosscut.standby.recovery.RecoveryGate;
import io.crosscut.standby.retention.FloorSelector;
import io.crosscut.standby.scrub.LossDetector;
import io.crosscut.standby.store.DurableState;
import java.util.function.Consumer;
import java.util.function.LongPredicate;

/** Connects the catalog log to the rest of a standby. */
record StandbyCatalogHost(
    StoreWriter writer,
    RecoveryGate gate,
    Compactor compactor,
    AgentService agents,
    GroupService groups,
    LossDetector losses,
    AlertService alerts,
    FloorSelector floorSelector)
    implements CatalogHost {
  @Override
  public int getTimeline() {
    return writer.getTimeline();
  }

  @Override
  public Watermark getWatermark() {
    return writer.getDurableState().getWatermark();
  }

  @Override
  public long getAnnouncedEpoch() {
    return writer.getDurableState().getState().findAnnouncedEpoch();
  }

  @Override
  public boolean isRecovering() {
    return !gate.isOpen();
  }

  @Override
  public boolean storesCut(long epoch) {
    DurableState durableState = writer.getDurableState();
    // A fenced node adopts no watermark, but still receives the topology that precedes one.
    return durableState.getStoredCuts().contains(epoch)
        || (epoch <= writer.getMetadata().getReportedEpoch()
            && !writer.getMetadata().hasPendingTopology()
            && !durableState.getIncompleteCuts().contains(epoch));
  }

  @Override
  public Topology getTopology() {
    return writer.getDurableState().getTopology();
  }

  @Override
  public long findClosedEpoch() {
    return Math.min(groups.findClosedEpoch(), alerts.findClosedEpoch());
  }

  @Override
  public IntervalSet getLostEpochs() {
    return losses.getLostCuts().getEpochs();
  }

  @Override
  public long getFloorLimit() {
    return losses.getFloorLimit();
  }

  @Override
  public long findNewestIntactEpoch() {
    return losses.findNewestIntactEpoch();
  }

  @Override
  public boolean mayMoveFloorToLostCut(long floorEpoch) {
    return losses.getLostCuts().getEpochs().contains(floorEpoch)
        && !losses.needsForeignCopy(losses.getFloorLimit());
  }

  @Override
  public boolean isFloorRequestedByFullNode(long floorEpoch) {
    return groups.isFloorRequestedByFullNode(
        floorEpoch, ExpiryEstimate.createVote(writer, compactor, floorEpoch));
  }

  @Override
  public long selectFloor(Retention retention, long candidateEpoch, LongPredicate isExpiryDue) {
    return floorSelector.selectFloor(retention, findClosedEpoch(), candidateEpoch, isExpiryDue);
  }

  @Override
  public boolean isCompactionCostEffective(long floorEpoch) {
    return groups.isExpiryDue(floorEpoch, ExpiryEstimate.createVote(writer, compactor, floorEpoch));
  }

  @Override
  public Retention getRetention() {
    return writer.getRetention();
  }

  @Override
  public void applyRetention(Retention retention) {
    writer.getMetadata().adoptRetention(retention);
  }

  @Override
  public void fenceTimeline(int timeline, Consumer<Watermark> callback) {
    writer.getMetadata().fenceTimeline(timeline);
    gate.runWhenOpen(() -> writer.runWhenDurable(() -> callback.accept(getWatermark())));
  }

  @Override
  public void adoptWatermark(Watermark watermark, Runnable callback) {
    writer.getMetadata().adoptWatermark(watermark);
    writer.runWhenDurable(callback);
  }

  @Override
  public void setSealRequested(boolean requested) {
    agents.setSealRequested(requested);
  }

  @Override
  public boolean isSealAcknowledged() {
    return agents.isSealAcknowledged();
  }
}
