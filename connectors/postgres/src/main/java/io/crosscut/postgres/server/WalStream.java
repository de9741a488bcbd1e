package io.crosscut.postgres.server;

import io.crosscut.connector.source.SourceTrimmedException;
import io.crosscut.platform.Clock;
import io.crosscut.postgres.wal.Lsn;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;

/**
 * Streams the WAL of one timeline on demand, and keeps the newest bytes in a ring buffer, and older
 * ones in a spool. So the search for tokens and the shipping read what has crossed the network
 * once.
 */
final class WalStream implements Closeable {
  private static final int RING_BYTES = 8 << 20;

  /** Without the spool, a greater distance would evict what the other readers need. */
  private static final int MAX_SKIPPED_BYTES = RING_BYTES / 2;

  /** A greater distance would delay a proposal by more than about 100 ms. */
  private static final int MAX_SPOOLED_SKIPPED_BYTES = 32 << 20;

  private static final long STATUS_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int STATUS_BYTES = 1 + 4 * Long.BYTES + 1;

  private final ReplicationConnection connection;
  private final Clock clock;
  private final WalSpool spool;
  private final long timeline;
  private final long startLsn;
  private final byte[] ring = new byte[RING_BYTES];
  private long endLsn;
  private long statusSentAtNanos;

  /** The socket's buffer can have more WAL after the server has ended the stream. */
  private boolean hasSentLateStatus;

  /**
   * Takes over {@code connection} and {@code spool}. It uses no slot, so any number of agents can
   * stream at once.
   */
  WalStream(
      ReplicationConnection connection, Clock clock, WalSpool spool, long timeline, long startLsn)
      throws IOException {
    this.connection = connection;
    this.clock = clock;
    this.spool = spool;
    this.timeline = timeline;
    this.startLsn = startLsn;
    endLsn = startLsn;
    statusSentAtNanos = clock.getMonotonicNanos();
    connection.sendCommand(
        "START_REPLICATION PHYSICAL " + Lsn.formatLsn(startLsn) + " TIMELINE " + timeline);
  }

  long getStartLsn() {
    return startLsn;
  }

  /** Returns whether {@code lsn} can be read without the server. */
  boolean hasReceived(long requestedTimeline, long lsn) {
    return requestedTimeline == timeline
        && lsn >= startLsn
        && lsn < endLsn
        && (lsn >= endLsn - RING_BYTES || spool.hasLsn(lsn));
  }

  /** Returns whether {@code lsn} is yet to be received, and near enough. */
  boolean canSkipTo(long requestedTimeline, long lsn) {
    long distance = lsn - endLsn;
    return requestedTimeline == timeline
        && distance >= 0
        && (distance <= MAX_SKIPPED_BYTES
            || (distance <= MAX_SPOOLED_SKIPPED_BYTES
                && spool.canKeep(endLsn - RING_BYTES, distance)));
  }

  /** Returns whether the server can have ended this stream, because nothing has read it. */
  boolean hasExceededSenderTimeout() {
    return hasSentLateStatus
        || clock.getMonotonicNanos() - statusSentAtNanos
            >= ServerConnections.SENDER_TIMEOUT.toNanos();
  }

  /**
   * Requires {@link #hasReceived} or {@link #canSkipTo}, and that the server has flushed the range.
   * Returns the number of copied bytes, which can be less than {@code length}.
   */
  int readWal(long lsn, byte[] destination, int offset, int length) throws IOException {
    if (lsn < endLsn - RING_BYTES) {
      return spool.readWal(lsn, destination, offset, length);
    }
    while (endLsn < lsn + length) {
      receiveMessage();
    }
    int ringOffset = (int) (lsn % RING_BYTES);
    int firstLength = Math.min(length, RING_BYTES - ringOffset);
    System.arraycopy(ring, ringOffset, destination, offset, firstLength);
    System.arraycopy(ring, 0, destination, offset + firstLength, length - firstLength);
    return length;
  }

  void discardShippedWal() {
    spool.discardShippedFiles();
  }

  private void receiveMessage() throws IOException {
    ReplicationConnection.Message message;
    try {
      message = connection.receiveMessage();
    } catch (ServerException e) {
      if (e.isMissingFile()) {
        throw new SourceTrimmedException(
            e.getMessage()
                + "; the backlog has exceeded max_slot_wal_keep_size, or the slot is gone");
      }
      throw e;
    }
    if (message.type() == 'c' || message.type() == ReplicationConnection.READY_FOR_QUERY) {
      throw new IOException("the server has ended the WAL stream at " + Lsn.formatLsn(endLsn));
    }
    if (message.type() != ReplicationConnection.COPY_DATA) {
      return;
    }
    ByteBuffer body = message.body();
    boolean isKeepalive = body.get() == 'k';
    if (!isKeepalive) {
      appendWal(body);
    }
    if (isKeepalive || clock.getMonotonicNanos() - statusSentAtNanos > STATUS_INTERVAL_NANOS) {
      sendStatus();
    }
  }

  private void appendWal(ByteBuffer body) throws IOException {
    long lsn = body.getLong();
    if (lsn != endLsn) {
      throw new IOException(
          "the WAL stream has jumped from " + Lsn.formatLsn(endLsn) + " to " + Lsn.formatLsn(lsn));
    }
    // The server's end of WAL and its clock follow.
    body.position(body.position() + 2 * Long.BYTES);
    while (body.hasRemaining()) {
      int ringOffset = (int) (endLsn % RING_BYTES);
      int blockOffset = ringOffset % WalSpool.BLOCK_BYTES;
      if (blockOffset == 0 && endLsn - RING_BYTES + WalSpool.BLOCK_BYTES > startLsn) {
        spool.offerBlock(endLsn - RING_BYTES, ring, ringOffset);
      }
      int length = Math.min(body.remaining(), WalSpool.BLOCK_BYTES - blockOffset);
      body.get(ring, ringOffset, length);
      endLsn += length;
    }
  }

  /**
   * Reports only a write position. Without a flush position, the server never chooses this
   * connection as a synchronous standby, even with {@code synchronous_standby_names = '*'}.
   */
  private void sendStatus() throws IOException {
    byte[] status = new byte[STATUS_BYTES];
    ByteBuffer.wrap(status).put((byte) 'r').putLong(endLsn);
    long nowNanos = clock.getMonotonicNanos();
    connection.sendMessage(ReplicationConnection.COPY_DATA, status);
    hasSentLateStatus = hasExceededSenderTimeout();
    statusSentAtNanos = nowNanos;
  }

  /** Unlike the other methods, any thread may call it. */
  void abortConnection() {
    connection.close();
  }

  @Override
  public void close() {
    connection.close();
    spool.close();
  }
}
