package io.crosscut.connector.audit;

import io.crosscut.connector.config.ClusterView;
import java.io.IOException;
import java.nio.file.Path;

/** A connector whose logs {@code crosscut stranded} can list. Otherwise the list is incomplete. */
public interface StrandedWriteSupport {
  /**
   * Opens a reader for the old primary {@code cluster}.
   *
   * @param temporaryDirectory an absent path that the reader may use, and deletes when it is closed
   */
  StrandedWriteReader openWriteReader(ClusterView cluster, Path temporaryDirectory)
      throws IOException;
}
