package io.crosscut.bench.workload.check;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive records of one restored stream that belong to one history.
 *
 * @param records in the encoding of {@link RestoredRecord}
 * @param summary present in the stream's last batch
 */
@SuppressWarnings("ArrayRecordComponent") // It is neither compared nor changed.
public record RecordBatch(String stream, byte[] records, @Nullable StreamSummary summary) {
  /**
   * What holds for a whole stream, whichever histories its records belong to.
   *
   * @param skippedMessages a description for each consumer group that does not resume correctly
   */
  public record StreamSummary(
      long recordCount,
      long payloadBytes,
      long startOffset,
      long endOffset,
      Map<String, Long> committedOffsetsByGroup,
      List<String> skippedMessages) {}
}
