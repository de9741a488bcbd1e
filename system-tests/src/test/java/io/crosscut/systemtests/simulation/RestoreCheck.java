package io.crosscut.systemtests.simulation;

import static io.crosscut.systemtests.simulation.Checks.requireTrue;

import io.crosscut.core.config.NodeConfig;
import io.crosscut.core.frame.DeltaManifest;
import io.crosscut.core.frame.FrameSetId;
import io.crosscut.core.frame.SequenceId;
import io.crosscut.core.platform.Disk;
import io.crosscut.core.protocol.CatalogProtocol.ReadFrames;
import io.crosscut.core.protocol.ShippingProtocol.Frame;
import io.crosscut.simulation.SimulatedHost;
import io.crosscut.standby.store.FrameStore;
import io.crosscut.standby.store.StoreLayout;
import io.crosscut.standby.store.StoreReader;
import io.crosscut.standby.store.StoreSnapshot;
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
      Disk disk = copy.getDisk().openDirectly();
      StoreSnapshot store =
          new FrameStore(disk, standby.dataDirectory(), Long.MAX_VALUE).createSnapshot();
      StoreReader reader = new StoreReader(disk, new StoreLayout(standby.dataDirectory()));
      for (SourceHistory history : system.histories) {
        checkSource(store, reader, history, lastEpoch);
      }
    }
  }

  private static void checkSource(
      StoreSnapshot store, StoreReader reader, SourceHistory history, long lastEpoch)
      throws IOException {
    String source = history.topology.name();
    SequenceId sequence = new SequenceId(source, 1, 1, 0);
    DeltaVerifier verifier = new DeltaVerifier(history);
    for (long epoch = 1; epoch <= lastEpoch; epoch++) {
      requireTrue(
          store.getSequence(sequence).isStored(epoch),
          "P3: a recovered store lacks delta %d of %s",
          epoch,
          source);
      DeltaManifest manifest = reader.readDelta(sequence, epoch).manifest();
      List<Frame> frames = new ArrayList<>();
      for (Map.Entry<FrameSetId, Integer> set : manifest.listFrameCounts().entrySet()) {
        reader.readFrames(
            new ReadFrames(sequence, epoch, set.getKey(), 0, set.getValue()), frames::add);
      }
      verifier.verifyDelta(manifest, frames);
    }
  }
}
