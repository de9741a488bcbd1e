package io.crosscut.protocol.frame;

import io.crosscut.connector.source.RecordSink;
import io.crosscut.platform.codec.ByteReader;
import io.crosscut.platform.codec.ByteWriter;
import io.crosscut.platform.codec.CorruptDataException;
import java.io.IOException;

/** The content of a record frame: for each record, its stream index, its length and its bytes. */
public final class RecordBatch {
  private static final int MAX_STREAM_INDEX = 65_535;

  private RecordBatch() {}

  public static void appendRecord(
      ByteWriter batch, int streamIndex, byte[] bytes, int offset, int length) {
    batch.writeVarLong(streamIndex).writeVarLong(length).writeBytes(bytes, offset, length);
  }

  public static void readRecords(byte[] batch, RecordSink sink) throws IOException {
    readRecords(batch, batch.length, sink);
  }

  /** Reads the first {@code byteCount} bytes of {@code batch}. */
  public static void readRecords(byte[] batch, int byteCount, RecordSink sink) throws IOException {
    ByteReader input = new ByteReader(batch, 0, byteCount);
    while (input.hasRemaining()) {
      int streamIndex = input.readVarInt();
      if (streamIndex > MAX_STREAM_INDEX) {
        throw new CorruptDataException(
            "stream index " + streamIndex + " exceeds " + MAX_STREAM_INDEX);
      }
      int length = input.readVarInt();
      sink.acceptRecord(streamIndex, batch, input.skipBytes(length), length);
    }
  }
}
