package io.crosscut.admin;

import io.crosscut.protocol.frame.DeltaManifest;
import io.crosscut.protocol.frame.StreamChains;
import io.crosscut.protocol.message.CatalogProtocol.Delta;
import java.io.IOException;
import java.util.List;

/**
 * Finds records in streams that the topology adds only after a cut. A service that ran without an
 * agent can have them. A manifest can also have the hash chain of such a stream without any record,
 * and that chain then consists of markers alone.
 */
final class StreamUsage {
  private StreamUsage() {}

  /**
   * Returns the smallest stream count, at least {@code minCount}, that covers every record of
   * {@code ranges}, which are those of a {@link RestorePlan.SourcePlan}.
   */
  static int countUsedStreams(DeltaReader deltas, List<DeltaRange> ranges, int minCount)
      throws IOException {
    DeltaRange suffix = findSuffix(deltas, ranges.getLast(), minCount);
    int usedCount = countStreamsInRange(deltas, suffix, minCount);
    if (suffix.initialChains().length <= usedCount) {
      return usedCount;
    }
    List<DeltaRange> resolved = DeltaRange.resolveStub(deltas, ranges);
    for (DeltaRange layer : resolved.subList(0, resolved.size() - 1)) {
      if (suffix.initialChains().length > usedCount) {
        usedCount = countStreamsInRange(deltas, layer, usedCount);
      }
    }
    return usedCount;
  }

  /**
   * Returns a suffix of {@code range} that has every delta with more than {@code streamCount}
   * chains. The chain count never decreases, so this is an exponential search.
   */
  private static DeltaRange findSuffix(DeltaReader deltas, DeltaRange range, int streamCount)
      throws IOException {
    for (long length = 0; range.last() - length >= range.first(); length = 2 * length + 1) {
      long epoch = range.last() - length;
      long[] chains =
          deltas.readDeltas(range.sequence(), epoch, epoch).getFirst().manifest().chains();
      if (chains.length <= streamCount) {
        return new DeltaRange(range.sequence(), epoch + 1, range.last(), chains);
      }
    }
    return range;
  }

  private static int countStreamsInRange(DeltaReader deltas, DeltaRange range, int minCount)
      throws IOException {
    StreamChains markerChains = new StreamChains(range.initialChains());
    int usedCount = minCount;
    for (long number = range.first(); number <= range.last(); ) {
      for (Delta delta : deltas.readDeltas(range.sequence(), number, range.last())) {
        DeltaManifest manifest = delta.manifest();
        long[] emptyChains = markerChains.addMarker(manifest.markerEntry().marker());
        for (int index = usedCount; index < manifest.chains().length; index++) {
          if (index >= emptyChains.length || manifest.chains()[index] != emptyChains[index]) {
            usedCount = index + 1;
          }
        }
        number++;
      }
    }
    return usedCount;
  }
}
