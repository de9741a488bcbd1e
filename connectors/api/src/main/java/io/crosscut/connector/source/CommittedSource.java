package io.crosscut.connector.source;

import java.util.List;

/**
 * One source as the coordinators have committed it.
 *
 * @param streamFirstEpochs for each stream of {@code definition}, the first cut that contains it
 * @param clusterSources all sources of the timeline
 * @param requiresPromotedData a promotion has created the source's data, and no loss of it is
 *     recorded
 */
public record CommittedSource(
    SourceTopology definition,
    List<Long> streamFirstEpochs,
    List<SourceTopology> clusterSources,
    boolean requiresPromotedData) {
  /** Returns the first cut of the timeline that contains the source. */
  public long getFirstEpoch() {
    return streamFirstEpochs.getFirst();
  }

  /** Returns the number of the source's streams in cut {@code epoch}. */
  public int countStreamsAt(long epoch) {
    int streamCount = streamFirstEpochs.size();
    while (streamCount > 0 && streamFirstEpochs.get(streamCount - 1) > epoch) {
      streamCount--;
    }
    return streamCount;
  }
}
