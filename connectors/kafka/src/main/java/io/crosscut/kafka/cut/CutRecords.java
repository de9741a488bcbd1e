package io.crosscut.kafka.cut;

import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.MutationWriter;
import io.crosscut.connector.source.RecordSink;
import io.crosscut.platform.codec.ByteWriter;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * Maps a cut to the backup's records. An entry of a partition's stream is one record batch as the
 * broker stores it, at the batch's last offset, so that a trim keeps a batch that is partly live.
 * Stream 0 also has the {@link CutState} under the empty key.
 */
public final class CutRecords {
  private static final ByteBuffer EMPTY_KEY = ByteBuffer.allocate(0);

  private final ByteWriter record = new ByteWriter();
  private final MutationWriter mutations = new MutationWriter(record);

  public void writeBatch(RecordSink sink, int streamIndex, long lastOffset, ByteBuffer batch)
      throws IOException {
    record.clear();
    mutations.append(lastOffset, EMPTY_KEY, batch);
    sendRecord(sink, streamIndex);
  }

  public void writeTrim(RecordSink sink, int streamIndex, long startOffset) throws IOException {
    record.clear();
    mutations.trim(startOffset);
    sendRecord(sink, streamIndex);
  }

  /** Stores the marker's own bytes, because another release can encode its state differently. */
  public void writeState(RecordSink sink, Marker marker) throws IOException {
    record.clear();
    mutations.put(EMPTY_KEY, ByteBuffer.wrap(marker.positions().getFirst().bytes()));
    sendRecord(sink, 0);
  }

  private void sendRecord(RecordSink sink, int streamIndex) throws IOException {
    sink.acceptRecord(streamIndex, record.getArray(), 0, record.getSize());
  }
}
