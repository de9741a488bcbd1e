package io.crosscut.protocol.frame;

import io.crosscut.connector.restore.SourceWriter;
import io.crosscut.platform.codec.BinaryCodec;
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
public record SourceProgress(
    SequenceId sequence, long nextNumber, long recordCount, long[] chains, long byteCount) {
  public static Optional<SourceProgress> readFrom(SourceWriter writer) throws IOException {
    byte[] bytes = writer.readProgress();
    return bytes == null
        ? Optional.empty()
        : Optional.of(BinaryCodec.decode(bytes, SourceProgress.class));
  }

  /** Returns the newest cut of which the source has data. */
  public long getLastEpoch() {
    return sequence.isBase()
        ? sequence.baseEpoch()
        : recordCount == 0 ? nextNumber - 1 : nextNumber;
  }

  /** Returns whether the source has data of a cut after {@code epoch}. */
  public boolean isAfter(long epoch) {
    return getLastEpoch() > epoch;
  }
}
