package io.crosscut.postgres.wal;

import java.io.IOException;

/** The durable WAL of one history. */
@FunctionalInterface
public interface WalInput {
  /** The largest {@code length} of one read. */
  int MAX_READ_BYTES = 64 << 10;

  /** Copies the {@code length} bytes at {@code lsn} to the start of {@code destination}. */
  void readWal(long lsn, byte[] destination, int length) throws IOException;
}
