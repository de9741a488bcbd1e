package io.crosscut.connector.source;

import java.io.IOException;

/**
 * Reads committed records, each stream's in order. Both methods continue from the same position.
 */
public interface SourceCursor {
  /**
   * Reads records that are certain to precede the marker of {@code epoch}, which has not been
   * placed yet. Stops when none is left or soon after {@code maxBytes}.
   */
  void readOpenEpoch(long epoch, int maxBytes, RecordSink sink) throws IOException;

  /**
   * Reads records up to {@code marker}, stopping early soon after {@code maxBytes}.
   *
   * @return whether the cursor has reached the marker
   */
  boolean readToMarker(Marker marker, int maxBytes, RecordSink sink) throws IOException;
}
