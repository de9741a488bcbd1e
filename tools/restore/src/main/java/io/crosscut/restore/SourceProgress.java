package io.crosscut.restore;

import io.crosscut.admin.DeltaRange;
import io.crosscut.connector.restore.SourceWriter;
import io.crosscut.platform.codec.BinaryCodec;
import io.crosscut.protocol.frame.SequenceId;
import java.io.IOException;
import java.util.Optional;

/**
 * The exact point up to which a source was applied. It is stored atomically with the records, so no
 * record is applied twice.
 *
 * @param nextNumber the first delta or part of {@code sequence} that is not completely applied
 * @param recordCount the applied records of that delta. Standbys can divide a delta into different
 *     frames, so a frame index would not identify the point
 * @param chains the streams' hash chains after the last applied record or marker
 * @param byteCount the uncompressed size of all applied records and blobs
 */
record SourceProgress(
    SequenceId sequence, long nextNumber, long recordCount, long[] chains, long byteCount) {
  static Optional<SourceProgress> readFrom(SourceWriter writer) throws IOException {
    byte[] bytes = writer.readProgress();
    return bytes == null
        ? Optional.empty()
        : Optional.of(BinaryCodec.decode(bytes, SourceProgress.class));
  }

  /** Returns whether the source has data of a cut after {@code epoch}. */
  boolean isAfter(long epoch) {
    return (sequence.isBase()
            ? sequence.baseEpoch()
            : recordCount == 0 ? nextNumber - 1 : nextNumber)
        > epoch;
  }

  /** Returns whether applying the rest of {@code range} from here leads to its end. */
  boolean isWithin(DeltaRange range) {
    return sequence.equals(range.sequence())
        && nextNumber >= range.first()
        && nextNumber <= (recordCount == 0 ? range.last() + 1 : range.last());
  }
}
