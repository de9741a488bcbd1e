package io.crosscut.systemtests.simulation;

import static io.crosscut.systemtests.simulation.Checks.requireTrue;

import io.crosscut.core.config.NodeConfig;
import io.crosscut.core.frame.DeltaManifest;
import io.crosscut.core.frame.FrameSetId;
import io.crosscut.core.frame.SequenceId;
import io.crosscut.core.protocol.CatalogProtocol.Delta;
import io.crosscut.core.protocol.CatalogProtocol.ReadDeltas;
import io.crosscut.core.protocol.CatalogProtocol.ReadFrames;
import io.crosscut.core.protocol.ShippingProtocol.Frame;
import io.crosscut.core.protocol.ShippingProtocol.Inventory;
import io.crosscut.simulation.SimulatedHost;
import io.crosscut.standby.store.FrameStore;
import io.crosscut.standby.store.StoreReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Recovers a copy of each standby's durable disk with the production store, and restores from it
 * alone.
 */
final class RestoreCheck {
  private RestoreCheck() {}

  /**
   * Checks that each standby yields every cut up to {@code lastEpoch} with exactly the expected
   * records.
   */
  static void checkAllStandbys(SimulatedSystem system, long lastEpoch) throws IOException {
    for (NodeConfig.StandbyConfig standby : system.config.standbys()) {
      SimulatedHost copy = system.simulation.getHost("restore");
      copy.rollBackDisk(system.simulation.getHost(standby.name()).getDisk().takeSnapshot());
      FrameStore store =
          new FrameStore(
              copy.getDisk().openDirectly(), standby.dataDirectory(), system.config.getTopology());
      for (SourceHistory history : system.histories) {
        checkSource(store, history, lastEpoch);
      }
    }
  }

  private static void checkSource(FrameStore store, SourceHistory history, long lastEpoch)
      throws IOException {
    String source = history.topology.name();
    StoreReader reader = store.createReader();
    Inventory inventory = store.createSnapshot().getSource(source).inventory();
    DeltaVerifier verifier = new DeltaVerifier(history);
    for (long epoch = 1; epoch <= lastEpoch; epoch++) {
      List<Delta> deltas =
          reader
              .readDeltas(new ReadDeltas(new SequenceId(source, 1, 1, 0), epoch, 1), inventory)
              .deltas();
      requireTrue(deltas.size() == 1, "P3: a recovered store lacks delta %d of %s", epoch, source);
      DeltaManifest manifest = deltas.getFirst().manifest();
      List<Frame> frames = new ArrayList<>();
      for (Map.Entry<FrameSetId, Integer> set : manifest.listFrameCounts().entrySet()) {
        frames.addAll(
            reader
                .readFrames(
                    new ReadFrames(
                        new SequenceId(source, 1, 1, 0), epoch, set.getKey(), 0, set.getValue()),
                    inventory)
                .frames());
      }
      verifier.verifyDelta(manifest, frames);
    }
  }
}
