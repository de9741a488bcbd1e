package io.crosscut.standin.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crosscut.client.HybridTimestamp;
import io.crosscut.connector.source.Dependency;
import io.crosscut.connector.source.Proof;
import io.crosscut.platform.codec.ByteReader;
import io.crosscut.platform.codec.ByteWriter;
import io.crosscut.platform.codec.CorruptDataException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.Consumer;

/**
 * The body of a log entry: an epoch, then records of that epoch, then the number of untracked ones
 * unless it is 0, then their dependencies.
 */
public final class LogBlock {
  static final int EPOCH_BYTES = Long.BYTES;

  /** Replaces the stream index in the encoding of a dependency. */
  private static final int DEPENDENCY_TAG = Integer.MAX_VALUE;

  /** Replaces the stream index in the encoding of the number of untracked records. */
  private static final int UNTRACKED_TAG = Integer.MAX_VALUE - 1;

  private LogBlock() {}

  /** Passes each record of the block at log position {@code position} to {@code visitor}. */
  public static void visitRecords(long position, byte[] body, LogRecord.Visitor visitor)
      throws IOException {
    visitContent(position, body, visitor, _ -> {}, () -> {});
  }

  /**
   * Acts like {@link #visitRecords}, passes each dependency to {@code dependencyVisitor}, and runs
   * {@code untrackedVisitor} once for each untracked record.
   */
  static void visitContent(
      long position,
      byte[] body,
      LogRecord.Visitor visitor,
      Consumer<Dependency> dependencyVisitor,
      Runnable untrackedVisitor)
      throws IOException {
    ByteReader input = new ByteReader(body, 0, body.length);
    long epoch = input.readLong();
    while (input.hasRemaining()) {
      int streamIndex = input.readVarInt();
      if (streamIndex == DEPENDENCY_TAG) {
        dependencyVisitor.accept(readDependency(input));
        continue;
      }
      if (streamIndex == UNTRACKED_TAG) {
        for (int count = input.readVarInt(); count > 0; count--) {
          untrackedVisitor.run();
        }
        continue;
      }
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

  static byte[] createEmptyBlock(long epoch) {
    return ByteBuffer.allocate(EPOCH_BYTES).putLong(epoch).array();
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

  /** Adds the number of untracked records to {@code block}, which has a record. */
  static void writeUntrackedCount(ByteWriter block, int count) {
    block.writeVarLong(UNTRACKED_TAG).writeVarLong(count);
  }

  /** Adds a dependency to {@code block}, which has a record. */
  static void writeDependency(ByteWriter block, Dependency dependency) {
    Proof proof = dependency.proof();
    block
        .writeVarLong(DEPENDENCY_TAG)
        .writeSized(UTF_8.encode(dependency.source()))
        .writeLong(dependency.connectionId())
        .writeVarLong(proof.position())
        .writeLong(proof.fingerprint())
        .writeVarLong(proof.epoch())
        .writeVarLong(proof.savedEpoch())
        .writeLong(proof.mac());
  }

  private static Dependency readDependency(ByteReader input) throws CorruptDataException {
    return new Dependency(
        UTF_8.decode(input.readSized()).toString(),
        input.readLong(),
        new Proof(
            input.readVarLong(),
            input.readLong(),
            input.readVarLong(),
            input.readVarLong(),
            input.readLong()));
  }
}
