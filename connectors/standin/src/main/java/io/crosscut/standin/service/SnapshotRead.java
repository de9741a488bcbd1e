package io.crosscut.standin.service;

import io.crosscut.standinclient.wire.FrameWriter;
import java.util.function.Supplier;

/**
 * A read that takes a snapshot of the store, and may then wait before it writes its reply.
 *
 * @param snapshotOpener called on a reader thread instead of {@link #writeReply}
 */
public record SnapshotRead(Supplier<Continuation> snapshotOpener) implements Service.Read {
  /** {@code read} owns the snapshot, and takes {@code byteCount} of the heap while it waits. */
  public record Continuation(ConditionalRead read, int byteCount) {}

  @Override
  public void writeReply(FrameWriter reply) {
    throw new IllegalStateException("only the result of snapshotOpener can write the reply");
  }
}
