package io.crosscut.admin;

import io.crosscut.connector.source.SourceTopology;
import io.crosscut.protocol.topology.HistoryBreak;
import java.io.IOException;
import java.util.List;

/**
 * What to apply to empty storage to obtain cut {@code epoch}.
 *
 * @param breaks the losses in production because of which the cut may not be closed
 */
public record RestorePlan(long epoch, List<SourcePlan> sources, List<HistoryBreak> breaks) {
  /**
   * One source's share.
   *
   * @param ranges the layers of a base, if any, then the deltas up to the cut. A copy of an earlier
   *     cut with the same delta sequence needs only the deltas that it lacks. Any other reader
   *     needs {@link DeltaRange#resolveStub}
   */
  public record SourcePlan(SourceTopology source, List<DeltaRange> ranges) {}

  /** Throws unless {@code reader} finds the layers that only the archive has. */
  public void requireEvictedLayers(DeltaReader reader) throws IOException {
    for (SourcePlan source : sources) {
      var _ = DeltaRange.resolveStub(reader, source.ranges());
    }
  }
}
