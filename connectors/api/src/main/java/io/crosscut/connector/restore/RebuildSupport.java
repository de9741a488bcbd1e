package io.crosscut.connector.restore;

import io.crosscut.connector.config.ClusterView;
import io.crosscut.connector.source.RebuildOrigin;
import io.crosscut.connector.source.RecordSink;
import io.crosscut.connector.source.SourceTopology;
import io.crosscut.platform.Disk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;

/**
 * A connector that can write one source's data directory for the running cluster, as {@code
 * crosscut restore --source} does. A {@link ServerConnector} needs no such method.
 */
public interface RebuildSupport {
  /**
   * One rebuild.
   *
   * @param production has a table for {@code source}
   * @param outputDirectory belongs to this rebuild, and is for data that the table gives no path
   */
  record Request(
      ClusterView production, SourceTopology source, Path outputDirectory, RebuildOrigin origin) {}

  /** The records that this connector's other sources have committed after the restored marker. */
  @FunctionalInterface
  interface LaterRecords {
    /**
     * Passes those of the sources with {@code service} to {@code sink}, on one thread. Fails unless
     * the backup has all that they had committed when the rebuilt source was lost.
     */
    void scanRecords(String service, RecordSink sink) throws IOException;
  }

  Path getDataDirectory(Request request);

  /**
   * Returns the origin of a finished rebuild of the same generation in the data directory.
   * Otherwise throws a {@link io.crosscut.platform.UsageException} if that is in use, or has data
   * that is not of an unfinished rebuild. Changes nothing.
   */
  Optional<RebuildOrigin> inspectDataDirectory(Disk disk, Request request) throws IOException;

  /**
   * Opens the target of the one source. Its {@link RestoreTarget#completeRestore} stores the origin
   * for {@link io.crosscut.connector.source.ContentInspection}, and makes the source startable with
   * production's configuration. It must abort no transaction that another source can still commit.
   */
  RestoreTarget openRebuildTarget(Disk disk, Request request, LaterRecords laterRecords)
      throws IOException;
}
