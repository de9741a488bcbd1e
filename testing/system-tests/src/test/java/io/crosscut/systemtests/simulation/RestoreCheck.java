package io.crosscut.systemtests.simulation;

import static io.crosscut.systemtests.simulation.Checks.requireTrue;

import io.crosscut.platform.Disk;
import io.crosscut.protocol.config.NodeConfig;
import io.crosscut.protocol.frame.DeltaManifest;
import io.crosscut.protocol.frame.FrameSetId;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.message.CatalogProtocol.ReadFrames;
import io.crosscut.protocol.message.ShippingProtocol.Frame;
import io.crosscut.simulation.SimulatedHost;
import io.crosscut.standby.store.BaseStores;
import io.crosscut.standby.store.DurableState;
import io.crosscut.standby.store.FrameStore;
import io.crosscut.standby.store.StoreLayout;
import io.crosscut.standby.store.StoreReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Recovers a copy of each standby's durable disk with the production store, and reads all of it.
 */
final class RestoreCheck {
  private RestoreCheck() {}

  /**
   * Checks that each standby alone yields its group's share of every restorable cut up to {@code
   * lastEpoch}, except that no standby has those that readers report as lost.
   */
  static void checkAllStandbys(SimulatedSystem system, long lastEpoch) throws IOException {
    system.lostCopies.awaitCurrentReports();
    IntervalSet lostCuts =
        system.lostCopies.getReportedCuts().intersect(system.checker.getRestorableCuts());
    Map<Integer, IntervalSet> missingCutsByGroup = new TreeMap<>();
    for (NodeConfig.StandbyConfig standby : system.getPrimary().config.standbys()) {
      SimulatedHost copy = system.simulation.getHost("restore");
      copy.rollBackDisk(system.simulation.getHost(standby.name()).getDisk().takeSnapshot());
      Disk disk = copy.getDisk().openDirectly();
      StoreLayout layout = new StoreLayout(standby.dataDirectory());
      DurableState durableState =
          new DurableState(
              new FrameStore(disk, layout.getDeltaDirectory(), Long.MAX_VALUE).createSnapshot(),
              new BaseStores(disk, layout).createSnapshots(),
              standby.getGroup());
      missingCutsByGroup.merge(
          standby.getGroup(), durableState.getIncompleteOrUnknownCuts(), IntervalSet::intersect);
      long missingEpoch =
          system
              .checker
              .getRestorableCuts()
              .subtract(lostCuts)
              .intersect(durableState.getIncompleteOrUnknownCuts())
              .findFirstPresent(0);
      requireTrue(
          missingEpoch > lastEpoch
              && durableState.getWatermark().epoch() >= lastEpoch
              && !durableState.getTopology().sources().isEmpty(),
          "P3: the recovered store of %s lacks cut %d: %s, bases %s",
          standby.name(),
          missingEpoch,
          durableState.deltas().sequences(),
          durableState.bases().keySet());
      StoreReader reader = new StoreReader(disk, layout);
      for (SequenceId sequence : durableState.listSequences()) {
        List<StoredDelta> deltas =
            readDeltas(reader, sequence, durableState.getSequence(sequence).getStoredEpochs());
        if (durableState.getSequence(sequence).isCompleteBase()) {
          system.checker.expected.checkBase(sequence, deltas);
        }
        for (StoredDelta delta : sequence.isBase() ? List.<StoredDelta>of() : deltas) {
          system.checker.expected.checkDelta(sequence, delta);
        }
      }
    }
    IntervalSet intactCuts =
        missingCutsByGroup.values().stream().reduce(lostCuts, IntervalSet::subtract);
    requireTrue(
        intactCuts.isEmpty(), "P3: cuts %s are reported as lost, but are intact", intactCuts);
  }

  static List<StoredDelta> readDeltas(StoreReader reader, SequenceId sequence, IntervalSet epochs)
      throws IOException {
    List<StoredDelta> deltas = new ArrayList<>();
    for (long epoch = epochs.findFirstPresent(0);
        epoch <= epochs.getLast();
        epoch = epochs.findFirstPresent(epoch + 1)) {
      DeltaManifest manifest = reader.readDelta(sequence, epoch).manifest();
      List<Frame> frames = new ArrayList<>();
      for (Map.Entry<FrameSetId, Integer> set : manifest.listFrameCounts().entrySet()) {
        reader.readFrames(
            new ReadFrames(sequence, epoch, set.getKey(), 0, set.getValue()), frames::add);
      }
      deltas.add(new StoredDelta(manifest, frames.subList(0, frames.size() - 1)));
    }
    return deltas;
  }
}
