package io.crosscut.standin.backlog;

import java.io.IOException;

/** What a {@link Trimmer} needs of a service's state. Calls run concurrently with commits. */
public interface TrimmableState {
  /** Returns the block boundary from which a restart after a power loss would replay the log. */
  long readDurablePosition() throws IOException;

  /** Advances the durable position to a recent one. */
  void flushState() throws IOException;

  /** Returns the disk space of the blobs that became obsolete after {@code position}. */
  long readObsoleteBytes(long position) throws IOException;

  /** Visits the blobs that became obsolete between two block boundaries. */
  void scanObsoleteBlobs(long startPosition, long endPosition, ObsoleteBlob.Visitor visitor)
      throws IOException;

  /** Stops listing a blob whose file is durably deleted. May be called during a scan. */
  void removeObsoleteBlob(ObsoleteBlob blob) throws IOException;
}
