package io.crosscut.standin.log;

import io.crosscut.client.HybridTimestamp;
import java.io.IOException;

/**
 * One atomic write to one stream.
 *
 * @param position unique, above the position of the record's block and below the block's end
 * @param result the value that the reply carries, such as a message's offset
 * @param bytes contains the record's mutations from {@code offset}, encoded by {@code
 *     MutationWriter}
 */
public record LogRecord(
    int streamIndex,
    long position,
    HybridTimestamp timestamp,
    RequestIdentity request,
    long result,
    byte[] bytes,
    int offset,
    int length) {

  /** Receives records in log order. */
  @FunctionalInterface
  public interface Visitor {
    void visitRecord(LogRecord record) throws IOException;

    /** Called after the last record of the block that ends at {@code endPosition}. */
    default void finishBlock(long endPosition) throws IOException {}
  }
}
