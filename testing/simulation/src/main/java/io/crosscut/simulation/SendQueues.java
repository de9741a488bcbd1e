package io.crosscut.simulation;

import io.crosscut.platform.Connection;
import io.crosscut.platform.Network;

/**
 * Checks the send queues of one process. Where the real network closes a connection, this fails the
 * run, because the senders' own flow control must suffice.
 */
final class SendQueues {
  private long totalBytes;

  /** Records a change of {@code byteCount} that has left {@code connectionBytes} in one queue. */
  void addBytes(long byteCount, long connectionBytes) {
    totalBytes += byteCount;
    if (connectionBytes > Connection.MAX_QUEUED_BYTES || totalBytes > Network.MAX_QUEUED_BYTES) {
      throw new AssertionError(
          "send queues: "
              + connectionBytes
              + " bytes on one connection and "
              + totalBytes
              + " in the process; the limits are "
              + Connection.MAX_QUEUED_BYTES
              + " and "
              + Network.MAX_QUEUED_BYTES);
    }
  }
}
