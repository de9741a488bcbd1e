package io.crosscut.admin;

import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.frame.SourceProgress;
import io.crosscut.protocol.message.CatalogProtocol.StoredLayer;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;

/**
 * Consecutive deltas, or parts of a base. It is empty if {@code last < first}.
 *
 * @param initialChains the streams' hash chains before {@code first}; absent elements are 0
 */
public record DeltaRange(SequenceId sequence, long first, long last, long[] initialChains) {
  /** Returns the parts of {@code layer}, or else the deltas that have its records. */
  public static DeltaRange fromLayer(StoredLayer layer) {
    SequenceId id = layer.sequence();
    return layer.partCount() > 0
        ? new DeltaRange(id, 1, layer.partCount(), new long[0])
        : new DeltaRange(id.getDeltas(), id.firstEpoch(), id.baseEpoch(), layer.initialChains());
  }

  /** Returns the ranges of a source's plan, with the archive's layers instead of a stub. */
  public static List<DeltaRange> resolveStub(DeltaReader reader, List<DeltaRange> ranges)
      throws IOException {
    SequenceId first = ranges.getFirst().sequence();
    return first.isStub()
        ? Stream.concat(
                reader.resolveStub(first).stream().map(DeltaRange::fromLayer),
                ranges.stream().skip(1))
            .toList()
        : ranges;
  }

  /** Returns whether applying the rest of this range from {@code progress} leads to its end. */
  public boolean containsProgress(SourceProgress progress) {
    return sequence.equals(progress.sequence())
        && progress.nextNumber() >= first
        && progress.nextNumber() <= (progress.recordCount() == 0 ? last + 1 : last);
  }
}
