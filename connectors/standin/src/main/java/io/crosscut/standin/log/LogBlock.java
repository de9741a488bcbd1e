package io.crosscut.standin.log;

import io.crosscut.client.HybridTimestamp;
import io.crosscut.platform.codec.ByteReader;
import io.crosscut.platform.codec.ByteWriter;
import io.crosscut.platform.codec.CorruptDataException;
import java.io.IOException;
import java.nio.ByteBuffer;

/** The body of a log entry: an epoch, then records of that epoch. */
public final class LogBlock {
  static final int EPOCH_BYTES = Long.BYTES;

  private LogBlock() {}

  /** Passes each record of the block at log position {@code position} to {@code visitor}. */
  public static void visitRecords(long position, byte[] body, LogRecord.Visitor visitor)
      throws IOException {
    ByteReader input = new ByteReader(body, 0, body.length);
    long epoch = input.readLong();
    while (input.hasRemaining()) {
      int streamIndex = input.readVarInt();
      long physicalMicros = input.readLong();
      if (epoch < 0 || physicalMicros < 0) {
        throw new CorruptDataException(
            "the block at position " + position + " has a negative timestamp");
      }
      HybridTimestamp timestamp = new HybridTimestamp(epoch, physicalMicros, input.readVarInt());
      long sessionId = input.readLong();
      long sequence = input.readVarLong();
      RequestIdentity request =
          new RequestIdentity(sessionId, sequence, sequence - input.readVarLong());
      long result = input.readVarLong();
      int length = input.readVarInt();
      int offset = input.skipBytes(length);
      visitor.visitRecord(
          new LogRecord(
              streamIndex,
              position + offset + length,
              timestamp,
              request,
              result,
              body,
              offset,
              length));
    }
  }

  /** Adds a record to {@code block}, which is empty or has the epoch of {@code timestamp}. */
  static void writeRecord(
      ByteWriter block,
      int streamIndex,
      HybridTimestamp timestamp,
      RequestIdentity request,
      long result,
      ByteBuffer mutations) {
    if (block.getSize() == 0) {
      block.writeLong(timestamp.epoch());
    }
    block
        .writeVarLong(streamIndex)
        .writeLong(timestamp.physicalMicros())
        .writeVarLong(timestamp.logicalCounter())
        .writeLong(request.sessionId())
        .writeVarLong(request.sequence())
        .writeVarLong(request.sequence() - request.firstPendingSequence())
        .writeVarLong(result)
        .writeSized(mutations);
  }
}
