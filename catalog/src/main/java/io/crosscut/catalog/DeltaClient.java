package io.crosscut.catalog;

import io.crosscut.core.frame.Frames;
import io.crosscut.core.frame.SequenceId;
import io.crosscut.core.protocol.CatalogProtocol.Delta;
import io.crosscut.core.protocol.CatalogProtocol.Deltas;
import io.crosscut.core.protocol.CatalogProtocol.ReadDeltas;
import io.crosscut.core.protocol.CatalogProtocol.ReadFrames;
import io.crosscut.core.protocol.CatalogProtocol.StoredFrames;
import io.crosscut.core.protocol.ShippingProtocol.Frame;
import java.io.IOException;
import java.util.List;

/** Reads manifests and frames from any standby that has them. Its methods block. */
public final class DeltaClient {
  private final CatalogClient catalog;
  private final int rotation;

  /** {@code rotation} selects the node that this client asks first. */
  public DeltaClient(CatalogClient catalog, int rotation) {
    this.catalog = catalog;
    this.rotation = rotation;
  }

  /** Reads at least one consecutive delta or part from {@code first}, up to {@code last}. */
  public List<Delta> readDeltas(SequenceId sequence, long first, long last) throws IOException {
    return catalog
        .queryAnyNode(
            rotation,
            new ReadDeltas(sequence, first, Math.clamp(last - first + 1, 1, Integer.MAX_VALUE)),
            Deltas.class,
            answer -> !answer.deltas().isEmpty(),
            describeDelta(sequence, first))
        .deltas();
  }

  /** Reads at least the first of the frames that {@code query} names. */
  public List<Frame> readFrames(ReadFrames query) throws IOException {
    return catalog
        .queryAnyNode(
            rotation,
            query,
            StoredFrames.class,
            answer ->
                !answer.frames().isEmpty()
                    && answer.frames().stream().allMatch(Frames::hasValidChecksum),
            "a frame of " + describeDelta(query.sequence(), query.epoch()))
        .frames();
  }

  private static String describeDelta(SequenceId sequence, long number) {
    return (sequence.isBase()
            ? "part " + number + " of the base at epoch " + sequence.baseEpoch()
            : "epoch " + number)
        + " of source "
        + sequence.source();
  }
}
