package io.crosscut.connector.restore;

import io.crosscut.connector.config.ClusterView;
import io.crosscut.connector.source.RebuildOrigin;
import io.crosscut.connector.source.RecordSink;
import io.crosscut.connector.source.SourceTopology;
import io.crosscut.platform.Disk;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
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
  interface LaterRecords {
    /** Returns how long the rebuild may wait for another service. */
    Duration getTimeout();

    /**
     * Returns the other sources with {@code service} that are not diverged and empty. Fails unless
     * the backup has all that they have committed so far.
     */
    List<SourceTopology> awaitSources(String service) throws IOException;

    /**
     * Passes those of the sources with {@code service} to {@code sink}, on one thread, after it has
     * waited like {@link #awaitSources}.
     */
    void scanRecords(String service, RecordSink sink) throws IOException;

    /**
     * Call it if the records show no outcome of the transactions that write {@code keys}. Fails if
     * a seeding has replaced some records of {@code service}, unless the operator has chosen a cut.
     */
    void requireAllRecords(String service, List<String> keys) throws IOException;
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
