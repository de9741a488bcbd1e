package io.crosscut.connector.audit;

import io.crosscut.connector.audit.StrandedWrite.Change;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/** A connector whose stored records can be listed as the writes of applications. */
public interface WriteDecoding {
  /** Returns the changes of one record of {@code stream}, without values and bookkeeping. */
  List<Change> decodeWrites(String stream, byte[] bytes, int offset, int length) throws IOException;

  /**
   * Returns, by transaction id, the writes that the record prepares on {@code stream}. They are
   * empty if it commits or aborts that transaction there.
   */
  default Map<String, List<Change>> decodePrepares(
      String stream, byte[] bytes, int offset, int length) throws IOException {
    return Map.of();
  }
}
