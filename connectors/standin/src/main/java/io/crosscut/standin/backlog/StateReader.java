package io.crosscut.standin.backlog;

import io.crosscut.connector.source.BlobObject;
import io.crosscut.connector.source.RecordSink;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** An unchanging view of a service's state, for the agent's process. */
public interface StateReader extends Closeable {
  /** Opens views without help from the service. */
  @FunctionalInterface
  interface Factory {
    /**
     * Opens a view at or after {@link TrimmableState#readDurablePosition}, or the view that an
     * earlier call has left in {@code temporaryDirectory}.
     *
     * @param temporaryDirectory inside {@code dataDirectory}; its files are deleted with their
     *     {@link SnapshotPin}
     */
    StateReader openReader(Path dataDirectory, Path temporaryDirectory) throws IOException;
  }

  /** Returns the published block boundary whose state this is. */
  long getPosition();

  /** See {@link io.crosscut.connector.source.SourceSnapshot#getEstimatedBytes}. */
  long getEstimatedBytes() throws IOException;

  /**
   * Makes {@link #readRecords}, which must not have been called yet, start with the streams {@code
   * firstIndexes}, a permutation of the lowest indexes.
   */
  void setStreamOrder(List<Integer> firstIndexes);

  /** See {@link io.crosscut.connector.source.SourceSnapshot#readRecords}. */
  boolean readRecords(int maxBytes, RecordSink sink) throws IOException;

  /** Returns whether the key of {@code object} has its blob in this state. */
  boolean containsObject(BlobObject object) throws IOException;
}
