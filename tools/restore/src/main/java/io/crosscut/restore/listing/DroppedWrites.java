package io.crosscut.restore.listing;

import io.crosscut.admin.CatalogClient;
import io.crosscut.admin.DeltaClient;
import io.crosscut.admin.RestorableCuts;
import io.crosscut.admin.RewindHistory;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.message.DecisionProtocol.Rewind;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.protocol.topology.Topology;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Lists the saved writes that production lacks once it has returned to an earlier cut. */
public final class DroppedWrites {
  private DroppedWrites() {}

  /**
   * Writes those that {@code rewind} drops to {@code file}.
   *
   * @param earlierRewinds those of all earlier promotions
   */
  public static WriteList writeFile(
      CatalogClient catalog, Rewind rewind, List<Rewind> earlierRewinds, Path file)
      throws IOException {
    IntervalSet epochs = new RewindHistory(earlierRewinds).listEpochsDroppedBy(rewind);
    RestorableCuts cuts = catalog.readRestorableCuts();
    IntervalSet expiredEpochs =
        epochs.intersect(IntervalSet.ofRange(1, cuts.retention().floorEpoch()));
    Topology topology = catalog.getTopology();
    try (DeltaClient deltas = new DeltaClient(catalog)) {
      List<StoredDeltas> ranges = new ArrayList<>();
      for (SourceHistory source : topology.sources()) {
        long lastSavedEpoch = cuts.savedEpochs().intersect(topology.getEpochsOf(source)).getLast();
        for (IntervalSet.Range range :
            epochs
                .subtract(expiredEpochs)
                .intersect(IntervalSet.ofRange(1, lastSavedEpoch))
                .listRanges()) {
          ranges.addAll(
              StoredDeltas.listDeltas(
                  deltas.getReader(), source, cuts.savedEpochs(), range.first(), range.last()));
        }
      }
      WriteList list =
          WriteList.writeFile(deltas.getReader(), ranges, (_, _) -> null, /* isFinal= */ true, file)
              .addSeedings(topology.sources(), epochs);
      return expiredEpochs.isEmpty()
          ? list
          : list.addProblem("the writes of the epochs " + expiredEpochs + " have expired");
    }
  }
}
