package io.crosscut.standin.service;

import io.crosscut.connector.source.MutationWriter;
import io.crosscut.standinclient.ServiceDirectory;
import io.crosscut.standinclient.wire.FrameWriter;
import io.crosscut.standinclient.wire.Request;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.BooleanSupplier;

/** The operations of the database, the queue or the object store. */
public interface Service extends Closeable {
  /** The time between two calls of {@link #runMaintenance}. */
  long MAINTENANCE_INTERVAL_NANOS = 250_000_000;

  /** A decoded read, which may run on any thread. */
  @FunctionalInterface
  interface Read {
    void writeReply(FrameWriter reply) throws IOException;

    /** Returns this, or the read that must run instead. Called after every condition is met. */
    default Read selectRead() {
      return this;
    }

    /** Called once, on a reader thread, after the read has run, failed or been discarded. */
    default void releaseSnapshot() {}
  }

  /** Adds records that no client requested. */
  @FunctionalInterface
  interface RecordAppender {
    void appendRecord(int streamIndex, ByteBuffer mutations) throws IOException;
  }

  /**
   * Writes the mutations of {@code request}, if it has an effect, and returns its result. Called on
   * the commit thread; the store does not show the earlier writes of the same group commit yet. To
   * refuse, throws {@link StandinException} or {@link IllegalArgumentException} without any change,
   * or {@link IOException} if it cannot read the store.
   *
   * @param isClientActive tells, also later, whether the client of the request is still connected
   */
  long executeWrite(
      int streamIndex, Request request, BooleanSupplier isClientActive, MutationWriter mutations)
      throws IOException;

  /** Called on the commit thread when all executed writes are published and in the store. */
  void finishCommit() throws IOException;

  /**
   * Returns a {@link ConditionalRead} if {@code request} must wait. Called on any thread, and must
   * not block.
   */
  Read prepareRead(int streamIndex, Request request);

  /**
   * Prepares for requests on appended streams. Called on any one thread.
   *
   * @param streams this server's present streams, followed by the new and empty ones
   * @param directory the streams of all servers
   */
  default void updateStreams(List<String> streams, ServiceDirectory directory) {}

  /** Called on the commit thread a few times a second, when no write is uncommitted. */
  default void runMaintenance(RecordAppender appender) throws IOException {}

  @Override
  default void close() {}

  static IllegalArgumentException createUnsupportedError(Request request) {
    return new IllegalArgumentException(
        "stream " + request.stream() + " does not support " + request.operation());
  }
}
