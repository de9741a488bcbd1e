package io.crosscut.connector.restore;

import io.crosscut.connector.Connector;
import io.crosscut.connector.config.ClusterView;
import io.crosscut.connector.config.SourceConfig;
import io.crosscut.connector.source.SourceTopology;
import io.crosscut.platform.Disk;
import io.crosscut.platform.UsageException;
import io.crosscut.platform.system.PortReservation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/**
 * A connector that restores into a running server, such as topics or a bucket, and so needs no
 * {@link RestoreTarget}. {@code crosscut restore} stages a source's records and blobs in the output
 * directory, verifies them, and then calls {@link #loadSource}. It writes the restored
 * configuration only after every source is loaded.
 *
 * <p>A {@code destination} is a table of this connector with the source's name, from the file of
 * {@code --destination}. It becomes the source's table in the restored configuration.
 */
public interface ServerConnector extends Connector {
  /**
   * Throws a {@link UsageException} if {@code destination} is one of production's servers, or has
   * data that {@link #loadSource} has not written. Changes nothing. It is called before the
   * download, and again before each {@link #loadSource}.
   *
   * @param production may lack the source, and its servers may be unreachable
   * @param stateDirectory has the files that earlier calls of {@link #loadSource} wrote; may be
   *     absent
   */
  void validateDestination(SourceConfig destination, ClusterView production, Path stateDirectory)
      throws IOException;

  /**
   * Writes {@code source} to {@code destination}, and returns warnings for the operator. After a
   * failure or a crash, also one after its return, it is called again with the same content.
   *
   * @param stateDirectory exists, and belongs to this source until the restore is complete
   */
  List<String> loadSource(StagedSource source, SourceConfig destination, Path stateDirectory)
      throws IOException;

  /** Is never called, because the restore stages the data. */
  @Override
  default RestoreTarget openRestoreTarget(Disk disk, Path directory, boolean isBulkLoad) {
    throw new UnsupportedOperationException("[[" + getTableName() + "]] has no RestoreTarget");
  }

  /** Is never called, because the destination is the restored table. */
  @Override
  default SourceConfig createRestoredConfig(
      SourceTopology source, ClusterView production, PortReservation ports) {
    throw new UnsupportedOperationException("[[" + getTableName() + "]] needs a destination");
  }

  @Override
  default boolean canVerifyCompletedRestore() {
    return true;
  }
}
